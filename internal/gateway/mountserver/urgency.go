package mountserver

import (
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A busy gateway delays a mutation by a few milliseconds, so that it shares a Raft round. That would lower the
// throughput of mutations that run in sequence: those under a contended lock, and those of a program such as tar.

const (
	// maxDelayedStreak is the number of consecutive mutations of one host that may be delayed.
	maxDelayedStreak = 8
	streakIndexBits  = 12
	// A host is alone if no other has sent this gateway a mutation for loneDuration. Nothing could share its round.
	loneDuration = 200 * time.Millisecond
)

// streakTable has the streak of each lease, by its hash. A collision only makes more mutations urgent.
type streakTable [1 << streakIndexBits]mutationStreak

// mutationStreak counts the mutations of a host since its last pause of replication.ForegroundInterval. The wait for
// a lock is no pause.
type mutationStreak struct {
	callCount atomic.Int32
	length    atomic.Int32
	// endTime is the clock.Now() at which a call last ended.
	endTime atomic.Int64
}

func (t *streakTable) getStreak(epoch model.LeaseEpoch) *mutationStreak {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &t[uint64(epoch)*fibonacciMultiplier>>(64-streakIndexBits)]
}

// beginCall precedes a mutation or a wait for a lock, and endCall follows it.
func (s *mutationStreak) beginCall() {
	if s.callCount.Add(1) == 1 && clock.Now()-time.Duration(s.endTime.Load()) > replication.ForegroundInterval {
		s.length.Store(0)
	}
}

func (s *mutationStreak) endCall() {
	s.endTime.Store(int64(clock.Now()))
	s.callCount.Add(-1)
}

// countMutation follows beginCall, and reports whether the streak is too long for a delay.
func (s *mutationStreak) countMutation() (isUrgent bool) {
	return s.length.Load() > maxDelayedStreak || s.length.Add(1) > maxDelayedStreak
}

// loneHostDetector follows which leases send mutations. A race only makes one of them urgent, or delays it.
type loneHostDetector struct {
	epoch atomic.Uint64
	// switchTime is the clock.Now() at which a mutation last followed that of another lease.
	switchTime atomic.Int64
}

// recordMutation reports whether the host with epoch is alone.
func (d *loneHostDetector) recordMutation(epoch model.LeaseEpoch) (isAlone bool) {
	now := clock.Now()
	if d.epoch.Swap(uint64(epoch)) != uint64(epoch) {
		d.switchTime.Store(int64(now))
	}
	return now-time.Duration(d.switchTime.Load()) > loneDuration
}

// delaysLockWaiter reports whether a waiter for a lock cannot proceed before the command of m has committed.
func (c *call) delaysLockWaiter(m *mutation) (hasWaiter bool) {
	var inode model.InodeID
	switch command := m.command.(type) {
	case *namespace.SaveCommand:
		request := &command.Request
		if request.Handover != nil { // The holder had to wait, so the next one is likely to.
			return true
		}
		if request.Locked || request.Unlock != nil {
			inode = request.File.Inode
		}
	case *namespace.LockCommand:
		if command.Request.Lock.Mode == model.LockNone && !m.hasGrantedEarly {
			inode = command.Request.File.Inode
		}
	}
	if inode != 0 {
		_ = c.term.leader.ReadLocal(func(view *statemachine.View) { hasWaiter = hasLockWaiter(view, inode) })
	}
	return hasWaiter
}

func hasLockWaiter(view *statemachine.View, inode model.InodeID) bool {
	record := locks.LoadRecord(view, inode)
	return record != nil && len(record.Waiters) > 0
}
