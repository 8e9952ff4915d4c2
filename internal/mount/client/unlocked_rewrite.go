package client

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// An unlockedRun without a write during maxIdlePollCount intervals counts as finished. A pause of the mount is one interval.
	rewritePollInterval = 5 * time.Millisecond
	maxIdlePollCount    = 200
	// maxGrowthPollCount bounds the wait for a run that no older bytes follow, because a log has the same writes.
	maxGrowthPollCount = 400
)

// unlockedRun describes the unsaved writes of a handle if they are consecutive, and a thread without a lock made the
// first. A runtime such as Go's can continue them in a thread that holds the lock of an unrelated task, whose unlock
// must not publish half of a rewrite. See journal/unlock-in-another-task.md.
type unlockedRun struct {
	// end is the offset after the latest write, or 0 if there is no such run.
	end uint64
	// sequence is that of the newest lock grant before the first write.
	sequence uint64
	// thread has made all the writes, or is 0.
	thread process.Thread
}

// extendUnlockedRun precedes a write by thread. It requires h.operation.
func (h *Handle) extendUnlockedRun(thread process.Thread, offset, length uint64) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	switch run, guards := &h.unlockedRun, &h.client.guards; {
	case offset != AppendOffset && !h.state.HasWrites() && !guards.hasGrant(thread):
		*run = unlockedRun{offset + length, guards.sequence.Load(), thread}
	case run.end == 0 || offset != run.end:
		*run = unlockedRun{}
	case thread == run.thread:
		run.end += length
	default:
		run.end, run.thread = run.end+length, 0
	}
}

// isRewrittenByAnotherTask reports whether the unsaved writes of h are an unlockedRun that precedes the grant with
// sequence, and that locker has not made alone. It requires file.mutex.
func (h *Handle) isRewrittenByAnotherTask(locker process.Thread, sequence uint64) bool {
	run := h.unlockedRun
	return run.end != 0 && run.sequence < sequence && run.thread != locker && h.state.IsRewriting() && !h.hasMappedStores
}

// awaitRewriteOfAnotherTask delays an unlock while h isRewrittenByAnotherTask and the writes continue, for at most a
// quarter of the timeout. It reports whether h was saved meanwhile, so that its later changes are not those of locker.
func (h *Handle) awaitRewriteOfAnotherTask(ctx context.Context, locker process.Thread, sequence uint64) (isSaved bool) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	saveCount, deadline := h.saveCount, clock.Now()+h.client.config.Timeout/4
	for idleCount, growthCount := 0, 0; h.saveCount == saveCount && h.isRewrittenByAnotherTask(locker, sequence); idleCount++ {
		if idleCount == maxIdlePollCount || growthCount == maxGrowthPollCount || clock.Now() > deadline {
			break
		}
		end := h.unlockedRun.end
		if end >= h.state.Size() {
			growthCount++
		}
		h.file.mutex.Unlock()
		_ = clock.Sleep(ctx, rewritePollInterval) // The save that follows reports the end of ctx.
		if h.file.mutex.Lock(); h.unlockedRun.end != end {
			idleCount = 0
		}
	}
	return h.saveCount != saveCount
}

// hasUnlockedRewrite reports whether the end of the grants in weakened, a result of listWeakened, would wait for the writes of h.
func (h *Handle) hasUnlockedRewrite(weakened map[process.Thread]uint64) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	for locker, sequence := range weakened {
		if h.isRewrittenByAnotherTask(locker, sequence) {
			return true
		}
	}
	return false
}
