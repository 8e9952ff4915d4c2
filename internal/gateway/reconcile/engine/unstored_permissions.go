package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The permissions that an object write has kept or inherited are not in its object. A record stores those of a file,
// and a marker those of a directory. See journal/decisions/permission-records.md.

const (
	permissionPageLength  = 1000
	permissionBatchLength = 256
	permissionConcurrency = 32
)

// inheritingDirectory has the defaults that a new cluster would give the entries of directory id.
type inheritingDirectory struct {
	id       model.InodeID
	defaults Defaults
}

// PermissionCheck stores the permissions that only the entries have.
type PermissionCheck struct {
	*Engine
	// IsLocal stops at subdirectories with their own permissions, which a change above them does not affect.
	IsLocal bool
	// OnlyExposed skips a file that a new cluster would not expose, and a directory that has only inherited.
	OnlyExposed bool

	pending pendingExports
}

// CheckTree checks directory id, its ancestors, and the imported entries below it.
func (c *PermissionCheck) CheckTree(ctx context.Context, id model.InodeID) error {
	defaults, err := c.CheckPath(ctx, id)
	if err != nil {
		return IgnoreStale(err)
	}
	return c.checkSubtree(ctx, inheritingDirectory{id, defaults})
}

func (c *PermissionCheck) checkSubtree(ctx context.Context, root inheritingDirectory) (err error) {
	for pending := []inheritingDirectory{root}; err == nil && len(pending) > 0; {
		start := max(0, len(pending)-permissionBatchLength)
		children := make([][]inheritingDirectory, len(pending)-start)
		err = c.runConcurrently(ctx, len(children), permissionConcurrency, func(ctx context.Context, index int) (err error) {
			children[index], err = c.checkDirectory(ctx, pending[start+index])
			return IgnoreStale(err)
		})
		pending = append(pending[:start], slices.Concat(children...)...)
	}
	return IgnoreStale(err)
}

// CheckPath checks the directories from the root to id, and returns the defaults that a new cluster would use in id.
func (c *PermissionCheck) CheckPath(ctx context.Context, id model.InodeID) (Defaults, error) {
	directory, err := c.GetCurrentDirectory(ctx, id)
	if err != nil {
		return Defaults{}, err
	}
	defaults := c.Defaults
	for location, names := model.RootRef.Location, keymap.EncodePrefix(directory.Prefix); ; names = names[1:] {
		entry, err := c.GetSummary(ctx, location)
		switch {
		case err != nil:
			return defaults, err
		case entry == nil || entry.Stat.Kind != model.KindDirectory || len(names) == 0 && entry.Stat.Inode != id:
			return defaults, status.Errorf(status.Stale, "directory %d no longer has prefix %q", id, directory.Prefix)
		case defaults.needsStoredPermissions(entry):
			if defaults = c.Defaults.InheritFrom(entry.Stat.Attributes); entry.Stat.Inode != model.RootDirectory {
				err = c.storeEntryPermissions(ctx, entry)
			}
		}
		if err != nil || len(names) == 0 {
			return defaults, err
		}
		location = model.Location{Directory: entry.Stat.Inode, Name: names[0]}
	}
}

// ProtectDirectory schedules a marker for directory id if it has none, and would inherit permissions that expose it.
// A recursive delete removes the keys in their order, and nothing would remove the marker after the last one. So it
// acts only if the first key of the prefix is still previousKey. Otherwise it returns the one for a later call, if any.
func (e *Engine) ProtectDirectory(ctx context.Context, id model.InodeID, previousKey string) (string, error) {
	directory, err := e.GetCurrentDirectory(ctx, id)
	if err != nil {
		return "", IgnoreStale(err)
	}
	defaults, _, err := e.findDefaults(ctx, getParentPrefix(directory.Prefix), e.LookupName)
	if err != nil {
		return "", err
	}
	entry, err := e.GetSummary(ctx, directory.Location)
	if entry == nil || entry.Stat.Inode != id || entry.NeedsMetadata ||
		!entry.Stat.Attributes.IsExposedBy(defaults.Directory) {
		return "", IgnoreStale(err)
	}
	page, err := e.Store.List(ctx, bucket.ListRequest{Prefix: directory.Prefix, Limit: 1})
	if err != nil {
		return "", err
	}
	firstKey := directory.Prefix
	if len(page.Versions) > 0 {
		firstKey = page.Versions[0].Key
	}
	if firstKey != previousKey {
		return firstKey, nil
	}
	return "", IgnoreStale((&PermissionCheck{Engine: e}).scheduleMarker(ctx, entry))
}

func (c *PermissionCheck) checkDirectory(
	ctx context.Context, directory inheritingDirectory,
) (children []inheritingDirectory, err error) {
	for query := (&bucketsync.SummaryQuery{Directory: directory.id, Limit: permissionPageLength}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, c.Caller, directory.id.Home(), query)
		if err != nil {
			return nil, err
		}
		if !c.IsLocal {
			err = c.storeFirstVersions(ctx, page.Entries)
		}
		if err != nil {
			return nil, err
		}
		if unread := c.selectUnread(page.Entries, directory.defaults); len(unread) > 0 {
			if err := c.fillListedMetadata(ctx, unread); err != nil {
				return nil, err
			}
			if page, err = bucketsync.ListSummaries.Call(ctx, c.Caller, directory.id.Home(), query); err != nil {
				return nil, err
			}
		}
		var candidates []*bucketsync.EntrySummary
		var exposedDirectories []model.InodeID
		for index := range page.Entries {
			entry, defaults := &page.Entries[index], directory.defaults
			isDirectory := entry.Stat.Kind == model.KindDirectory
			if c.IsLocal && defaults.exposesUnexportedChange(entry) {
				c.pending.addExport(makePendingExport(entry))
			}
			if defaults.NeedsProtection(entry) || !c.OnlyExposed && defaults.WouldChange(entry) {
				if isDirectory && entry.Stat.Attributes.IsExposedBy(defaults.Directory) {
					exposedDirectories = append(exposedDirectories, entry.Stat.Inode)
				}
				candidates, defaults = append(candidates, entry), c.Defaults.InheritFrom(entry.Stat.Attributes)
			}
			if isDirectory && (!c.IsLocal || entry.Stat.PermissionSource != model.PermissionsOwn) {
				children = append(children, inheritingDirectory{entry.Stat.Inode, defaults})
			}
		}
		err = c.runConcurrently(ctx, len(candidates), permissionConcurrency, func(ctx context.Context, index int) error {
			return IgnoreStale(c.storeEntryPermissions(ctx, candidates[index]))
		})
		if err == nil && c.IsLocal {
			err = c.addPendingMarkers(ctx, exposedDirectories)
		}
		if query.After = page.Next; err != nil || query.After == "" {
			return children, err
		}
	}
}

// selectUnread returns those of entries whose permissions can be only in a noncurrent version that no gateway has read.
// A change of a directory does not affect those. It adds the unverified entries that defaults would expose.
func (c *PermissionCheck) selectUnread(entries []bucketsync.EntrySummary, defaults Defaults) []bucketsync.EntrySummary {
	return slices.DeleteFunc(slices.Clone(entries), func(entry bucketsync.EntrySummary) bool {
		if IsUnverified(&entry) && entry.Stat.Attributes.IsExposedBy(defaults.File) {
			return false
		}
		return c.IsLocal || !entry.NeedsMetadata || !entry.Sync.HasUnreadPredecessor && entry.Stat.Kind != model.KindDirectory
	})
}

// WouldChange reports whether a new cluster with d would give entry other permissions, unless its object has them.
func (d Defaults) WouldChange(entry *bucketsync.EntrySummary) bool {
	isFile := entry.Stat.Kind != model.KindDirectory
	if isFile && (entry.Sync.Source == nil || isEditedByHost(entry) || entry.Sync.HasStatedPermissions) {
		return false
	}
	return !entry.NeedsMetadata && entry.Stat.Attributes.GetPermissions() != d.getPermissions(entry.Stat.Kind)
}

func (d Defaults) getPermissions(kind model.Kind) model.Attributes {
	if kind == model.KindDirectory {
		return d.Directory
	}
	return d.File
}

// needsStoredPermissions is WouldChange, but lets an entry that has inherited inherit again if that does not expose it.
// So a chown of one directory does not at once write a record for every object below it.
func (d Defaults) needsStoredPermissions(entry *bucketsync.EntrySummary) bool {
	isKept := entry.Stat.PermissionSource == model.PermissionsOwn || entry.Sync.HasUnreadPredecessor
	return d.WouldChange(entry) && (isKept || entry.Stat.Attributes.IsExposedBy(d.getPermissions(entry.Stat.Kind)))
}

// isEditedByHost reports whether entry has a change whose export stores its permissions. A rename is none, since it can
// be reversed first.
func isEditedByHost(entry *bucketsync.EntrySummary) bool {
	return entry.Sync.Host != "" && (entry.Stat.Revision != entry.Stat.ImportRevision || entry.Change > entry.Sync.Change)
}

// NeedsProtection is needsStoredPermissions, but false for a file that d would not expose.
func (d Defaults) NeedsProtection(entry *bucketsync.EntrySummary) bool {
	return d.needsStoredPermissions(entry) &&
		(entry.Stat.Kind == model.KindDirectory || entry.Stat.Attributes.IsExposedBy(d.File))
}

func (c *PermissionCheck) storeEntryPermissions(ctx context.Context, entry *bucketsync.EntrySummary) error {
	if entry.Stat.Kind == model.KindDirectory {
		return c.scheduleMarker(ctx, entry)
	}
	object, err := c.headSource(bucket.WithPermissionRecords(ctx), entry)
	if object == nil || err != nil || !lacksPermissions(object) {
		return err
	}
	return c.Permissions.PutPermissionRecord(ctx, &object.ObjectRef, entry.Stat.Kind, entry.Stat.Attributes)
}

// lacksPermissions is false for an object whose metadata the store withholds, since no cluster opens that one.
func lacksPermissions(object *bucket.Object) bool {
	return object.Refusal == nil && object.Metadata.FindMissingAttributes()&protocol.SetPermissions != 0
}

// scheduleMarker schedules the export of a marker for the directory entry, unless its marker states its permissions.
func (c *PermissionCheck) scheduleMarker(ctx context.Context, entry *bucketsync.EntrySummary) error {
	marker, err := c.GetSummary(ctx, model.Location{Directory: entry.Stat.Inode})
	isStated := marker != nil && !marker.NeedsMetadata
	if err != nil || isStated && (marker.Change > marker.Sync.Change || !IsOverwritable(marker.Sync.Source)) {
		return err
	}
	object, err := c.headSource(ctx, entry)
	if err != nil || object != nil && !lacksPermissions(object) {
		return err
	}
	if isStated && (object == nil || object.Metadata.HasAttributes()) { // An import must apply that change first.
		return nil
	}
	home := entry.Location.Directory.Home()
	file := model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}
	request := &namespace.Metadata{File: file, Revision: entry.Stat.Revision}
	_, err = namespace.ExportPermissions.Call(ctx, c.Caller, home, request)
	return err
}
