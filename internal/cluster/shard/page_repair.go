package shard

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A page is read by its version, so a delete or an overwrite of its key changes nothing until a lifecycle rule expires
// that version. A leader therefore checks a few pages in turn, and all of them once one has been changed.

const (
	firstPageRepairDelay = 5 * time.Second
	// firstRepairedPageCount is larger than later samples, because the shard can have been without a leader for long.
	firstRepairedPageCount = 64
	pageRepairInterval     = time.Minute
	// pageRepairPeriod is the longest time in which a leader checks each page. It is below the least expiry of a version.
	pageRepairPeriod = 12 * time.Hour
	// pageChangeReportDuration is how long the status names a change after its repair.
	pageChangeReportDuration = time.Hour
)

// repairPagesInTurn returns when ctx ends.
func (l *Leader) repairPagesInTurn(ctx context.Context) {
	var cursor []byte
	var needsFullPass bool
	var reportDeadline time.Duration
	for delay := firstPageRepairDelay; clock.Sleep(ctx, delay) == nil; delay = pageRepairInterval {
		if !needsFullPass && clock.Now() > reportDeadline {
			l.eviction.recordPageChange("")
		}
		pageCount := l.GetStateStatus().Evicted.PageCount
		if pageCount == 0 || l.node.pages == nil {
			continue
		}
		var err error
		if !needsFullPass {
			limit := 1 + int(pageCount/int64(pageRepairPeriod/pageRepairInterval))
			if delay == firstPageRepairDelay {
				limit = max(limit, firstRepairedPageCount)
			}
			cursor, needsFullPass, err = l.repairPages(ctx, cursor, limit)
		}
		if needsFullPass {
			reportDeadline = clock.Now() + pageChangeReportDuration
			needsFullPass, err = l.repairAllPages(ctx)
			needsFullPass = needsFullPass || err != nil
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot check the pages of evicted state", "shard", l.Shard, "error", err)
		}
	}
}

func (l *Leader) repairAllPages(ctx context.Context) (hasChangedPage bool, err error) {
	for cursor, isFirst := []byte(nil), true; err == nil && (isFirst || cursor != nil); isFirst = false {
		var isChanged bool
		cursor, isChanged, err = l.repairPages(ctx, cursor, checkedPageCount)
		hasChangedPage = hasChangedPage || isChanged
	}
	return hasChangedPage, err
}

// repairPages checks up to limit pages after the key after. next is nil after the last page.
func (l *Leader) repairPages(
	ctx context.Context, after []byte, limit int,
) (next []byte, hasChangedPage bool, err error) {
	var pages []*statemachine.Page
	err = l.Read(ctx, func(view *statemachine.View) { pages = statemachine.ListPages(view, after, limit+1) })
	if err != nil {
		return nil, false, err
	}
	if len(pages) > limit {
		pages, next = pages[:limit], pages[limit-1].Last
	}
	var isAnyChanged atomic.Bool
	err = runConcurrently(len(pages), func(index int) error {
		isChanged, err := l.repairPage(ctx, pages[index])
		if isChanged {
			isAnyChanged.Store(true)
		}
		return err
	})
	return next, isAnyChanged.Load(), err
}

func (l *Leader) repairPage(ctx context.Context, page *statemachine.Page) (isChanged bool, err error) {
	name := formatPageName(l.Shard, &page.Object)
	change, err := l.node.pages.store.RepairPage(ctx, name, string(page.Object.Version))
	if status.Is(err, status.DataLoss) { // checkPage knows whether the page is still in use.
		problem, err := l.checkPage(ctx, page)
		return problem != nil, err
	}
	if err == nil {
		l.eviction.recordFoundPage(page.Object.ID)
	}
	if change != "" {
		slog.Warn("another program has changed a page of the evicted state", "page", name, "change", change)
		l.eviction.recordPageChange(fmt.Sprintf("page %s of the evicted state %s", name, change))
	}
	return change != "", err
}

func (e *evictionState) recordPageChange(description string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pageChange = description
}
