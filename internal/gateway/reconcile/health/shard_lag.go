package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// catchUpTime covers the return of an event that failed or was in progress: the longer visibility timeout of
	// the queue, and the two attempts to reach a leader.
	catchUpTime = 16 * time.Second
	// minOutageTime is the shortest interval between two reports of a shard that counts as an outage.
	minOutageTime = 5 * canaryInterval
	// serviceCheckTimeout is how long a leader has to prove that it has its quorum. A busy one is not out of service.
	serviceCheckTimeout = canaryInterval
)

// ShardLags knows how late the events of each shard can be. The events of a shard without a quorum return to the
// queue, while canaries and the events of other shards pass, so FeedLag does not show them.
//
// Each gateway reports the shards that it serves to the sender of canaries, and gets that one's table in the reply.
// A new leader therefore knows how long its shard was out of service before it answers any call. An outage
// also counts for the directories below those of its shard, because an import needs all directories above its key.
// A backlog of events does not.
type ShardLags struct {
	// firstStaleTime is the earliest clock.Now() at which the table can show a stale shard.
	firstStaleTime atomic.Int64

	mutex sync.Mutex
	// lags is indexed by shard. The system shard has no events, and its element is late only in the table of a gateway
	// of cluster version 4. It then counts for all shards.
	lags []shardLag
}

func newShardLags(shardCount int) *ShardLags {
	s := &ShardLags{}
	s.setTable(slices.Repeat([]shardLag{{}}, shardCount+1), clock.Now())
	return s
}

// getBacklogAge returns the age of the oldest event that can still be in the queue after an outage or a backlog.
func (l shardLag) getBacklogAge(now time.Duration) time.Duration {
	if now < l.LateUntil {
		return now - l.LateSince
	}
	return 0
}

func (l *shardLag) markLate(eventTime, now time.Duration) {
	if now < l.LateUntil {
		eventTime = min(eventTime, l.LateSince)
	}
	l.LateSince, l.LateUntil = eventTime, now+catchUpTime
}

func (l shardLag) shift(offset time.Duration) shardLag {
	return shardLag{l.ServiceTime + offset, l.LateSince + offset, l.LateUntil + offset, l.OutageUntil + offset}
}

// IsAnyStale reports whether IsStale holds for some shard. It takes no lock while every shard is in service.
func (s *ShardLags) IsAnyStale() bool {
	now := clock.Now()
	if now <= time.Duration(s.firstStaleTime.Load()) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getMaxLag(now) > maxFeedLag
}

// IsStale reports whether events of shard can be over maxFeedLag late.
func (s *ShardLags) IsStale(shard statemachine.ShardID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.Now()
	if int(shard) >= len(s.lags) {
		return true
	}
	lag, lastOutage := s.lags[shard], s.lags[statemachine.SystemShard]
	return max(now-lag.ServiceTime, lag.getBacklogAge(now), lastOutage.getBacklogAge(now)) > maxFeedLag
}

// HasOutage reports whether the events that have waited for shard can be over maxFeedLag late.
func (s *ShardLags) HasOutage(shard statemachine.ShardID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(shard) >= len(s.lags) || s.lags[shard].hasOutage(clock.Now())
}

// HasAnyOutage reports whether HasOutage holds for some shard.
func (s *ShardLags) HasAnyOutage() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.Now()
	return s.lags[statemachine.SystemShard].getBacklogAge(now) > maxFeedLag ||
		slices.ContainsFunc(s.lags[1:], func(lag shardLag) bool { return lag.hasOutage(now) })
}

func (l shardLag) hasOutage(now time.Duration) bool {
	return now-l.ServiceTime > maxFeedLag || now < l.OutageUntil && l.getBacklogAge(now) > maxFeedLag
}

// getMaxLag is about canaryInterval while all shards are in service. It requires s.mutex.
func (s *ShardLags) getMaxLag(now time.Duration) time.Duration {
	age := s.lags[statemachine.SystemShard].getBacklogAge(now)
	for _, lag := range s.lags[1:] {
		age = max(age, now-lag.ServiceTime, lag.getBacklogAge(now))
	}
	return age
}

// setTable takes a table whose times are relative to origin.
func (s *ShardLags) setTable(table []shardLag, origin time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lags = table
	for index := range table {
		table[index] = table[index].shift(origin)
	}
	s.updateFirstStaleTime(origin)
}

// updateFirstStaleTime requires s.mutex.
func (s *ShardLags) updateFirstStaleTime(now time.Duration) {
	s.firstStaleTime.Store(int64(now - s.getMaxLag(now) + maxFeedLag))
}

// addReport runs on the sender of canaries. It returns the table, with times relative to the present.
func (s *ShardLags) addReport(report *canaryReport) []shardLag {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.Now()
	for _, shard := range report.ServedShards {
		if int(shard) < len(s.lags) {
			lag := &s.lags[shard]
			if now-lag.ServiceTime > minOutageTime {
				slog.Warn("a shard is in service again", "shard", shard, "outage", now-lag.ServiceTime)
				lag.markLate(lag.ServiceTime, now)
				lag.OutageUntil = lag.LateUntil
			}
			lag.ServiceTime = now
		}
	}
	for _, late := range report.LateShards {
		if int(late.Shard) < len(s.lags) {
			if s.lags[late.Shard].getBacklogAge(now) <= maxFeedLag {
				slog.Warn("the events of a shard are late, so its lookups check the bucket", "shard", late.Shard, "lag", late.Age)
			}
			s.lags[late.Shard].markLate(now-late.Age, now)
		}
	}
	s.updateFirstStaleTime(now)
	table := make([]shardLag, len(s.lags))
	for index, lag := range s.lags {
		table[index] = lag.shift(-now)
	}
	return table
}

// listServedShards returns the shards that this node leads with a quorum.
func (m *Monitor) listServedShards(ctx context.Context) (shards []uint32) {
	ctx, cancel := context.WithTimeout(ctx, serviceCheckTimeout)
	defer cancel()
	leaders := m.node.ListLeaders()
	errs := make([]error, len(leaders))
	var checks sync.WaitGroup
	for index, leader := range leaders {
		checks.Go(func() { errs[index] = leader.Read(ctx, func(*statemachine.View) {}) })
	}
	checks.Wait()
	for index, leader := range leaders {
		if errs[index] == nil {
			shards = append(shards, uint32(leader.Shard))
		}
	}
	return shards
}
