package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxPrefetchBytes   = 4 << 20
	maxPrefetchEntries = 8192
	maxPrefetchedRuns  = 2
	prefetchLifetime   = time.Second
)

// prefetchedRun is a run of consecutive applied entries, read back from the log for a lagging follower.
type prefetchedRun struct {
	entries []*raftpb.Entry
	expiry  time.Duration
}

func (l *entryLog) findPrefetched(index uint64) *raftpb.Entry {
	for _, run := range l.prefetched {
		if offset := index - run.entries[0].GetIndex(); offset < uint64(len(run.entries)) {
			return run.entries[offset]
		}
	}
	return nil
}

// startPrefetch reads evicted entries from index on, off the loop, and then prompts the leader to send them.
func (l *entryLog) startPrefetch(index uint64) {
	if l.isPrefetching {
		return
	}
	l.isPrefetching = true
	r := l.replica
	var slots []entrySlot
	for next, byteCount := index, 0; next <= r.dispatchedIndex && byteCount < maxPrefetchBytes &&
		len(slots) < maxPrefetchEntries; next++ {
		slots = append(slots, *l.getSlot(next))
		byteCount += int(l.getSlot(next).location.Length)
	}
	reader := r.runtime.storage.log.NewReader()
	r.runtime.goroutines.Go(func() {
		defer reader.Close()
		entries := make([]*raftpb.Entry, len(slots))
		var err error
		for offset := 0; offset < len(slots) && err == nil; offset++ {
			entries[offset], err = readEntry(&reader, slots[offset].location)
		}
		r.runtime.postEvent(func() { l.finishPrefetch(index, entries, err) })
	})
}

func (l *entryLog) finishPrefetch(index uint64, entries []*raftpb.Entry, err error) {
	r := l.replica
	l.isPrefetching = false
	if r.stopped || index <= l.baseIndex {
		// The segment may have been dropped meanwhile, so err says nothing about the disk.
		return
	}
	r.runtime.storage.exitOnError(err)
	l.prefetched = append(l.prefetched, prefetchedRun{entries, r.runtime.now + prefetchLifetime})
	l.prefetched = slices.Delete(l.prefetched, 0, max(0, len(l.prefetched)-maxPrefetchedRuns))
	r.stepLocal(raftpb.MsgBeat)
}

func (l *entryLog) expirePrefetched(now time.Duration) {
	l.prefetched = slices.DeleteFunc(l.prefetched, func(run prefetchedRun) bool { return run.expiry < now })
}
