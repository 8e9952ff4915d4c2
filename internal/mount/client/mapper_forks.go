package client

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// execDelay is the time within which a fork that only starts another program usually calls execve.
const execDelay = 100 * time.Millisecond

// startForkSearch follows a write-back. A fork that stores only to cached pages causes no request that names it, and its exit causes
// none after that write-back. The search runs in the background, because it waits for an execve, which can wait for the write-back.
func (h *Handle) startForkSearch() {
	if h.forkSearchCount.Add(1) > 1 {
		return
	}
	go func() { // ends with the write-backs
		for coveredCount := int64(1); coveredCount > 0; coveredCount = h.forkSearchCount.Add(-coveredCount) {
			h.watchForks()
		}
	}()
}

func (h *Handle) watchForks() {
	forks := slices.DeleteFunc(h.opener.ListForks(h.openTime), func(fork process.Thread) bool { return h.client.mappers.isWatching(fork, h) })
	if len(forks) == 0 || clock.Sleep(h.client.ctx, execDelay) != nil {
		return
	}
	for _, fork := range forks {
		if fork.IsForkOf(h.opener) {
			h.RecordMapper(fork)
		}
	}
}

func (t *mapperTable) isWatching(id process.Thread, handle *Handle) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mappers[id] != nil && t.mappers[id].handles[handle]
}
