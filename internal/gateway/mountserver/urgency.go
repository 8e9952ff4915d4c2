package mountserver

import (
	"sync/atomic"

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
)

// streakTable has the streak of each lease, by its hash. A collision only makes more mutations urgent.
type streakTable [1 << streakIndexBits]mutationStreak

// mutationStreak counts the mutations of a host since its last pause of replication.ForegroundInterval.
type mutationStreak struct {
	// activityTime is the clock.Now() at which a mutation last began or ended.
	activityTime atomic.Int64
	length       atomic.Int64
}

func (t *streakTable) getStreak(epoch model.LeaseEpoch) *mutationStreak {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &t[uint64(epoch)*fibonacciMultiplier>>(64-streakIndexBits)]
}

// beginMutation reports whether the streak is too long for a delay. now is a clock.Now().
func (s *mutationStreak) beginMutation(now int64) (isUrgent bool) {
	if now-s.activityTime.Swap(now) > int64(replication.ForegroundInterval) {
		s.length.Store(0)
	}
	return s.length.Add(1) > maxDelayedStreak
}

func (s *mutationStreak) endMutation() { s.activityTime.Store(int64(clock.Now())) }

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
		_ = c.term.leader.ReadLocal(func(view *statemachine.View) {
			record := locks.LoadRecord(view, inode)
			hasWaiter = record != nil && len(record.Waiters) > 0
		})
	}
	return hasWaiter
}
