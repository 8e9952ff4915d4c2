package reconcile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	maxSampleLength = 20
	metricsInterval = 5 * time.Second
)

var (
	eventCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_events_processed_total", Help: "Events whose effect is durable.",
	})
	scannedVersionCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_scanned_versions_total", Help: "Versions and prefixes that the repair scan listed.",
	})
	admitWaitSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_backpressure_seconds_total",
		Help: "Time that saves and locks waited for the bucket or the export backlog.",
	})

	feedLagGauge       = newGauge("duplexfs_feed_lag_seconds", "Lag of the feed, from canaries and event ages.")
	exportLagGauge     = newGauge("duplexfs_export_lag_seconds", "Age of the oldest unexported file operation.")
	exportOverdueGauge = newGauge("duplexfs_export_overdue_seconds",
		"The export lag without stuck keys and the planned delay of repeated exports.")
	importBacklogGauge   = newGauge("duplexfs_import_backlog_keys", "Keys with unprocessed hints.")
	exportBacklogGauge   = newGauge("duplexfs_export_backlog_keys", "Keys that file operations have marked for export.")
	moveBacklogGauge     = newGauge("duplexfs_move_backlog_keys", "Keys that directory moves have marked for export.")
	moveConcurrencyGauge = newGauge("duplexfs_move_concurrency",
		"Limit on the keys that directory moves work on at a time. It falls when the store throttles.")
	throttledRateGauge = newGauge("duplexfs_throttled_exports_per_second", "Export rate under SlowDown, or 0.")
	importLagGauge     = newGauge("duplexfs_import_lag_seconds", "The feed lag, or the oldest pending import.")
	stuckKeyGauge      = newGauge("duplexfs_stuck_keys", "Keys whose import or export keeps failing.")
	reachableGauge     = newGauge("duplexfs_bucket_reachable", "1 while the gateway has contact with the bucket.")
)

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

// GetStatus describes this gateway and the shards that it leads.
func (s *Service) GetStatus(ctx context.Context) *NodeStatus {
	report := &NodeStatus{
		HasFeed: s.bucket.HasFeed(), IsFeedStale: s.health.Feed.IsStale(), IsBucketReachable: s.health.HasBucketContact(),
	}
	report.AreDownloadsFailing, report.AreUploadsFailing = s.health.AreDownloadsFailing(), s.health.AreUploadsFailing()
	report.AreListingsFailing, report.AreMostRequestsFailing = s.health.AreListingsFailing(),
		s.health.AreMostRequestsFailing()
	downloads, listings := s.bucket.GetFailingReads()
	report.FailingDownloads, report.FailingListings = FailingReads(downloads), FailingReads(listings)
	report.CanaryWriteFailure, report.CanaryRemovalFailure = s.health.GetCanaryFailures()
	report.ThrottledPrefix, report.ThrottledRate = s.workers.throttle.GetPacing()
	report.CheckDelay, report.CheckRate = max(s.usedNames.getDelay(), s.overdueNames.getDelay()), s.config.CheckRate
	report.CPUWait, report.BacklogWait = s.workers.gate.GetOverloadWait(), s.backlogWaits.GetOverloadWait(clock.Now())
	if s.node.IsWithdrawn() {
		report.IsFeedLagKnown = true // This gateway takes no events, and may be cut off from the sender of canaries.
	} else if report.HasFeed {
		report.FeedLag, report.IsFeedLagKnown = s.health.Feed.GetLag(), s.health.Feed.IsMeasured()
		report.IsFeedLagKnown = report.IsFeedLagKnown && report.CanaryWriteFailure == ""
	}
	for _, t := range s.terms.ListTerms(s.node) {
		if shard, err := t.getStatus(ctx); err == nil {
			report.Shards = append(report.Shards, shard)
		}
	}
	return report
}

func (t *term) getStatus(ctx context.Context) (ShardStatus, error) {
	isLagKnown := t.hasLoadedMarks.Load()
	report := t.scheduler.getStatus()
	report.Shard, report.IsLagKnown = t.leader.Shard, isLagKnown
	statistics, err := keytable.GetStatistics.Call(ctx, t.leader, report.Shard, &wire.Empty{})
	if err != nil {
		return report, err
	}
	report.ExportBacklog = statistics.MarkCounts[keytable.ClassOrdinary]
	report.MoveBacklog = statistics.MarkCounts[keytable.ClassMove]
	walks, err := bucketsync.ListWalks.Call(ctx, t.leader, report.Shard, &namespace.DirectoryPage{Limit: maxSampleLength})
	if err == nil {
		report.Walks = walks.Walks
	}
	return report, err
}

func (s *scheduler) getStatus() (report ShardStatus) {
	now := clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, t := range s.tasks {
		if !t.hints.IsEmpty() || t.failure != nil && !t.failure.hints.IsEmpty() {
			report.ImportBacklog++
		}
		if t.failure.isStuck(now) {
			report.StuckCount++
			if len(report.StuckKeys) < maxSampleLength || key < report.StuckKeys[maxSampleLength-1].Key {
				stuck := StuckKey{Key: key, Cause: formatCause(t.failure.err), Duration: now - t.failure.startTime}
				report.StuckKeys = selectFirstKeys(append(report.StuckKeys, stuck))
			}
		} else {
			if t.markTime != 0 {
				report.ExportOverdue = max(report.ExportOverdue, now-max(t.markTime, t.export.plannedTime))
			}
			if t.hintTime != 0 {
				report.ImportOverdue = max(report.ImportOverdue, now-t.hintTime)
			}
		}
		if t.hintTime != 0 {
			report.ImportLag = max(report.ImportLag, now-t.hintTime)
		}
		if t.markTime != 0 {
			report.ExportLag = max(report.ExportLag, now-t.markTime)
		}
	}
	return report
}

// SumShards returns the total backlogs and the greatest lag of the node's shards.
func (n *NodeStatus) SumShards() (total ShardStatus) {
	total.IsLagKnown = true
	for _, shard := range n.Shards {
		total.IsLagKnown = total.IsLagKnown && shard.IsLagKnown
		total.ExportOverdue = max(total.ExportOverdue, shard.ExportOverdue)
		total.ImportOverdue = max(total.ImportOverdue, shard.ImportOverdue)
		total.ImportLag = max(total.ImportLag, shard.ImportLag)
		total.ImportBacklog += shard.ImportBacklog
		total.ExportBacklog += shard.ExportBacklog
		total.MoveBacklog += shard.MoveBacklog
		total.StuckCount += shard.StuckCount
		total.ExportLag = max(total.ExportLag, shard.ExportLag)
		total.StuckKeys, total.Walks = append(total.StuckKeys, shard.StuckKeys...), append(total.Walks, shard.Walks...)
	}
	total.StuckKeys, total.Walks = selectFirstKeys(total.StuckKeys), total.Walks[:min(len(total.Walks), maxSampleLength)]
	return total
}

func (s *Service) publishMetrics(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = clock.Sleep(ctx, metricsInterval) {
		queryContext, cancel := context.WithTimeout(ctx, metricsInterval)
		report := s.GetStatus(queryContext)
		cancel()
		total, reachable := report.SumShards(), 0.0
		if report.IsBucketReachable {
			reachable = 1
		}
		reachableGauge.Set(reachable)
		feedLagGauge.Set(report.FeedLag.Seconds())
		importLagGauge.Set(max(report.FeedLag, total.ImportLag).Seconds())
		checkDelayGauge.Set(report.CheckDelay.Seconds())
		throttledRateGauge.Set(report.ThrottledRate)
		exportLagGauge.Set(total.ExportLag.Seconds())
		exportOverdueGauge.Set(total.ExportOverdue.Seconds())
		importBacklogGauge.Set(float64(total.ImportBacklog))
		exportBacklogGauge.Set(float64(total.ExportBacklog))
		moveBacklogGauge.Set(float64(total.MoveBacklog))
		stuckKeyGauge.Set(float64(total.StuckCount))
	}
}

// selectFirstKeys returns a sample that stays the same from one report to the next.
func selectFirstKeys(keys []StuckKey) []StuckKey {
	slices.SortFunc(keys, func(a, b StuckKey) int { return cmp.Compare(a.Key, b.Key) })
	return keys[:min(len(keys), maxSampleLength)]
}
