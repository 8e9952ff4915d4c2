package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"math/bits"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A leader keeps its shard below an equal share of Config.StateLimit with the CLOCK algorithm. A cursor sweeps over
// the rows in key order, and evicts each one that no operation has used during this sweep or the previous one.

const (
	// Eviction starts and stops at these percentages of the limit. Uses are recorded from trackingPercent on.
	startPercent, stopPercent, trackingPercent = 95, 85, 50
	// minEvictablePercent of the limit stays available however much is pinned, so that the used rows stay resident.
	minEvictablePercent = 25

	pageBytes = 32 << 10
	// evictionRowCount bounds the rows that one statemachine.EvictRows examines.
	evictionRowCount   = 1024
	pageRequestLimit   = 16
	evictionInterval   = time.Second
	maxEvictionBackoff = time.Minute
	// minSweepDuration is the least time without a use before a row is evicted.
	minSweepDuration = 500 * time.Millisecond
	// futileSweepFactor bounds the time that goes to sweeps which evict nothing.
	futileSweepFactor = 20
	// limitBytesPerUsageWord gives a statemachine.Usage about 8 bits for each row, up to maxUsageWordCount words.
	limitBytesPerUsageWord = 1024
	minUsageWordCount      = 1 << 10
	maxUsageWordCount      = 1 << 21

	// pageDeletionDelay lets the reads finish that have found a page before it was replaced.
	pageDeletionDelay = 10 * time.Second
	maxDeletionCount  = 65536
)

var evictedRowCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_state_evicted_rows_total", Help: "Resident rows that were evicted to the bucket.",
})

// sweeper is the state of the goroutine that measures and evicts one shard.
type sweeper struct {
	*Leader
	limit int64
	// cursor is the next key to examine, or nil at the start of a sweep.
	cursor []byte
	// The times are on clock.Now. sweepStart is 0 until uses are recorded.
	sweepStart, resumeTime time.Duration
	// busyTime and evictedCount belong to the current sweep.
	busyTime     time.Duration
	evictedCount int
	// futileCount counts the consecutive sweeps that have evicted nothing.
	futileCount int
	backoff     time.Duration
}

// runEviction returns when ctx ends.
func (n *Node) runEviction(ctx context.Context, leader *Leader) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { leader.deleteUnreferencedPages(ctx) })
	group.Go(func() { leader.repairPagesInTurn(ctx) })

	s := &sweeper{Leader: leader, limit: n.getShardLimit()}
	ticker := time.NewTicker(evictionInterval)
	defer ticker.Stop()
	defer leader.removeStateMetrics()
	for ctx.Err() == nil {
		leader.measureIfDue(ctx)
		if s.limit > 0 {
			s.enforceLimit(ctx)
		}
		leader.publishStateMetrics()
		select {
		case <-ticker.C:
		case <-leader.eviction.hasGrown:
		case <-ctx.Done():
		}
	}
}

// getShardLimit returns 0 if the state has no limit.
func (n *Node) getShardLimit() int64 {
	return (n.config.StateLimit + int64(n.ShardCount()) - 1) / int64(n.ShardCount())
}

func (s *sweeper) exceedsPercent(percent int64) bool {
	totalBytes, pinnedBytes := s.eviction.getSize()
	return totalBytes*100 > s.limit*percent && (totalBytes-pinnedBytes)*100 > s.limit*minEvictablePercent
}

func (s *sweeper) enforceLimit(ctx context.Context) {
	if s.sweepStart == 0 && s.exceedsPercent(trackingPercent) {
		s.startSweep()
		s.resumeTime = s.sweepStart + minSweepDuration
	}
	if s.exceedsPercent(startPercent) {
		for s.exceedsPercent(stopPercent) && s.awaitResumeTime(ctx) {
			s.recordOutcome(ctx, s.evictNextRows(ctx))
			s.measureIfDue(ctx)
			s.publishStateMetrics()
		}
	}
	totalBytes, _ := s.eviction.getSize()
	if totalBytes > s.limit { // The end of a race window unpins rows without any command.
		s.eviction.hasChanged.Store(true)
	}
	s.eviction.setGrowthAlarm(s.limit * startPercent / 100)
}

// awaitResumeTime reports false instead of waiting for long, so that the measurements continue.
func (s *sweeper) awaitResumeTime(ctx context.Context) bool {
	delay := s.resumeTime - clock.Now()
	return delay <= evictionInterval && clock.Sleep(ctx, delay) == nil && ctx.Err() == nil
}

func (s *sweeper) recordOutcome(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	s.eviction.recordFailure(err)
	if err == nil {
		s.backoff = 0
		return
	}
	s.backoff = min(max(2*s.backoff, evictionInterval), maxEvictionBackoff)
	s.resumeTime = clock.Now() + s.backoff
	slog.Warn("eviction failed and will be repeated", "shard", s.Shard, "error", err)
}

func (s *sweeper) startSweep() {
	wordCount := min(max(s.limit/limitBytesPerUsageWord, minUsageWordCount), maxUsageWordCount)
	s.usage.StartGeneration(1 << (bits.Len64(uint64(wordCount)) - 1))
	s.sweepStart, s.busyTime, s.evictedCount = clock.Now(), 0, 0
}

// evictNextRows advances the cursor even after a failure, so that one lost page does not stop all eviction.
func (s *sweeper) evictNextRows(ctx context.Context) error {
	startTime := clock.Now()
	var selection statemachine.Selection
	err := s.Read(ctx, func(view *statemachine.View) {
		selection = view.SelectUnusedRows(s.getTime(), s.cursor, evictionRowCount, pageBytes, s.usage.IsUsed)
	})
	if err != nil {
		return err
	}
	s.busyTime += clock.Now() - startTime
	if len(selection.Groups) > 0 {
		err = s.evictGroups(ctx, selection.Groups)
	}
	s.cursor = selection.Next
	if s.cursor == nil {
		s.finishSweep(ctx)
	}
	return err
}

func (s *sweeper) finishSweep(ctx context.Context) {
	s.futileCount++
	if s.evictedCount > 0 {
		s.futileCount = 0
	}
	if s.futileCount > 2 { // Two sweeps can be needed to forget the uses.
		s.resumeTime = clock.Now() + s.busyTime*futileSweepFactor
	}
	_ = clock.Sleep(ctx, s.sweepStart+minSweepDuration-clock.Now()) // The caller checks ctx.
	s.startSweep()
}

// evictGroups evicts those of groups whose requests succeed, and returns the first failure.
func (s *sweeper) evictGroups(ctx context.Context, groups []statemachine.RowGroup) error {
	plans := make([]evictionPlan, len(groups))
	planErr := runConcurrently(len(groups), func(index int) error {
		return s.planEviction(ctx, &groups[index], &plans[index])
	})

	batch := &statemachine.EvictionBatch{BarrierID: generateID()}
	uploads, err := s.reservePages(ctx, batch.BarrierID, groups, plans)
	if err != nil {
		return err
	}
	uploadErr := runConcurrently(len(uploads), func(index int) error { return s.uploadPage(ctx, uploads[index]) })

	for _, plan := range plans {
		plan.addToBatch(batch)
	}
	result, err := statemachine.EvictRows.Call(ctx, s.Leader, s.Shard, batch)
	if err != nil {
		return err
	}
	s.evictedCount += result.RowCount
	evictedRowCount.Add(float64(result.RowCount))
	return cmp.Or(planErr, uploadErr)
}

// reservePages returns the uploads of those of plans whose groups have not changed before the barrier was raised.
func (s *sweeper) reservePages(
	ctx context.Context, barrierID uint64, groups []statemachine.RowGroup, plans []evictionPlan,
) (uploads []pageUpload, err error) {
	reservation := &statemachine.Reservation{Barrier: statemachine.MakeBarrier(barrierID, groups)}
	for _, plan := range plans {
		for _, page := range plan.Pages {
			reservation.Objects = append(reservation.Objects, statemachine.PageObject{ID: page.Object.ID})
		}
	}
	_, err = statemachine.ReservePages.Call(ctx, s.Leader, s.Shard, reservation)
	if err != nil {
		return nil, err
	}
	err = s.Read(ctx, func(view *statemachine.View) {
		uploads = nil
		for planIndex, plan := range plans {
			if !view.IsStillEvictable(s.getTime(), &groups[planIndex]) {
				continue
			}
			for index := range plan.contents {
				uploads = append(uploads, pageUpload{&plan.Pages[index].Object, &plan.contents[index]})
			}
		}
	})
	return uploads, err
}

func generateID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return binary.BigEndian.Uint64(id[:])
}

// evictionPlan has no pages if its group is skipped.
type evictionPlan struct {
	statemachine.Eviction
	contents []statemachine.PageContent
}

type pageUpload struct {
	object  *statemachine.PageObject
	content *statemachine.PageContent
}

func (s *sweeper) planEviction(ctx context.Context, group *statemachine.RowGroup, plan *evictionPlan) (err error) {
	var replaced *statemachine.PageContent
	if group.Page != nil {
		replaced, err = s.fetchPage(ctx, group.Page)
		if replaced == nil {
			return err
		}
	}
	plan.Eviction, plan.contents = group.PlanEviction(replaced, pageBytes)
	for index := range plan.Pages {
		object := &plan.Pages[index].Object
		object.ID = generateID()
		_, _ = rand.Read(object.Secret[:]) // It never fails.
	}
	return nil
}

func (s *sweeper) uploadPage(ctx context.Context, upload pageUpload) error {
	body := encodePage(upload.object, upload.content)
	version, err := s.node.pages.store.PutPage(ctx, formatPageName(s.Shard, upload.object), body)
	if err == nil {
		upload.object.Version = []byte(version)
	}
	return err
}

// addToBatch abandons all objects of p unless each has been uploaded.
func (p *evictionPlan) addToBatch(batch *statemachine.EvictionBatch) {
	var objects []statemachine.PageObject
	isUploaded := len(p.Pages) > 0
	for _, page := range p.Pages {
		objects = append(objects, statemachine.PageObject{ID: page.Object.ID, Version: page.Object.Version})
		isUploaded = isUploaded && len(page.Object.Version) > 0
	}
	if isUploaded {
		batch.Evictions = append(batch.Evictions, p.Eviction)
	} else {
		batch.Abandoned = append(batch.Abandoned, objects...)
	}
}

// runConcurrently calls run for each index below count, even after a failure, and returns the first error.
func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(pageRequestLimit)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// deleteUnreferencedPages returns when ctx ends. After a failure the objects are listed again.
func (l *Leader) deleteUnreferencedPages(ctx context.Context) {
	for {
		var objects []statemachine.PageObject
		err := l.Read(ctx, func(view *statemachine.View) {
			objects = statemachine.ListUnreferencedPages(view, l.Term, maxDeletionCount)
		})
		if clock.Sleep(ctx, pageDeletionDelay) != nil {
			return
		}
		for ; err == nil && len(objects) > 0; objects = objects[min(len(objects), evictionRowCount):] {
			err = l.deletePages(ctx, objects[:min(len(objects), evictionRowCount)])
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot delete the unreferenced pages of evicted state", "shard", l.Shard, "error", err)
		}
	}
}

func (l *Leader) deletePages(ctx context.Context, objects []statemachine.PageObject) error {
	err := runConcurrently(len(objects), func(index int) error {
		object := &objects[index]
		return l.node.pages.store.DeletePage(ctx, formatPageName(l.Shard, object), string(object.Version))
	})
	if err == nil {
		_, err = statemachine.ForgetPages.Call(ctx, l, l.Shard, &statemachine.PageObjects{Objects: objects})
	}
	return err
}
