package shard

import (
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

const signalBucketBits = 10

// signalTable wakes the operations that returned status.Pending. Signals share hash buckets, which
// bounds its memory at the cost of spurious retries.
type signalTable struct {
	// sequence counts raises. An operation reads it before it runs, so that it cannot miss a raise
	// between its reply and its watch.
	sequence atomic.Uint64

	mutex   sync.Mutex
	buckets [1 << signalBucketBits]signalBucket
}

type signalBucket struct {
	lastRaise uint64
	raised    chan struct{} // nil without waiters
}

func (t *signalTable) getBucket(signal statemachine.Signal) *signalBucket {
	return &t.buckets[uint64(signal)*0x9e3779b97f4a7c15>>(64-signalBucketBits)]
}

func (t *signalTable) raise(signal statemachine.Signal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucket := t.getBucket(signal)
	bucket.lastRaise = t.sequence.Add(1)
	if bucket.raised != nil {
		close(bucket.raised)
		bucket.raised = nil
	}
}

// watch returns a channel that is closed once signal has been raised after sequence.
func (t *signalTable) watch(signal statemachine.Signal, sequence uint64) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucket := t.getBucket(signal)
	if bucket.lastRaise > sequence {
		raised := make(chan struct{})
		close(raised)
		return raised
	}
	if bucket.raised == nil {
		bucket.raised = make(chan struct{})
	}
	return bucket.raised
}
