package health

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// maxFeedLag is the lag beyond which the feed is stale.
	maxFeedLag = 30 * time.Second
	// The ages of events count in an interval that has at least minSampledKeyCount distinct keys.
	minSampledKeyCount  = 2
	maxSampledKeyCount  = 256
	maxShardSampleCount = 16
	// startupKeyCount is the number of keys whose events replace the first canary.
	startupKeyCount = 128
)

// FeedLag estimates how late events arrive. Canaries measure an idle or stalled feed. They can
// overtake a backlog, since the queue is not ordered, so the median age of recent events counts too.
type FeedLag struct {
	isMeasured, isStale atomic.Bool

	mutex sync.Mutex
	// canaryTime is when the newest canary that has arrived was sent. It starts as the process's start.
	canaryTime time.Duration
	// eventAges has one sample per key in the current interval. medianAge is that of the previous one.
	eventAges map[string]time.Duration
	// sampleMask selects the keys of eventAges by their hash, so that they come from the whole interval.
	sampleMask uint64
	medianAge  time.Duration
	// shardAges and lateShards are eventAges and medianAge for each shard. The latter has only stale shards.
	shardAges  map[statemachine.ShardID]map[string]time.Duration
	lateShards []lateShard
	// startupTimes has the clock.Now() at which the store wrote each key, until the lag is measured.
	startupTimes map[string]time.Duration
}

func newFeedLag() *FeedLag {
	return &FeedLag{
		canaryTime: clock.Now(), eventAges: map[string]time.Duration{}, startupTimes: map[string]time.Duration{},
		shardAges: map[statemachine.ShardID]map[string]time.Duration{},
	}
}

// IsMeasured reports whether a canary has arrived.
func (f *FeedLag) IsMeasured() bool { return f.isMeasured.Load() }

// IsStale reports whether imports are so late that reads must check the bucket. That holds until
// the first canary arrives, since the queue can have a backlog, and so always without a feed.
func (f *FeedLag) IsStale() bool { return !f.IsMeasured() || f.isStale.Load() }

// GetLag returns the estimate. It is meaningful once IsMeasured.
func (f *FeedLag) GetLag() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(clock.Now()-f.canaryTime, f.medianAge)
}

// RecordEvent samples an event of key whose age is by the store's clock.
func (f *FeedLag) RecordEvent(key string, age time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isOmitted(key, 0) {
		return
	}
	f.eventAges[key] = age
	if len(f.eventAges) > maxSampledKeyCount {
		f.sampleMask = 2*f.sampleMask + 1
		maps.DeleteFunc(f.eventAges, f.isOmitted)
	}
}

func (f *FeedLag) isOmitted(key string, _ time.Duration) bool {
	return xxhash.Sum64String(key)&f.sampleMask != 0
}

// RecordShardEvent is RecordEvent for the lag of the shard of key.
func (f *FeedLag) RecordShardEvent(shard statemachine.ShardID, key string, age time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.shardAges[shard] == nil {
		f.shardAges[shard] = map[string]time.Duration{}
	}
	if len(f.shardAges[shard]) < maxShardSampleCount {
		f.shardAges[shard][key] = age
	}
}

func (f *FeedLag) getLateShards() []lateShard {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lateShards
}

// findMedianAge returns 0 for too few samples.
func findMedianAge(ages map[string]time.Duration) time.Duration {
	if len(ages) < minSampledKeyCount {
		return 0
	}
	return slices.Sorted(maps.Values(ages))[(len(ages)-1)/2]
}

// RecordStartupEvent lets the oldest of the first events stand in for the first canary, which after
// an outage of all gateways is behind the whole backlog. age is by the store's clock.
func (f *FeedLag) RecordStartupEvent(key string, age time.Duration) {
	if f.IsMeasured() {
		return
	}
	f.mutex.Lock()
	var writeTimes []time.Duration
	if f.startupTimes[key] = clock.Now() - max(age, 0); len(f.startupTimes) >= startupKeyCount {
		writeTimes = slices.Collect(maps.Values(f.startupTimes))
		clear(f.startupTimes)
	}
	f.mutex.Unlock()
	if writeTimes != nil && clock.Now()-maxFeedLag < slices.Min(writeTimes) {
		f.recordCanary(slices.Min(writeTimes))
	}
}

func (f *FeedLag) getCanaryAge() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return clock.Now() - f.canaryTime
}

func (f *FeedLag) recordCanary(sendTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.IsMeasured() || sendTime > f.canaryTime {
		f.canaryTime = sendTime
	}
	if clock.Now()-f.canaryTime > maxFeedLag {
		f.isStale.Store(true)
	}
	f.isMeasured.Store(true)
}

// finishInterval updates the estimate from the samples, and discards them.
func (f *FeedLag) finishInterval() {
	f.mutex.Lock()
	f.medianAge, f.lateShards = findMedianAge(f.eventAges), nil
	for shard, ages := range f.shardAges {
		age := findMedianAge(ages)
		if age > maxFeedLag {
			f.lateShards = append(f.lateShards, lateShard{uint32(shard), age})
		}
		clear(ages)
	}
	clear(f.eventAges)
	f.sampleMask = 0
	f.mutex.Unlock()
	lag := f.GetLag()
	if isStale := lag > maxFeedLag; f.isStale.Swap(isStale) != isStale {
		slog.Warn("the state of the change feed changed", "stale", isStale, "lag", lag)
	}
}
