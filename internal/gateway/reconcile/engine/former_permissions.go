package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An object that no gateway has read inherits the permissions that its directory had when its key was created, as it
// would have if a gateway had read it then. See journal/bugs/owner-depends-on-listing.md.

// permissionHistory has the former permissions that the keys under one prefix have inherited.
type permissionHistory struct {
	// intervals has the oldest first.
	intervals []namespace.FormerPermissions
	// isReplica means that they come from a replicated marker, so their times are those of the source bucket.
	isReplica bool
}

func (h permissionHistory) isEmpty() bool { return len(h.intervals) == 0 }

// getEndTime returns when the directory got its current permissions. h must not be empty.
func (h permissionHistory) getEndTime() int64 { return h.intervals[len(h.intervals)-1].EndTime }

// readPermissionHistory returns that of the nearest directory at or above prefix that has its own permissions.
func (e *Engine) readPermissionHistory(ctx context.Context, prefix string) (history permissionHistory, _ error) {
	if e.LookupName == nil {
		return history, nil
	}
	var locations []model.Location
	_, _, err := e.findDefaults(ctx, prefix, func(ctx context.Context, location model.Location) (model.Stat, error) {
		stat, err := e.lookupAfterFirstRead(ctx, location)
		switch {
		case stat.Kind != model.KindDirectory:
		case stat.PermissionSource == model.PermissionsOwn:
			locations = []model.Location{location}
		case locations != nil:
			locations = append(locations, location)
		}
		return stat, err
	})
	for index := 0; err == nil && index < len(locations) && (index == 0 || !history.isEmpty()); index++ {
		var entry *bucketsync.EntrySummary
		entry, err = e.GetSummary(ctx, locations[index])
		switch {
		case entry == nil || entry.Stat.Kind != model.KindDirectory: // A query for a file's directory record never returns.
		case index == 0:
			history, err = e.readDirectoryHistory(ctx, entry)
		case entry.Sync.Move != nil: // Its keys were created below another directory.
			history.intervals = []namespace.FormerPermissions{{Attributes: entry.Stat.Attributes, EndTime: history.getEndTime()}}
		}
	}
	return history, err
}

// lookupAfterFirstRead is LookupName, whose cache can still say that a marker is unread. It reads no marker.
func (e *Engine) lookupAfterFirstRead(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, err := e.LookupName(ctx, location)
	if err != nil || stat.PermissionSource != model.PermissionsUnknown {
		return stat, err
	}
	entry, err := e.GetSummary(ctx, location)
	if entry == nil || entry.NeedsMetadata {
		return stat, err
	}
	return entry.Stat, nil
}

// applyTo gives the permissions in missing of attributes, which belong to a key of kind, their values at creationTime.
func (h permissionHistory) applyTo(
	attributes *model.Attributes, missing protocol.AttributeMask, kind model.Kind, creationTime int64, defaults Defaults,
) {
	index := slices.IndexFunc(h.intervals,
		func(former namespace.FormerPermissions) bool { return creationTime < former.EndTime })
	if index < 0 {
		return
	}
	defaults = defaults.InheritFrom(h.intervals[index].Attributes)
	inherited := &defaults.File
	if kind == model.KindDirectory {
		inherited = &defaults.Directory
	}
	(missing & protocol.SetPermissions).Copy(attributes, inherited)
}

// findCreationTime returns the time of the oldest version that object continues. origin is object, or the version of
// which a move has made it a copy.
func (e *Engine) findCreationTime(
	ctx context.Context, history permissionHistory, object *bucket.Object, origin *model.ObjectRef,
) (int64, error) {
	creationTime, count := object.LastModified.UnixNano(), 0
	if object.IsReplica && !history.isReplica { // Its time is that of its source, and it can have arrived just now.
		return math.MaxInt64, nil
	}
	if creationTime < history.intervals[0].EndTime {
		return creationTime, nil
	}
	err := e.Store.ScanHistory(ctx, origin.Key, func(version *bucket.Version) bool {
		if count == 0 && version.Version != origin.Version {
			return true
		}
		if count++; !version.IsDeleteMarker {
			creationTime = min(creationTime, version.LastModified.UnixNano())
		}
		return !version.IsDeleteMarker && count < maxPredecessorCount && creationTime >= history.intervals[0].EndTime
	})
	return creationTime, err
}

// findPrefixTime returns since when the first keys of directory id have kept it in existence.
func (e *Engine) findPrefixTime(ctx context.Context, history permissionHistory, id model.InodeID) (int64, error) {
	directory, err := e.getDirectory(ctx, id)
	if err != nil || directory.Sync.Move != nil { // It precedes that move, whose copies have later times.
		return 0, IgnoreStale(err)
	}
	page, err := e.Store.List(ctx, bucket.ListRequest{Prefix: directory.Prefix, Limit: probeKeyCount})
	if err != nil {
		return 0, err
	}
	oldestTime := int64(math.MaxInt64)
	for _, version := range page.Versions {
		oldestTime = min(oldestTime, version.LastModified.UnixNano())
	}
	if oldestTime < history.intervals[0].EndTime {
		return oldestTime, nil
	}
	page, err = e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: directory.Prefix, Limit: probeKeyCount})
	if err != nil {
		return 0, err
	}
	return findContinuousStart(listLifetimes(page), oldestTime), nil
}

// inheritFormerPermissions completes metadata, which object, possibly nil, gives the unread entry.
func (e *Engine) inheritFormerPermissions(
	ctx context.Context, inherited *inheritance, metadata *namespace.Metadata, entry *bucketsync.EntrySummary,
	object *bucket.Object,
) error {
	history, err := inherited.getHistory()
	if history.isEmpty() || err != nil {
		return err
	}
	var creationTime int64
	switch {
	case entry.Stat.Kind == model.KindDirectory:
		creationTime, err = e.findPrefixTime(ctx, history, entry.Stat.Inode)
	case object != nil:
		origin := cmp.Or(entry.Sync.FormerSource, entry.Sync.ImportedSource, &object.ObjectRef)
		creationTime, err = e.findCreationTime(ctx, history, object, origin)
	}
	history.applyTo(&metadata.Attributes, metadata.Missing, metadata.Kind, creationTime, e.Defaults)
	return err
}

// addFormerPermissions completes request, if a lookup, a scan or a late event has found object. The first stat
// reads an object again that an event has announced in an unlisted directory.
func (e *Engine) addFormerPermissions(
	ctx context.Context, request *keytable.Import, object *bucket.Object, state keyState,
) error {
	isEvent := request.Mode != keytable.ImportCurrent && !isMarker(object)
	isLate := request.Mode == keytable.ImportAnnounced && e.Store.GetTime().Sub(object.LastModified) >= time.Second
	if isEvent && !isLate || request.Mode.IsRecovery() ||
		state.Record.Base.Exists() || request.IsUnreadable || request.Missing&protocol.SetPermissions == 0 {
		return nil
	}
	history, err := e.readPermissionHistory(ctx, getParentPrefix(object.Key))
	if history.isEmpty() || err != nil || isEvent && object.LastModified.UnixNano() >= history.getEndTime() {
		return err
	}
	creationTime, err := e.findCreationTime(ctx, history, object, &object.ObjectRef)
	history.applyTo(&request.Attributes, request.Missing, request.Kind, creationTime, e.Defaults)
	request.HasFormerPermissions = creationTime < history.getEndTime()
	return err
}
