package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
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
