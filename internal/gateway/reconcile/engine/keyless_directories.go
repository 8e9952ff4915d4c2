package engine

import (
	"context"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
)

// ListKeylessSubdirectories returns the subdirectories of id whose prefix has no current object.
func (e *Engine) ListKeylessSubdirectories(ctx context.Context, id model.InodeID) ([]model.InodeID, error) {
	directory, err := e.GetCurrentDirectory(ctx, id)
	if err != nil {
		return nil, err
	}
	idsByPrefix := map[string]model.InodeID{}
	for query := (bucketsync.SummaryQuery{Directory: id, Limit: basePageLength}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, e.Caller, id.Home(), &query)
		if err != nil {
			return nil, err
		}
		for index := range page.Entries {
			if entry := &page.Entries[index]; entry.Stat.Kind == model.KindDirectory {
				idsByPrefix[directory.GetKey(entry.Location.Name, model.KindDirectory)] = entry.Stat.Inode
			}
		}
		if query.After = page.Next; query.After == "" {
			break
		}
	}
	if len(idsByPrefix) > 0 {
		err = e.visitObjectPages(ctx, bucket.ListRequest{Prefix: directory.Prefix, Delimiter: "/"}, func(page *bucket.Page) bool {
			for _, prefix := range page.Prefixes {
				delete(idsByPrefix, prefix)
			}
			return len(idsByPrefix) > 0
		})
	}
	return slices.Sorted(maps.Values(idsByPrefix)), err
}
