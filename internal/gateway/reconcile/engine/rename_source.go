package engine

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
)

// maxRenameCheckCount bounds the directories, and the entries of each, that the check of one rename visits.
const maxRenameCheckCount = 1000

// ImportDeletesOfSource imports the deletes of the file at location, or of the files below that directory, with one request.
// After a rename their events would find no entry, and the move would restore the objects. A directory with
// more than one page of keys is not checked, since its rename must take constant time.
func (e *Engine) ImportDeletesOfSource(ctx context.Context, location model.Location) error {
	entry, err := e.GetSummary(ctx, location)
	if entry == nil {
		return err
	}
	if entry.Stat.Kind == model.KindDirectory {
		return e.importDeletesBelow(ctx, entry.Stat.Inode)
	}
	source := entry.Sync.Source
	if source == nil {
		return nil
	}
	if current, err := e.headListedObject(ctx, source.Key, ""); current != nil || err != nil {
		return err
	}
	return e.importIfDifferent(ctx, source.Key, false)
}

func (e *Engine) importDeletesBelow(ctx context.Context, root model.InodeID) error {
	directory, err := e.GetCurrentDirectory(ctx, root)
	if err != nil {
		return err
	}
	page, err := e.Store.List(ctx, bucket.ListRequest{Prefix: directory.Prefix})
	if err != nil || page.IsTruncated {
		return err
	}
	isListed := make(map[string]bool, len(page.Versions))
	for index := range page.Versions {
		isListed[page.Versions[index].Key] = true
	}
	var missingKeys []string
	for ids, index := []model.InodeID{root}, 0; index < min(len(ids), maxRenameCheckCount); index++ {
		summaries, err := bucketsync.ListSummaries.Call(ctx, e.Caller, ids[index].Home(), &bucketsync.SummaryQuery{Directory: ids[index], Limit: maxRenameCheckCount})
		if err != nil {
			return err
		}
		for _, entry := range summaries.Entries {
			if source := entry.Sync.Source; entry.Stat.Kind == model.KindDirectory {
				ids = append(ids, entry.Stat.Inode)
			} else if source != nil && strings.HasPrefix(source.Key, directory.Prefix) && !isListed[source.Key] {
				missingKeys = append(missingKeys, source.Key)
			}
		}
	}
	return e.runConcurrently(ctx, len(missingKeys), metadataConcurrency, func(ctx context.Context, index int) error {
		return e.importIfDifferent(ctx, missingKeys[index], false)
	})
}
