package shard

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// commitBarrier enforces statemachine.MaxCommitDelay for one term. While commands commit faster than
// that, a query only loads one number.
type commitBarrier struct {
	// oldestUptime is 0, or no later than the uptime of any unfinished command.
	oldestUptime atomic.Int64

	mutex sync.Mutex
	// Invariant: commands are in the order of the log, which is that of their uptimes.
	commands []submittedCommand
}

type submittedCommand struct {
	uptime time.Duration
	done   <-chan struct{}
}

// addCommand calls submit with the command's uptime. submit does not block, and returns a channel
// that is closed once the command has applied or failed.
func (b *commitBarrier) addCommand(submit func(uptime time.Duration) <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.dropFinishedLocked(); len(b.commands) == 0 {
		b.oldestUptime.Store(1) // The process can be paused right after it reads the clock.
	}
	uptime := clock.Now()
	b.commands = append(b.commands, submittedCommand{uptime, submit(uptime)})
	b.oldestUptime.Store(int64(b.commands[0].uptime))
}

func (b *commitBarrier) dropFinishedLocked() {
	for len(b.commands) > 0 {
		select {
		case <-b.commands[0].done:
			b.commands = b.commands[1:]
		default:
			b.oldestUptime.Store(int64(b.commands[0].uptime))
			return
		}
	}
	b.oldestUptime.Store(0)
}

// findUnfinished returns the channel of an unfinished command with an uptime before limit, or nil.
func (b *commitBarrier) findUnfinished(limit time.Duration) <-chan struct{} {
	if oldest := b.oldestUptime.Load(); oldest == 0 || oldest >= int64(limit) {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.dropFinishedLocked()
	overdueCount := sort.Search(len(b.commands), func(index int) bool { return b.commands[index].uptime >= limit })
	if overdueCount == 0 {
		return nil
	}
	// A query that waited for the oldest would wake once for each command of a backlog.
	select {
	case <-b.commands[overdueCount-1].done: // it has failed ahead of the others
		return b.commands[0].done
	default:
		return b.commands[overdueCount-1].done
	}
}

// awaitOverdue waits for the commands that are older than statemachine.MaxCommitDelay.
func (b *commitBarrier) awaitOverdue(ctx context.Context) error {
	limit := clock.Now() - statemachine.MaxCommitDelay
	for done := b.findUnfinished(limit); done != nil; done = b.findUnfinished(limit) {
		select {
		case <-done:
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "wait for an earlier command to commit: %v", ctx.Err())
		}
	}
	return nil
}
