package engine

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// IgnoreStale returns nil for status.Stale, and err otherwise.
func IgnoreStale(err error) error {
	if status.Is(err, status.Stale) {
		return nil
	}
	return err
}

func (e *Engine) getDirectory(ctx context.Context, id model.InodeID) (*namespace.Directory, error) {
	return namespace.GetDirectory.Call(ctx, e.Caller, id.Home(), &namespace.DirectoryQuery{
		Request: protocol.ReadDirectoryRequest{Directory: id},
	})
}

// GetSummary returns the visible entry at location, or nil.
func (e *Engine) GetSummary(ctx context.Context, location model.Location) (*bucketsync.EntrySummary, error) {
	summaries, err := bucketsync.GetSummary.Call(ctx, e.Caller, location.Directory.Home(), &location)
	if err != nil || len(summaries.Entries) == 0 {
		return nil, err
	}
	return &summaries.Entries[0], nil
}

// resolvePrefix returns the deepest directory on the path to prefix, and the prefixes of the
// directories that are missing below it.
func (e *Engine) resolvePrefix(ctx context.Context, prefix string) (id model.InodeID, missing []string, err error) {
	id, depth, err := e.Resolver.Resolve(ctx, prefix)
	for index := range len(prefix) {
		if prefix[index] == '/' {
			if depth--; depth < 0 {
				missing = append(missing, prefix[:index+1])
			}
		}
	}
	return id, missing, err
}

// findDirectory returns the directory at prefix, or 0.
func (e *Engine) findDirectory(ctx context.Context, prefix string) (model.InodeID, error) {
	id, missing, err := e.resolvePrefix(ctx, prefix)
	if len(missing) > 0 {
		return 0, err
	}
	return id, err
}

// createDirectories returns the directory at prefix, under which a key is about to be imported.
func (e *Engine) createDirectories(ctx context.Context, prefix string) (model.InodeID, error) {
	id, missing, err := e.resolvePrefix(ctx, prefix)
	for ; err == nil && len(missing) > 0; missing = missing[1:] {
		parent := id
		if id, err = e.addSubdirectory(ctx, parent, missing[0], false); err == nil && id == 0 {
			return 0, e.refreshForRetry(ctx, parent)
		}
		if err == nil && len(missing) == 1 {
			_, err = e.getDirectory(ctx, id) // waits until the record has reached its home
		}
	}
	return id, err
}

func (e *Engine) addSubdirectory(
	ctx context.Context, parent model.InodeID, prefix string, fromListing bool,
) (model.InodeID, error) {
	defaults, isFinal, err := e.findDefaults(ctx, prefix, e.LookupName)
	if err != nil {
		return 0, err
	}
	subdirectory := bucketsync.Subdirectory{
		Parent: parent, Prefix: prefix, Attributes: &defaults.Directory, NeedsMetadata: !isFinal,
	}
	needsMarker := false
	if !fromListing && e.LookupName != nil { // The event of the prefix's marker can be late or lost.
		newest, err := e.Store.HeadNewest(ctx, prefix)
		if err == nil && newest.Object == nil && newest.ID != "" && isFinal {
			needsMarker, err = e.isMisledByDeletedMarker(ctx, prefix, defaults.Directory)
		}
		if err != nil {
			return 0, err
		}
		if marker := newest.Object; marker != nil && marker.Refusal != nil {
			subdirectory.NeedsMetadata = true
		} else if marker != nil && isMarker(marker) {
			metadata, err := e.readMarkerAttributes(ctx, marker, defaults)
			if err != nil {
				return 0, err
			}
			if ^metadata.Missing&protocol.SetPermissions != 0 {
				subdirectory.Attributes, subdirectory.HasOwnPermissions = &metadata.Attributes, true
			}
		}
	}
	ids, err := e.addSubdirectories(ctx, []bucketsync.Subdirectory{subdirectory}, fromListing)
	if err != nil {
		return 0, err
	}
	if needsMarker && ids[0] != 0 {
		err = IgnoreStale(e.supersedeDeletedMarker(ctx, ids[0]))
	}
	return ids[0], err
}

// addSubdirectories runs namespace.AddSubdirectories for parents that have one home.
func (e *Engine) addSubdirectories(
	ctx context.Context, subdirectories []bucketsync.Subdirectory, fromListing bool,
) ([]model.InodeID, error) {
	batch := &bucketsync.SubdirectoryBatch{
		Subdirectories: subdirectories, Attributes: e.Defaults.Directory, FromListing: fromListing,
	}
	list, err := bucketsync.AddSubdirectories.Call(ctx, e.Caller, subdirectories[0].Parent.Home(), batch)
	if err != nil {
		return nil, err
	}
	return list.Directories, nil
}

// refreshForRetry handles a refusal by directory id, whose prefix the walk of a move may not have
// updated yet. Unless it fails otherwise, it returns status.Stale.
func (e *Engine) refreshForRetry(ctx context.Context, id model.InodeID) error {
	if id == 0 {
		return errChanged
	}
	_, err := e.refreshPrefix(ctx, id)
	return cmp.Or(err, errChanged)
}

// refreshPrefix updates the prefixes from the root down to directory id, and returns its record.
func (e *Engine) refreshPrefix(ctx context.Context, id model.InodeID) (*namespace.Directory, error) {
	directory, err := e.getDirectory(ctx, id)
	if err != nil || id == model.RootDirectory {
		return directory, err
	}
	parent := directory.Location.Directory
	if _, err := e.refreshPrefix(ctx, parent); err != nil {
		return nil, err
	}
	update, err := bucketsync.GetPrefixUpdate.Call(ctx, e.Caller, parent.Home(), new(directory.GetRef()))
	if err != nil || update.Order == directory.Sync.Order {
		return directory, err
	}
	if _, err := bucketsync.UpdatePrefix.Call(ctx, e.Caller, id.Home(), update); err != nil {
		return nil, err
	}
	return e.getDirectory(ctx, id)
}

// GetCurrentDirectory returns the record of id with the prefix of its current path. It fails with
// status.Stale only if the directory no longer exists.
func (e *Engine) GetCurrentDirectory(ctx context.Context, id model.InodeID) (*namespace.Directory, error) {
	for {
		directory, err := e.getDirectory(ctx, id)
		if err != nil {
			return nil, err
		}
		if resolved, err := e.findDirectory(ctx, directory.Prefix); IgnoreStale(err) != nil || resolved == id {
			return directory, err
		}
		if directory, err = e.refreshPrefix(ctx, id); !status.Is(err, status.Stale) {
			return directory, err
		}
		if err := e.Clock.Sleep(ctx, renamePollInterval); err != nil {
			return nil, err
		}
	}
}

// FindFileOfKey returns the entry at the path of key, or the zero FileRef.
func (e *Engine) FindFileOfKey(ctx context.Context, key string) (model.FileRef, error) {
	source, err := e.readSource(ctx, key, 0)
	if err != nil {
		return model.FileRef{}, err
	}
	return source.File, nil
}
