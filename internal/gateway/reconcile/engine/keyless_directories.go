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
		err = e.visitObjectPages(ctx, bucket.ListRequest{
			Prefix: directory.Prefix, Delimiter: "/",
		}, func(page *bucket.Page) bool {
			for _, prefix := range page.Prefixes {
				delete(idsByPrefix, prefix)
			}
			return len(idsByPrefix) > 0
		})
	}
	return slices.Sorted(maps.Values(idsByPrefix)), err
}

// HasKeys reports whether prefix has a current object.
func (e *Engine) HasKeys(ctx context.Context, prefix string) (bool, error) {
	keys, err := e.listFirstKeys(ctx, prefix, 1)
	return len(keys) > 0, err
}

// DropPrunedSubdirectories removes from the resolver's cache the subdirectories of parent that were pruned, which
// recalls no lease.
func (e *Engine) DropPrunedSubdirectories(ctx context.Context, parent model.InodeID) error {
	// An absent name is never cached, and each reply lists the changed directories of its shard.
	_, err := e.LookupName(ctx, model.Location{Directory: parent, Name: "."})
	return err
}
