package health

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// maxLateDirectoryCount bounds the directories that are stale on their own. A further one makes its shard stale,
// and so every path through that shard. The bound exceeds the writes that a crashed gateway leaves with an unknown
// outcome, each of which delays the events of its key.
const maxLateDirectoryCount = 2048

// DirectoryLags knows the directories whose imports are over maxFeedLag late, although the queue has delivered
// their events in time. That says nothing about the other directories of their shards. Gateways share the table as they
// share that of ShardLags.
type DirectoryLags struct {
	// lastExpiry is the maximum of expiries.
	lastExpiry atomic.Int64

	mutex sync.Mutex
	// unreported has, by prefix, what this gateway has seen since its last report.
	unreported map[string]lateDirectory
	// expiries has, by prefix, the clock.Now() until which late events can still be in the queue.
	expiries map[string]time.Duration
}

// RecordEvent reports whether an event below prefix is late, and is accounted for here instead of in its shard.
func (d *DirectoryLags) RecordEvent(shard statemachine.ShardID, prefix string, age time.Duration) bool {
	if age <= maxFeedLag {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isKnown := d.unreported[prefix]
	if !isKnown && len(d.unreported) == maxLateDirectoryCount {
		return false
	}
	if d.unreported == nil {
		d.unreported = map[string]lateDirectory{}
	}
	d.unreported[prefix] = lateDirectory{prefix, lateShard{uint32(shard), age}}
	return true
}

func (d *DirectoryLags) takeUnreported() []lateDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer clear(d.unreported)
	return slices.Collect(maps.Values(d.unreported))
}

// IsAnyStale reports whether ListStalePrefixes has an element. It takes no lock.
func (d *DirectoryLags) IsAnyStale() bool { return clock.Now() < time.Duration(d.lastExpiry.Load()) }

// ListStalePrefixes returns those of the directories whose own keys can be over maxFeedLag late.
func (d *DirectoryLags) ListStalePrefixes() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropExpired(clock.Now())
	return slices.Collect(maps.Keys(d.expiries))
}

func (d *DirectoryLags) dropExpired(now time.Duration) {
	maps.DeleteFunc(d.expiries, func(_ string, expiry time.Duration) bool { return expiry <= now })
}

// setExpiry requires d.mutex.
func (d *DirectoryLags) setExpiry(prefix string, expiry time.Duration) {
	if d.expiries == nil {
		d.expiries = map[string]time.Duration{}
	}
	d.expiries[prefix] = max(d.expiries[prefix], expiry)
	d.lastExpiry.Store(max(d.lastExpiry.Load(), int64(expiry)))
}

// addReport runs on the sender of canaries. It moves the directories that exceed the limit to report.LateShards, and
// returns the table, with times relative to the present.
func (d *DirectoryLags) addReport(report *canaryReport) (table map[string]time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := clock.Now()
	d.dropExpired(now)
	for _, late := range report.LateDirectories {
		if _, isKnown := d.expiries[late.Prefix]; isKnown || len(d.expiries) < maxLateDirectoryCount {
			d.setExpiry(late.Prefix, now+catchUpTime)
		} else {
			report.LateShards = append(report.LateShards, late.Lag)
		}
	}
	table = make(map[string]time.Duration, len(d.expiries))
	for prefix, expiry := range d.expiries {
		table[prefix] = expiry - now
	}
	return table
}

// mergeTable takes a table whose times are relative to origin.
func (d *DirectoryLags) mergeTable(table map[string]time.Duration, origin time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropExpired(origin)
	for prefix, remaining := range table {
		d.setExpiry(prefix, origin+remaining)
	}
}
