package shard

import (
	"context"
	"fmt"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const checkedPageCount = 256

// PageCheck is the result of CheckPages.
type PageCheck struct {
	PageCount int
	// Problems describes each page that is lost or disagrees with the index.
	Problems []string
	// Next is the argument of the next call. It is nil after the last page.
	Next []byte
}

// CheckPages reads the next pages of the shard from the store, even those in the cache. after is nil at first.
func (l *Leader) CheckPages(ctx context.Context, after []byte) (*PageCheck, error) {
	var pages []*statemachine.Page
	err := l.Read(ctx, func(view *statemachine.View) { pages = statemachine.ListPages(view, after, checkedPageCount) })
	if status.Is(err, status.DataLoss) { // The page is one of the index.
		return &PageCheck{Problems: []string{err.Error()}}, nil
	}
	if err != nil || len(pages) == 0 {
		return &PageCheck{}, err
	}
	problems := make([]error, len(pages))
	err = runConcurrently(len(pages), func(index int) (err error) {
		problems[index], err = l.checkPage(ctx, pages[index])
		return err
	})
	check := &PageCheck{PageCount: len(pages), Next: pages[len(pages)-1].Last}
	for _, problem := range problems {
		if problem != nil {
			check.Problems = append(check.Problems, problem.Error())
		}
	}
	return check, err
}

func (l *Leader) checkPage(ctx context.Context, page *statemachine.Page) (problem, err error) {
	content, downloadErr := l.node.pages.downloadContent(ctx, l.Shard, &page.Object)
	if downloadErr != nil && !status.Is(downloadErr, status.DataLoss) {
		return nil, downloadErr
	}
	if downloadErr == nil {
		l.eviction.recordFoundPage(page.Object.ID)
	}
	err = l.Read(ctx, func(view *statemachine.View) {
		problem = nil
		current := statemachine.ReloadPage(view, page)
		if current != nil && downloadErr != nil {
			problem = downloadErr
		} else if current != nil {
			problem = current.CheckContent(statemachine.GetResidentRows(view), content)
		}
	})
	switch {
	case err != nil || problem == nil:
	case downloadErr != nil:
		l.eviction.recordLostPage(page.Object.ID, problem)
	default:
		problem = fmt.Errorf("page %s of the evicted state: %w", formatPageName(l.Shard, &page.Object), problem)
	}
	return problem, err
}
