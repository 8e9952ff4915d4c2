package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Permissions that an object write has kept or inherited exist only in the entry. See journal/unstored-permissions.md.

const (
	permissionPageLength  = 1000
	permissionBatchLength = 256
	permissionConcurrency = 16
)

// inheritingDirectory has the defaults that a new cluster would give the entries of directory id.
type inheritingDirectory struct {
	id       model.InodeID
	defaults Defaults
}

// PermissionCheck schedules the export of the permissions that only the entries have.
type PermissionCheck struct {
	*Engine
	// IsLocal stops at subdirectories with their own permissions, which a change above them does not affect.
	IsLocal bool
	// OnlyExposed skips a file that a new cluster would not expose.
	OnlyExposed bool
	// AwaitExport, if not nil, follows each scheduled export, and so bounds their number.
	AwaitExport func(context.Context, model.FileRef)
	// StoreArchived, if not nil, receives each object that lacks the permissions of stat and cannot be copied.
	StoreArchived func(ctx context.Context, object *model.ObjectRef, stat *model.Stat)
}

// CheckTree checks directory id, its ancestors, and the imported entries below it.
func (c *PermissionCheck) CheckTree(ctx context.Context, id model.InodeID) error {
	defaults, err := c.CheckPath(ctx, id)
	for pending := []inheritingDirectory{{id, defaults}}; err == nil && len(pending) > 0; {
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

// CheckFile checks the file at location and its ancestors, if it would be exposed.
func (c *PermissionCheck) CheckFile(ctx context.Context, location model.Location) error {
	defaults, err := c.CheckPath(ctx, location.Directory)
	if err != nil {
		return IgnoreStale(err)
	}
	entry, err := c.GetSummary(ctx, location)
	if entry != nil && defaults.NeedsProtection(entry) {
		err = c.storeEntryPermissions(ctx, entry)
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

func (c *PermissionCheck) checkDirectory(ctx context.Context, directory inheritingDirectory) (children []inheritingDirectory, err error) {
	for query := (&bucketsync.SummaryQuery{Directory: directory.id, Limit: permissionPageLength}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, c.Caller, directory.id.Home(), query)
		if err != nil {
			return nil, err
		}
		if unread := c.selectUnread(page.Entries); len(unread) > 0 {
			if err := c.fillListedMetadata(ctx, unread); err != nil {
				return nil, err
			}
			if page, err = bucketsync.ListSummaries.Call(ctx, c.Caller, directory.id.Home(), query); err != nil {
				return nil, err
			}
		}
		var candidates []*bucketsync.EntrySummary
		for index := range page.Entries {
			entry, defaults := &page.Entries[index], directory.defaults
			isDirectory := entry.Stat.Kind == model.KindDirectory
			if defaults.NeedsProtection(entry) || !c.OnlyExposed && defaults.needsStoredPermissions(entry) {
				candidates, defaults = append(candidates, entry), c.Defaults.InheritFrom(entry.Stat.Attributes)
			}
			if isDirectory && (!c.IsLocal || entry.Stat.PermissionSource != model.PermissionsOwn) {
				children = append(children, inheritingDirectory{entry.Stat.Inode, defaults})
			}
		}
		err = c.runConcurrently(ctx, len(candidates), permissionConcurrency, func(ctx context.Context, index int) error {
			return IgnoreStale(c.storeEntryPermissions(ctx, candidates[index]))
		})
		if query.After = page.Next; err != nil || query.After == "" {
			return children, err
		}
	}
}

// selectUnread returns those of entries whose permissions can be only in a noncurrent version that no gateway has read.
// A change of a directory does not affect those.
func (c *PermissionCheck) selectUnread(entries []bucketsync.EntrySummary) []bucketsync.EntrySummary {
	return slices.DeleteFunc(slices.Clone(entries), func(entry bucketsync.EntrySummary) bool {
		return c.IsLocal || !entry.NeedsMetadata || !entry.Sync.HasUnreadPredecessor && entry.Stat.Kind != model.KindDirectory
	})
}

// needsStoredPermissions reports whether entry must not get d from a new cluster, unless it is known to have its
// permissions in its object. One that has inherited may inherit again if that does not expose it, so that
// a chown of one directory does not rewrite every object below it.
func (d Defaults) needsStoredPermissions(entry *bucketsync.EntrySummary) bool {
	current, inherited := entry.Stat.Attributes.GetPermissions(), d.Directory
	if entry.Stat.Kind != model.KindDirectory {
		if inherited = d.File; entry.Sync.Source == nil || isEditedByHost(entry) || entry.Sync.HasStatedPermissions {
			return false
		}
	}
	isKept := entry.Stat.PermissionSource == model.PermissionsOwn || entry.Sync.HasUnreadPredecessor
	return !entry.NeedsMetadata && current != inherited && (isKept || current.IsExposedBy(inherited))
}

// isEditedByHost reports whether entry has a change whose export stores its permissions. A rename is none, since it can be reversed first.
func isEditedByHost(entry *bucketsync.EntrySummary) bool {
	return entry.Sync.Host != "" && (entry.Stat.Revision != entry.Stat.ImportRevision || entry.Change > entry.Sync.Change)
}

// NeedsProtection is needsStoredPermissions, but false for a file that d would not expose.
func (d Defaults) NeedsProtection(entry *bucketsync.EntrySummary) bool {
	return d.needsStoredPermissions(entry) && (entry.Stat.Kind == model.KindDirectory || entry.Stat.Attributes.IsExposedBy(d.File))
}

func (c *PermissionCheck) storeEntryPermissions(ctx context.Context, entry *bucketsync.EntrySummary) error {
	if entry.Stat.Kind == model.KindDirectory {
		if marker, err := c.GetSummary(ctx, model.Location{Directory: entry.Stat.Inode}); err != nil || marker != nil && !marker.NeedsMetadata {
			return err
		}
	}
	object, err := c.headSource(ctx, entry)
	if err != nil || object == nil && entry.Stat.Kind != model.KindDirectory ||
		object != nil && (object.Refusal != nil || object.Metadata.FindMissingAttributes()&protocol.SetPermissions == 0) {
		return err
	}
	if object != nil && (object.Metadata.IsArchived() || object.IsInArchiveTier) { // The copy would be a stuck key.
		if c.StoreArchived != nil {
			c.StoreArchived(ctx, &object.ObjectRef, &entry.Stat)
		}
		return nil
	}
	request := &namespace.Metadata{File: model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}, Revision: entry.Stat.Revision}
	if _, err = namespace.ExportPermissions.Call(ctx, c.Caller, entry.Location.Directory.Home(), request); err == nil && c.AwaitExport != nil {
		c.AwaitExport(ctx, request.File)
	}
	return err
}
