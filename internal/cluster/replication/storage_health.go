package replication

import (
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// maxStalledTicks is the time for which a disk read or an applier may make no progress.
const maxStalledTicks = 50

// degradationMemory exceeds the longest time for which the controller keeps shards from a slow node.
const degradationMemory = time.Hour

// storageHealth detects the disk faults that do not delay the log: its recycled segments need no
// space, and it does not read.
type storageHealth struct {
	oldReadTicks int
	isStalled    atomic.Bool
	// degradationTime is when slow syncs last caused a handover, or 0.
	degradationTime time.Duration
	slowAgainUntil  atomic.Int64
}

func (h *storageHealth) recordDegradation(now time.Duration) {
	if age := now - h.degradationTime; h.degradationTime != 0 && age >= slowDiskPenalty && age < degradationMemory {
		h.slowAgainUntil.Store(int64(now + slowDiskPenalty))
	}
	h.degradationTime = now
}

// IsDiskSlowAgain reports whether slow syncs have just made this node hand over groups that it got back after such a
// handover.
func (rt *Runtime) IsDiskSlowAgain() bool {
	return int64(clock.Now()) < rt.storageHealth.slowAgainUntil.Load()
}

func (rt *Runtime) tickStorageHealth() {
	health := &rt.storageHealth
	if health.oldReadTicks++; rt.config.PollOldReads == nil || !rt.config.PollOldReads() {
		health.oldReadTicks = 0
	}
	stalledTicks := health.oldReadTicks
	for _, replica := range rt.getReplicas() {
		stalledTicks = max(stalledTicks, replica.applier.countStalledTicks())
	}
	health.isStalled.Store(stalledTicks > maxStalledTicks)
	if rt.IsStorageImpaired() {
		rt.writer.slowUntil = rt.now + slowDiskPenalty
	}
}

// countStalledTicks must be called once in each tick.
func (a *applier) countStalledTicks() int {
	index := a.appliedIndex.Load()
	if a.stalledTicks++; index != a.stalledIndex || a.queuedBytes.Load() == 0 || a.replica.stopped {
		a.stalledTicks, a.stalledIndex = 0, index
	}
	return a.stalledTicks
}

// IsStorageImpaired reports whether IsStorageStalled holds, or the applied state waits for disk space.
func (rt *Runtime) IsStorageImpaired() bool {
	return rt.IsStorageStalled() || rt.storage.state.IsWaitingForSpace()
}

// IsStorageStalled reports whether a disk read or a committed entry has been blocked for several seconds.
func (rt *Runtime) IsStorageStalled() bool { return rt.storageHealth.isStalled.Load() }

// HasValidLease reports whether this node leads any group and has contact with its quorum.
func (rt *Runtime) HasValidLease() bool {
	now := clock.Now()
	for _, replica := range rt.getReplicas() {
		if lease := replica.leaderLease.Load(); lease != nil && lease.isValid(now) {
			return true
		}
	}
	return false
}
