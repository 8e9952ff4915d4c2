package restore

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// skipBuriedUpload returns history, continued to an older version if its last one has never been current. The store
// dates a multipart upload by its start, so it can lie between an export and the version that the export has replaced.
func (r *restorer) skipBuriedUpload(ctx context.Context, history []bucket.Version) ([]bucket.Version, error) {
	selected := history[len(history)-1]
	if r.request.Version != "" || !isUpload(selected) {
		return history, nil
	}
	for index, later := range slices.Backward(history) {
		if err := r.FetchMetadata(ctx, &later); err != nil {
			return nil, err
		}
		export := engine.DescribeExport(&later.Object)
		if export.ID == "" && later.Refusal == nil && isUpload(later) {
			continue
		}
		if index == len(history)-1 || export.Replaced == "" {
			break
		}
		// A client can copy the metadata of an export, but that export then lies in between.
		older, isFound, err := r.readHistory(ctx, selected.Key, func(version *bucket.Version) bool {
			return version.Version == export.Replaced && !version.IsDeleteMarker
		})
		if err != nil || !isFound || len(older) <= len(history) || older[len(history)-1].Version != selected.Version {
			return history, err
		}
		for _, between := range older[len(history) : len(older)-1] {
			if err := r.FetchMetadata(ctx, &between); err != nil || !isUpload(between) ||
				engine.DescribeExport(&between.Object).ID != "" {
				return history, err
			}
		}
		return older, nil
	}
	return history, nil
}

func isUpload(version bucket.Version) bool { return keytable.IsMultipartETag(version.ETag) }
