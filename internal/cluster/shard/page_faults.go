package shard

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A leader resolves the faults of the operations on its shard. See statemachine/paged_state.go.

const (
	// maxLoadBytes bounds one statemachine.LoadRows, during which the shard applies no other command.
	maxLoadBytes = 512 << 10
	// maxBackgroundLoads bounds the loads that no operation waits for, on one shard.
	maxBackgroundLoads = 16
)

var loadedRowCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_state_loaded_rows_total", Help: "Evicted rows that were made resident again.",
})

// fetchedPages keeps the pages of one read, so that it ends even if they exceed the cache.
type fetchedPages struct {
	cache    *pageCache
	contents map[uint64]*statemachine.PageContent
}

func (p *fetchedPages) GetContent(object *statemachine.PageObject) *statemachine.PageContent {
	content := p.contents[object.ID]
	if content != nil {
		return content
	}
	return p.cache.GetContent(object)
}

// readState runs read on linearizable state until it has had no fault. finish, which may be nil, then follows it on
// the same state.
func (l *Leader) readState(ctx context.Context, read, finish func(*statemachine.View)) error {
	source := l.node.getPageSource()
	var fetched *fetchedPages
	for {
		var faults []statemachine.Fault
		err := l.node.runtime.Read(ctx, l.Shard, l.Term, func(reader kv.Reader) {
			view := l.node.config.Registry.NewView(reader, l.Shard, l.ShardCount(), source, l.usage)
			faults = view.RunRead(read)
			if len(faults) == 0 && finish != nil {
				finish(view)
			}
		})
		if err != nil || len(faults) == 0 {
			return err
		}
		if fetched == nil {
			fetched = &fetchedPages{cache: l.node.pages, contents: map[uint64]*statemachine.PageContent{}}
			source = fetched
		}
		contents, err := l.fetchPages(ctx, faults)
		if err != nil {
			return err
		}
		for index, fault := range faults {
			fetched.contents[fault.Page.Object.ID] = contents[index]
			l.loadIfPopular(fault, contents[index])
		}
	}
}

// fetchPages returns the content for each of faults. It is nil for a page that has been replaced meanwhile.
func (l *Leader) fetchPages(ctx context.Context, faults []statemachine.Fault) ([]*statemachine.PageContent, error) {
	if l.node.pages == nil {
		return nil, status.Errorf(status.Unavailable, "node %d has no store for evicted state", l.node.ID())
	}
	contents := make([]*statemachine.PageContent, len(faults))
	var group errgroup.Group
	for index, fault := range faults {
		group.Go(func() (err error) {
			contents[index], err = l.fetchPage(ctx, fault.Page)
			return err
		})
	}
	_ = ctx.Done() // This tells the poller of an RPC server that the request is about to wait.
	return contents, group.Wait()
}

// fetchPage returns an empty content for a lost page of a suspended shard, so that a recovery can proceed.
func (l *Leader) fetchPage(ctx context.Context, page *statemachine.Page) (*statemachine.PageContent, error) {
	content, err := l.node.pages.fetchContent(ctx, l.Shard, &page.Object)
	if err == nil {
		l.eviction.recordFoundPage(page.Object.ID)
	}
	if !status.Is(err, status.DataLoss) {
		return content, err
	}
	var isReferenced bool
	readErr := l.Read(ctx, func(view *statemachine.View) { isReferenced = statemachine.ReloadPage(view, page) != nil })
	switch {
	case readErr != nil || !isReferenced:
		return nil, readErr
	case l.IsSuspended():
		l.eviction.hasSkippedPage.Store(true)
		return &statemachine.PageContent{}, nil
	}
	l.eviction.recordLostPage(page.Object.ID, err)
	return nil, err
}

// HasSkippedLostPage reports whether a read or a command of this term has taken a lost page for an empty one.
func (l *Leader) HasSkippedLostPage() bool { return l.eviction.hasSkippedPage.Load() }

// loadIfPopular makes the row of a lookup resident if the cache has already had its page and dropped it. A scan, and
// a lookup that nobody repeats, thus change no state.
func (l *Leader) loadIfPopular(fault statemachine.Fault, content *statemachine.PageContent) {
	if fault.RowIndexes == nil || content == nil || len(content.Rows) == 0 {
		return
	}
	_, isFirstFetch := l.node.pages.fetched.SetIfAbsent(fault.Page.Object.Secret, struct{}{})
	if isFirstFetch || !l.backgroundLoads.TryAcquire(1) {
		return
	}
	go func() {
		defer l.backgroundLoads.Release(1)
		batch := &statemachine.LoadBatch{Pages: []statemachine.LoadedPage{fault.SelectLoadedRows(content)}}
		_ = l.applyLoads(l.ctx, batch, false) // A later lookup repeats it.
	}()
}

// applyCommand proposes a command until it has had no fault. Only the last attempt has an effect.
func (l *Leader) applyCommand(
	ctx context.Context, id statemachine.OperationID, request wire.Message, isUrgent bool,
) (*applyResult, error) {
	for isFirst := true; ; isFirst = false {
		outcome, err := l.submitCommand(id, request, isUrgent).Wait(ctx)
		if err != nil {
			return nil, err
		}
		result := outcome.(*applyResult)
		if result.err == nil {
			return result, nil
		}
		fault, isFault := errors.AsType[*statemachine.FaultError](result.err)
		if !isFault {
			return result, nil
		}
		if isFirst {
			defer l.usage.HoldUses()()
		}
		err = l.loadRows(ctx, fault.Faults, isUrgent || isForegroundOperation(id))
		if err != nil {
			return nil, err
		}
	}
}

func (l *Leader) loadRows(ctx context.Context, faults []statemachine.Fault, isUrgent bool) error {
	contents, err := l.fetchPages(ctx, faults)
	batch := &statemachine.LoadBatch{}
	for index := 0; err == nil && index < len(faults); index++ {
		if contents[index] != nil {
			batch.Pages = append(batch.Pages, faults[index].SelectLoadedRows(contents[index]))
		}
		if len(batch.Pages) > 0 && (index == len(faults)-1 || batch.Msgsize() > maxLoadBytes) {
			err = l.applyLoads(ctx, batch, isUrgent)
			batch = &statemachine.LoadBatch{}
		}
	}
	return err
}

func (l *Leader) applyLoads(ctx context.Context, batch *statemachine.LoadBatch, isUrgent bool) error {
	result, err := l.applyCommand(ctx, statemachine.LoadRows.ID, batch, isUrgent)
	if err != nil {
		return err
	}
	for _, page := range batch.Pages {
		loadedRowCount.Add(float64(len(page.Rows)))
	}
	return result.err
}

// getPageSource returns nil, and not a nil pointer, on a node without a PageStore.
func (n *Node) getPageSource() statemachine.PageSource {
	if n.pages == nil {
		return nil
	}
	return n.pages
}
