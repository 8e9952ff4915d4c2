package reconcile

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxFeedLag is the lag beyond which reads check the bucket.
	maxFeedLag = 30 * time.Second
	// maxBucketSilence is the time without a response after which a node accepts no saves or locks.
	maxBucketSilence = 5 * time.Second
	// maxExportQueueDelay is the estimated queueing time of an export beyond which saves wait.
	maxExportQueueDelay = 5 * time.Second
	canaryInterval      = 2 * time.Second
	admitPollInterval   = 20 * time.Millisecond

	// Every lookup checks the bucket until the first canary arrives, so the first rounds are short.
	startupCanaryInterval = 50 * time.Millisecond
	startupCanaryCount    = 60

	// A canary is a delete marker, so that no listing of objects shows it. Its name holds the id of
	// the process that sent it and that process's clock.
	canaryPrefix     = bucket.ReservedPrefix + "canary/"
	canaryNameFormat = "%x-%d"
)

// canaryShard is the shard whose leader sends the canaries.
var canaryShard = model.RootDirectory.Home()

// health is what a node knows about the feed and the bucket.
type health struct {
	processID           uint64
	hasCanary           atomic.Bool
	isFeedStale         atomic.Bool
	isBucketUnreachable atomic.Bool

	mutex sync.Mutex
	// canaryTime is when the newest canary that has arrived was sent. It starts as the process's start.
	canaryTime time.Duration
	// eventAges holds the ages of events in the current and the previous canary interval.
	eventAges [2]eventAges
}

type eventAges struct {
	sum   float64
	count int
}

func (h *health) initialize() { h.processID, h.canaryTime = rand.Uint64(), clock.Now() }

// recordEventAges detects a backlog that canaries overtake, since the queue is not ordered. It uses
// the mean, so that the repeated events of one stuck key do not count as a backlog.
func (h *health) recordEventAges(events []bucket.Event) {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range events {
		if eventTime := events[index].Time; !eventTime.IsZero() {
			h.eventAges[0].sum += float64(now.Sub(eventTime))
			h.eventAges[0].count++
		}
	}
}

func (h *health) recordCanary(sendTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.hasCanary.Load() || sendTime > h.canaryTime {
		h.canaryTime = sendTime
	}
	if clock.Now()-h.canaryTime > maxFeedLag {
		h.isFeedStale.Store(true)
	}
	h.hasCanary.Store(true)
}

// getLags returns the age of the newest canary, and the greater of that and the age of recent events.
func (h *health) getLags() (canaryLag, feedLag time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	canaryLag = clock.Now() - h.canaryTime
	feedLag = canaryLag
	for _, ages := range h.eventAges {
		feedLag = max(feedLag, time.Duration(ages.sum/float64(max(ages.count, 1))))
	}
	return canaryLag, feedLag
}

// IsFeedStale reports whether imports are so late that reads must check the bucket. That holds until
// the first canary arrives, since the queue can have a backlog, and so always without a feed.
func (s *Service) IsFeedStale() bool {
	return !s.health.hasCanary.Load() || s.health.isFeedStale.Load()
}

func (s *Service) hasBucketContact() bool {
	return !s.health.isBucketUnreachable.Load() && s.bucket.GetLastContact() != 0
}

// Admit waits while this node has no contact with the bucket.
func (s *Service) Admit(ctx context.Context, shard statemachine.ShardID) error {
	return s.awaitAdmission(ctx, shard, false)
}

// AdmitExport also waits while the export backlog is too long.
func (s *Service) AdmitExport(ctx context.Context, shard statemachine.ShardID, _ uint64) error {
	return s.awaitAdmission(ctx, shard, true)
}

func (s *Service) awaitAdmission(ctx context.Context, shard statemachine.ShardID, addsExport bool) error {
	for {
		cause := "the gateway has no contact with the bucket"
		if s.hasBucketContact() {
			if !addsExport || s.exportPool.EstimateDelay() < maxExportQueueDelay {
				return nil
			}
			cause = "the export backlog is too long"
		}
		admitWaitSeconds.Add(admitPollInterval.Seconds())
		if clock.Sleep(ctx, admitPollInterval) != nil {
			return status.Errorf(status.Unavailable, "%s", cause)
		}
		if _, err := s.node.GetLeader(shard); err != nil {
			return err
		}
	}
}

// monitorBucket sends a request whenever no other has been answered recently.
func (s *Service) monitorBucket(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// Counting ticks instead of time keeps a process that was paused from blaming the bucket.
	const tick = 500 * time.Millisecond
	var silence, lastContact time.Duration
	for clock.Sleep(ctx, tick) == nil {
		if silence += tick; s.bucket.GetLastContact() != lastContact {
			silence, lastContact = tick, s.bucket.GetLastContact()
		}
		if silence >= 2*time.Second {
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, maxBucketSilence)
				defer cancel()
				_, _ = s.bucket.Head(ctx, bucket.ReservedPrefix+"contact", "") // any answer updates GetLastContact
			})
		}
		if isUnreachable := silence >= maxBucketSilence; s.health.isBucketUnreachable.Swap(isUnreachable) != isUnreachable {
			slog.Warn("contact with the bucket changed", "reachable", !isUnreachable)
			s.node.SetImpaired(isUnreachable)
		}
	}
}

func (s *Service) monitorFeed(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for h, round := &s.health, 0; s.bucket.HasFeed(); round++ {
		requests.Go(func() {
			if s.terms[canaryShard].Load() != nil {
				s.sendCanary(ctx)
			} else {
				s.forwardCanary(ctx, "")
			}
		})
		interval := canaryInterval
		if round < startupCanaryCount && !h.hasCanary.Load() {
			interval = startupCanaryInterval
		}
		if clock.Sleep(ctx, interval) != nil {
			return
		}
		_, lag := h.getLags()
		if isStale := lag > maxFeedLag; h.isFeedStale.Swap(isStale) != isStale {
			slog.Warn("the state of the change feed changed", "stale", isStale, "lag", lag)
		}
		h.mutex.Lock()
		h.eventAges = [2]eventAges{{}, h.eventAges[0]}
		h.mutex.Unlock()
	}
}

func (s *Service) sendCanary(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxFeedLag)
	defer cancel()
	key := canaryPrefix + fmt.Sprintf(canaryNameFormat, s.health.processID, clock.Now())
	marker, err := s.bucket.Delete(ctx, key, bucket.Condition{Unconditional: true})
	if err == nil {
		err = s.bucket.RemoveReservedVersion(ctx, key, marker)
	}
	if err != nil {
		slog.Debug("a feed canary failed", "key", key, "error", err)
	}
}

// forwardCanary passes the name of a canary that arrived, if any, to the sender, and exchanges lags with it.
func (s *Service) forwardCanary(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, canaryInterval)
	defer cancel()
	start := clock.Now()
	if reply, err := membership.CallShard(ctx, s.node.Router(), canaryShard, reportCanary, &Canary{Name: name}); err == nil && reply.IsMeasured {
		s.health.recordCanary(start - reply.Lag)
	}
}

func (s *Service) serveCanary(_ context.Context, canary *Canary) (*FeedLag, error) {
	if _, err := s.getTerm(canaryShard); err != nil {
		return nil, err
	}
	var processID uint64
	var sendTime time.Duration
	if _, err := fmt.Sscanf(canary.Name, canaryNameFormat, &processID, &sendTime); err == nil && processID == s.health.processID {
		s.health.recordCanary(sendTime)
	}
	lag, _ := s.health.getLags()
	return &FeedLag{Lag: lag, IsMeasured: s.health.hasCanary.Load()}, nil
}
