package recovery

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A recovery clears every entry, so it first stores the permissions that would change. This is
// engine.PermissionCheck for suspended shards. See journal/bugs/recovery-of-permissions.md.

const permissionPageLength = 256

// storePermissions visits the directories from the root down. It follows deleteObsolete, so each key is final.
func (p *exportPlan) storePermissions(ctx context.Context) error {
	pending, isVisited := map[statemachine.ShardID][]permissionOrder{}, map[model.InodeID]bool{}
	addOrder := func(order permissionOrder) {
		if order.After != "" || !isVisited[order.Directory] {
			isVisited[order.Directory], order.Prefix = true, p.tree.getPrefix(order.Directory)
			pending[order.Directory.Home()] = append(pending[order.Directory.Home()], order)
		}
	}
	addReply := func(_ *recoveryRequest, reply *recoveryReply) {
		for _, order := range reply.PermissionOrders {
			// A shard that is behind can have the old entry of a renamed directory.
			if node := p.tree[order.Directory]; order.After != "" || node != nil && node.location == order.Location {
				addOrder(order)
			}
		}
	}
	makeRequest := func(orders []permissionOrder) recoveryRequest {
		return recoveryRequest{Step: stepStorePermissions, PermissionOrders: orders}
	}
	for addOrder(permissionOrder{Directory: model.RootParent}); len(pending) > 0; {
		orders := pending
		pending = map[statemachine.ShardID][]permissionOrder{}
		if err := sendBatches(ctx, p.recovery, orders, makeRequest, addReply); err != nil {
			return err
		}
		if len(pending) == 0 { // The remaining directories have lost their entries.
			for id := range p.tree {
				addOrder(permissionOrder{Directory: id})
			}
		}
	}
	return nil
}

// runPermissionOrders returns the orders for the next pages and for the subdirectories.
func (s *Server) runPermissionOrders(
	ctx context.Context, caller shard.RecoveryCaller, orders []permissionOrder,
) (next []permissionOrder, err error) {
	var mutex sync.Mutex
	var files []unstoredPermissions
	if err := admin.RunConcurrently(ctx, orders, func(ctx context.Context, order *permissionOrder) error {
		page, hasMarker, awaitsMarker := &bucketsync.EntrySummaries{}, false, false
		if err := readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
			marker := namespace.LoadMarker(view, order.Directory)
			hasMarker = marker != nil && !marker.NeedsMetadata && !engine.IsOverwritable(marker.Sync.Source)
			awaitsMarker = order.Permissions != nil && namespace.AwaitsMarker(view, order.Directory)
			page = bucketsync.ReadSummaries(view, &bucketsync.SummaryQuery{
				Directory: order.Directory, After: order.After, Limit: permissionPageLength,
			})
		}); err != nil {
			return err
		}
		if order.Directory == model.RootParent {
			if err := reportRefusal(ctx, caller, "permissions", "/", "store the permissions of the root",
				s.updateRootPermissions(ctx, caller)); err != nil {
				return err
			}
		}
		exposed, children := s.selectExposedEntries(order, page)
		mutex.Lock()
		files, next = append(files, exposed...), append(next, children...)
		mutex.Unlock()
		if awaitsMarker {
			return s.storeKeyPermissions(ctx, caller, &unstoredPermissions{key: order.Prefix, permissions: *order.Permissions})
		}
		if !order.NeedsMarker || hasMarker {
			return nil
		}
		return s.storeDirectoryPermissions(ctx, caller, order)
	}); err != nil {
		return nil, err
	}
	return next, admin.RunConcurrently(ctx, files, func(ctx context.Context, file *unstoredPermissions) error {
		return s.storeKeyPermissions(ctx, caller, file)
	})
}

// unstoredPermissions are those of the entry at location, which the object at key can lack.
type unstoredPermissions struct {
	key         string
	location    model.Location
	permissions model.Attributes
	// source is the version of the entry, or nil. isChanged means that a chmod or chown has followed it.
	source    *model.ObjectRef
	isChanged bool
	// isUnverified means that permissions are only inherited, and the older versions of key can store others.
	isUnverified bool
	// former is the list for a marker.
	former []namespace.FormerPermissions
}

func (s *Server) selectExposedEntries(
	order *permissionOrder, page *bucketsync.EntrySummaries,
) (files []unstoredPermissions, next []permissionOrder) {
	defaults := s.Syncer.GetDefaults()
	if order.Inherited != nil {
		defaults = defaults.InheritFrom(*order.Inherited)
	}
	ancestorDefaults := defaults
	if order.Ancestor != nil {
		ancestorDefaults = s.Syncer.GetDefaults().InheritFrom(*order.Ancestor)
	}
	for _, entry := range page.Entries {
		// A file that was renamed away and back has an author, but no export.
		if entry.Stat.Revision == entry.Stat.ImportRevision {
			entry.Sync.Host = ""
		}
		permissions, isUnstored := entry.Stat.Attributes.GetPermissions(), defaults.WouldChange(&entry)
		isUnstored = isUnstored || engine.IsUnverified(&entry) && permissions.IsExposedBy(defaults.File)
		isUnstored = isUnstored || order.Ancestor != nil && ancestorDefaults.NeedsProtection(&entry)
		if entry.Stat.Kind == model.KindDirectory {
			child := permissionOrder{
				Directory: entry.Stat.Inode, Location: entry.Location, Inherited: order.Inherited, NeedsMarker: isUnstored,
				Permissions: &permissions, FormerPermissions: entry.Sync.FormerPermissions,
				IsInherited: entry.Stat.PermissionSource == model.PermissionsInherited,
			}
			if child.IsInherited {
				child.Ancestor = order.Ancestor
			}
			if isUnstored && child.IsInherited {
				child.Ancestor = &ancestorDefaults.Directory
			}
			if isUnstored {
				child.Inherited = &permissions
			}
			next = append(next, child)
		} else if isUnstored {
			files = append(files, unstoredPermissions{
				key: order.Prefix + keymap.DecodeName(entry.Location.Name), location: entry.Location,
				permissions: permissions, source: entry.Sync.Source, isUnverified: engine.IsUnverified(&entry),
			})
		}
	}
	if page.Next != "" {
		next = append(next, permissionOrder{
			Directory: order.Directory, After: page.Next, Inherited: order.Inherited, Ancestor: order.Ancestor,
		})
	}
	return files, next
}

// updateRootPermissions exports a change of the root that the bucket lacks. If its shard is behind, the bucket can have
// a later one instead. Only wall clocks order the two, so they select the owner, and the root keeps the mode bits that
// both have.
func (s *Server) updateRootPermissions(ctx context.Context, caller shard.RecoveryCaller) error {
	var root *namespace.Entry
	var suspension *statemachine.Suspension
	err := readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		root, suspension = namespace.LoadEntry(view, model.RootRef.Location), statemachine.GetSuspension(view)
	})
	if root == nil || root.Stat.PermissionSource != model.PermissionsOwn {
		return err
	}
	object, err := s.headRecoveredKey(ctx, reconcile.RootKey)
	if err != nil || object.Version == "" || object.Refusal != nil {
		return err
	}
	_, attributes := object.GetAttributes(s.Syncer.GetDefaults().Directory)
	surviving, stored := root.Stat.Attributes.GetPermissions(), attributes.GetPermissions()
	permissions := surviving
	if suspension.IsBehind && surviving != stored {
		if object.LastModified.Add(namespace.WriteTimeResolution).UnixNano() > suspension.LastCommandTime {
			permissions = stored
		}
		save := RecoveredSave{Key: "/"}
		permissions.Mode, save.LossCause = intersectModes(surviving, stored)
		if err := storeReportRows(ctx, caller, makeExceptionRow("root", save)); err != nil {
			return err
		}
	}
	if permissions == stored {
		return nil
	}
	return s.Syncer.ReplaceRootPermissions(ctx, permissions)
}

// storeKeyPermissions reports a key that the store refuses. The entry of such a file gets its permissions from an
// annotation.
func (s *Server) storeKeyPermissions(
	ctx context.Context, caller shard.RecoveryCaller, unstored *unstoredPermissions,
) error {
	isOutdated, refusal := s.isOutdated(ctx, unstored)
	if refusal == nil && !isOutdated && unstored.isUnverified {
		version := &bucket.Version{Object: bucket.Object{ObjectRef: *unstored.source}}
		var kept admin.KeptPermissions
		kept, refusal = s.FindKeptPermissions(ctx, version, protocol.SetPermissions)
		(protocol.SetPermissions &^ kept.Missing).Copy(&unstored.permissions, &kept.Attributes)
	}
	if refusal == nil && !isOutdated {
		refusal = s.addPermissions(ctx, unstored)
	}
	if !admin.IsKeyRefused(refusal) {
		return refusal
	}
	var annotations []namespace.Annotation
	if err := readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		if entry := namespace.LoadEntry(view, unstored.location); entry != nil {
			prefix, _ := keymap.SplitKey(unstored.key)
			annotations = []namespace.Annotation{entry.MakeAnnotation(prefix + unstored.location.Name)}
			annotations[0].Permissions = &unstored.permissions
		}
	}); err != nil {
		return err
	}
	if err := storeAnnotations(ctx, caller, annotations...); err != nil {
		return err
	}
	save := RecoveredSave{Key: unstored.key, RefusalCause: "the object lacks its permissions: " + refusal.Error()}
	return storeReportRows(ctx, caller, makeExceptionRow("permissions "+unstored.key, save))
}

// isOutdated reports whether the key of unstored has been deleted since its source, and so has another file, or has a
// later version that states all permissions. The shard has missed that one, and an import takes them from it.
func (s *Server) isOutdated(ctx context.Context, unstored *unstoredPermissions) (bool, error) {
	key, source := unstored.key, unstored.source
	if source == nil || source.Key != key {
		return false, nil
	}
	var later []bucket.Version
	hasSource := false
	if err := s.Bucket.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		if hasSource = version.Version == source.Version; !hasSource {
			later = append(later, *version)
		}
		return !hasSource
	}); err != nil || !hasSource {
		return false, ignoreKeyRefusal(err)
	}
	isDeleted := slices.ContainsFunc(later, func(version bucket.Version) bool { return version.IsDeleteMarker })
	if isDeleted || unstored.isChanged {
		return isDeleted, nil
	}
	for _, version := range later {
		if err := s.FetchMetadata(ctx, &version); ignoreKeyRefusal(err) != nil {
			return false, err
		} else if version.Metadata.FindMissingAttributes()&protocol.SetPermissions == 0 {
			return true, nil
		}
	}
	return false, nil
}

// addPermissions stores those of unstored that the object at its key lacks: in a record, or in a marker.
func (s *Server) addPermissions(ctx context.Context, unstored *unstoredPermissions) error {
	key, permissions := unstored.key, unstored.permissions
	for {
		current, err := s.headRecoveredKey(ctx, key)
		if err != nil {
			return err
		}
		source := &namespace.ExportSource{Sync: namespace.EntrySync{Host: namespace.PermissionHost}}
		switch stat := &source.Snapshot.Stat; {
		case current.Refusal != nil || current.Metadata.FindMissingAttributes()&protocol.SetPermissions == 0:
			return current.Refusal
		case current.Version != "" && (current.Size > 0 || !strings.HasSuffix(key, "/")):
			kind, attributes := current.GetAttributes(permissions)
			_, err = retryKeyRequest(ctx, s, key, func() (struct{}, error) {
				return struct{}{}, s.Bucket.PutPermissionRecord(ctx, &current.ObjectRef, kind, attributes)
			})
			return err
		case current.Version != "":
			stat.Kind, stat.Attributes = current.GetAttributes(permissions)
			if current.Metadata.IsModeAssumed {
				stat.Attributes.Mode = permissions.Mode
			}
			setSourceVersion(source, &current.ObjectRef)
		case strings.HasSuffix(key, "/"):
			stat.Kind, stat.Attributes = model.KindDirectory, permissions
			stat.Attributes.ModifyTime = time.Now().UnixNano()
		default:
			return nil
		}
		if _, err := s.replaceVersion(ctx, key, source, current, unstored.former); !status.Is(err, status.Stale) {
			return err
		}
	}
}

// protectReplacement gives the permissions of source to an object write that keeps its key, as the import of that write
// would. The entry can be outdated, so the object gets no mode bit that its older versions withhold.
func (e *entryExporter) protectReplacement(ctx context.Context, source *namespace.ExportSource) error {
	if source.NeedsMetadata || source.Snapshot.Stat.Kind != model.KindFile {
		return nil
	}
	current, err := e.headRecoveredKey(ctx, e.key)
	if err != nil || current.Version == "" || current.Metadata.HasAttributes() ||
		e.order.Replaceable != nil && bucket.IsSameVersion(&current.ObjectRef, e.order.Replaceable) {
		return ignoreKeyRefusal(err)
	}
	permissions := source.Snapshot.Stat.Attributes.GetPermissions()
	kept, _, err := e.FindKeptAttributes(ctx, &bucket.Version{Object: *current})
	if err = ignoreKeyRefusal(err); err != nil || kept != nil && !permissions.IsExposedBy(*kept) {
		return err
	}
	if kept != nil {
		permissions.Mode &= kept.Mode
	}
	unstored := &unstoredPermissions{
		key: e.key, location: e.order.Location, permissions: permissions, source: source.Sync.Source,
		isChanged: source.Sync.PermissionChange != nil,
	}
	return e.storeKeyPermissions(ctx, e.caller, unstored)
}

// isMarkerSuperseded reports whether the lost gateways have exported the permissions of source, a marker, below the
// current version. That one is then the later change.
func (e *entryExporter) isMarkerSuperseded(ctx context.Context, source *namespace.ExportSource) (bool, error) {
	const maxVersionCount = 64
	var unknown []bucket.Version
	err := e.Bucket.ScanHistory(ctx, e.key, func(version *bucket.Version) bool {
		if version.IsDeleteMarker || source.Sync.RefersTo(e.key, version.Version) {
			return false
		}
		unknown = append(unknown, *version)
		return len(unknown) < maxVersionCount
	})
	for index := 1; err == nil && index < len(unknown); index++ {
		version := &unknown[index]
		err = e.FetchMetadata(ctx, version)
		_, attributes := version.GetAttributes(model.Attributes{})
		if err == nil && engine.DescribeExport(&version.Object).ID != "" &&
			attributes.GetPermissions() == source.Snapshot.Stat.Attributes.GetPermissions() {
			return true, nil
		}
	}
	return false, ignoreKeyRefusal(err)
}

// restrictToCurrentVersion removes from source, a conflict copy, the access that the version with its name denies. An
// export with another owner can be that of a later chown, which no survivor has seen.
func (e *entryExporter) restrictToCurrentVersion(ctx context.Context, source *namespace.ExportSource) error {
	attributes := &source.Snapshot.Stat.Attributes
	if source.NeedsMetadata || source.Snapshot.Stat.Kind != model.KindFile {
		return nil
	}
	current, err := e.headRecoveredKey(ctx, e.key)
	if err != nil || current.Version == "" || current.Refusal != nil {
		return ignoreKeyRefusal(err)
	}
	kind, winner := current.GetAttributes(*attributes)
	version := &bucket.Version{Object: *current}
	if missing := admin.FindMissingPermissions(version); missing != 0 {
		var kept admin.KeptPermissions
		kept, err = e.FindKeptPermissions(ctx, version, missing)
		(missing &^ kept.Missing).Copy(&winner, &kept.Attributes)
	}
	if kind != model.KindFile {
		return ignoreKeyRefusal(err)
	}
	attributes.RestrictMode(winner)
	if winner.UID != attributes.UID && engine.DescribeExport(current).ID != "" && attributes.Mode&0o044 != 0o044 {
		attributes.UID = 0
	}
	return ignoreKeyRefusal(err)
}

// ignoreKeyRefusal also ignores a version that has expired.
func ignoreKeyRefusal(err error) error {
	if admin.IsKeyRefused(err) || status.Is(err, status.NotFound) {
		return nil
	}
	return err
}
