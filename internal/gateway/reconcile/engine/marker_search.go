package engine

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// RejectMarkers returns refusal if directory id, which is imported, or a directory below it has a marker.
func (e *Engine) RejectMarkers(ctx context.Context, id model.InodeID, refusal error) error {
	subtree := e.NewSubtreeImport()
	var checkDirectory func(context.Context, model.InodeID) error
	checkDirectory = func(ctx context.Context, id model.InodeID) error {
		marker, err := e.GetSummary(ctx, model.Location{Directory: id})
		if marker != nil {
			return refusal
		} else if err == nil {
			err = subtree.visitSubdirectories(ctx, id, checkDirectory)
		}
		return IgnoreStale(err)
	}
	return checkDirectory(ctx, id)
}

// CheckMovedSubdirectories calls checkKey with the key, without its slash, that each directory below id would have if
// id had prefix. It skips those below a prefix without any version. id is imported.
func (e *Engine) CheckMovedSubdirectories(
	ctx context.Context, id model.InodeID, prefix string, checkKey func(context.Context, string) error,
) error {
	subtree := e.NewSubtreeImport()
	var checkChildren func(context.Context, model.InodeID, string) error
	checkChildren = func(ctx context.Context, id model.InodeID, prefix string) error {
		page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix, Limit: 1})
		if err != nil || len(page.Versions) == 0 && !page.IsTruncated {
			return err
		}
		return IgnoreStale(subtree.visitSubdirectories(ctx, id, func(ctx context.Context, id model.InodeID) error {
			child, err := e.GetCurrentDirectory(ctx, id)
			if err != nil {
				return IgnoreStale(err)
			}
			_, component := keymap.SplitKey(strings.TrimSuffix(child.Prefix, "/"))
			key := prefix + component
			if len(key) >= child.KeyLimit { // The rename fails for that.
				return nil
			}
			if err := checkKey(ctx, key); err != nil {
				return err
			}
			return checkChildren(ctx, id, key+"/")
		}))
	}
	return checkChildren(ctx, id, prefix)
}
