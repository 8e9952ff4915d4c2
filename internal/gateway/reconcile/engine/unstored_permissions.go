package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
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

// StorePermissions visits every imported entry, and schedules the export of those whose permissions only the entry has.
func (e *Engine) StorePermissions(ctx context.Context) error {
	root, err := e.GetSummary(ctx, model.RootRef.Location)
	if root == nil {
		return err
	}
	pending := []inheritingDirectory{{model.RootDirectory, e.Defaults}}
	if root.Stat.PermissionSource == model.PermissionsOwn {
		pending[0].defaults = e.Defaults.InheritFrom(root.Stat.Attributes)
	}
	for err == nil && len(pending) > 0 {
		start := max(0, len(pending)-permissionBatchLength)
		children := make([][]inheritingDirectory, len(pending)-start)
		err = e.runConcurrently(ctx, len(children), permissionConcurrency, func(ctx context.Context, index int) (err error) {
			children[index], err = e.storeDirectoryPermissions(ctx, pending[start+index])
			return err
		})
		pending = append(pending[:start], slices.Concat(children...)...)
	}
	return err
}

func (e *Engine) storeDirectoryPermissions(ctx context.Context, directory inheritingDirectory) (children []inheritingDirectory, err error) {
	for query := (&bucketsync.SummaryQuery{Directory: directory.id, Limit: permissionPageLength}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, e.Caller, directory.id.Home(), query)
		if err != nil {
			return nil, err
		}
		var candidates []*bucketsync.EntrySummary
		for index := range page.Entries {
			entry, defaults := &page.Entries[index], directory.defaults
			if defaults.needsStoredPermissions(entry) {
				candidates, defaults = append(candidates, entry), e.Defaults.InheritFrom(entry.Stat.Attributes)
			}
			if entry.Stat.Kind == model.KindDirectory {
				children = append(children, inheritingDirectory{entry.Stat.Inode, defaults})
			}
		}
		err = e.runConcurrently(ctx, len(candidates), permissionConcurrency, func(ctx context.Context, index int) error {
			return e.storeEntryPermissions(ctx, candidates[index])
		})
		if query.After = page.Next; err != nil || query.After == "" {
			return children, err
		}
	}
}

// needsStoredPermissions reports whether entry must not get d from a new cluster, unless it is known to have its
// permissions in its object. One that has inherited may inherit again if that does not expose it, so that
// a chown of one directory does not rewrite every object below it.
func (d Defaults) needsStoredPermissions(entry *bucketsync.EntrySummary) bool {
	current, inherited := entry.Stat.Attributes.GetPermissions(), d.Directory
	if entry.Stat.Kind != model.KindDirectory {
		if inherited = d.File; entry.Sync.Source == nil || entry.Sync.Host != "" || entry.Sync.HasStatedPermissions {
			return false
		}
	}
	isKept := entry.Stat.PermissionSource == model.PermissionsOwn || entry.Sync.HasUnreadPredecessor
	return !entry.NeedsMetadata && current != inherited && (isKept || isExposedBy(current, inherited))
}

// isExposedBy reports whether next lets a user read, or a user other than its owner write or search, whom current does not.
func isExposedBy(current, next model.Attributes) bool {
	other := current.Mode & 0o7
	group, owner := other, other
	if next.GID == current.GID {
		group = current.Mode >> 3 & 0o7
	} else {
		other &= current.Mode >> 3
	}
	if next.UID == current.UID {
		owner = 0o7
	}
	return next.Mode&0o477&^(owner<<6|group<<3|other) != 0
}

func (e *Engine) storeEntryPermissions(ctx context.Context, entry *bucketsync.EntrySummary) error {
	if entry.Stat.Kind == model.KindDirectory {
		if marker, err := e.GetSummary(ctx, model.Location{Directory: entry.Stat.Inode}); err != nil || marker != nil && !marker.NeedsMetadata {
			return err
		}
	}
	object, err := e.headSource(ctx, entry)
	if err != nil || object == nil && entry.Stat.Kind != model.KindDirectory ||
		object != nil && (object.Refusal != nil || object.Metadata.FindMissingAttributes()&protocol.SetPermissions == 0) {
		return err
	}
	request := &namespace.Metadata{File: model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}, Revision: entry.Stat.Revision}
	_, err = namespace.ExportPermissions.Call(ctx, e.Caller, entry.Location.Directory.Home(), request)
	return err
}
