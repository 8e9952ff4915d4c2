package engine

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// ListEvictedSubdirectories returns the listed subdirectories of id that have changed after startTime and are evicted,
// so that the scan omits them. It examines at most limit changed subdirectories.
func (e *Engine) ListEvictedSubdirectories(
	ctx context.Context, id model.InodeID, startTime time.Time, limit int,
) (evicted []model.InodeID, _ error) {
	for query := (bucketsync.SummaryQuery{Directory: id, Limit: basePageLength}); ; {
		page, err := bucketsync.ListSummaries.Call(ctx, e.Caller, id.Home(), &query)
		if err != nil {
			return nil, err
		}
		for index := 0; index < len(page.Entries) && limit > 0; index++ {
			stat := &page.Entries[index].Stat
			if stat.Kind != model.KindDirectory || stat.ChangeTime < startTime.UnixNano() {
				continue
			}
			limit--
			isSelected, err := e.isListedAndEvicted(ctx, stat.Inode)
			if IgnoreStale(err) != nil {
				return nil, err
			}
			if isSelected {
				evicted = append(evicted, stat.Inode)
			}
		}
		if query.After = page.Next; query.After == "" || limit == 0 {
			return evicted, nil
		}
	}
}

func (e *Engine) isListedAndEvicted(ctx context.Context, id model.InodeID) (bool, error) {
	query := &namespace.DirectoryPage{After: id - 1, Limit: 1, SkipsEvicted: true}
	resident, err := namespace.ListDirectories.Call(ctx, e.Caller, id.Home(), query)
	if err != nil || len(resident.Directories) > 0 && resident.Directories[0].ID == id {
		return false, err
	}
	directory, err := e.GetCurrentDirectory(ctx, id)
	return err == nil && directory.Listed, err
}
