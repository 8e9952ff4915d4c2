package bucket

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// A failure counts for failureLifetime, which outlasts the longest attempt, or until its key has been read.
	failureLifetime = 20 * time.Second
	// minReportedFailureCount omits the single errors that any store returns.
	minReportedFailureCount = 3
	maxFailingKeyCount      = 256
)

// FailingReads describes the recent downloads, or listings of directories, that have failed and not succeeded since.
// Unlike ProbeTransfers it also shows a fault of some keys. The zero value means none.
type FailingReads struct {
	Count int
	// Prefix is the longest directory prefix that their keys share.
	Prefix string
	Cause  string
}

// failingReadTable is safe for concurrent use.
type failingReadTable struct {
	// hasFailures spares successful requests the mutex.
	hasFailures atomic.Bool

	mutex        sync.Mutex
	failureByKey map[string]readFailure
}

type readFailure struct {
	count    int
	lastTime time.Duration
	cause    string
}

// recordRead takes the result of one attempt. failure is nil after a success.
func (e *endpoint) recordRead(request *request, failure *Error) {
	isListing := request.operation == listObjects || request.operation == listObjectVersions
	switch {
	case strings.HasPrefix(request.subject, ReservedPrefix):
	case request.operation == getObjectRange:
		e.failingDownloads.recordResult(request.subject, failure)
	case isListing && (request.subject == "" || strings.HasSuffix(request.subject, "/")):
		e.failingListings.recordResult(request.subject, failure)
	}
}

func (t *failingReadTable) recordResult(key string, failure *Error) {
	// An archived or expired version is a state of that object, and no fault.
	isFault := failure != nil && failure.status.Code != status.Archived && failure.status.Code != status.DataLoss
	if !isFault && !t.hasFailures.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, exists := t.failureByKey[key]
	switch {
	case !isFault:
		delete(t.failureByKey, key)
	case t.failureByKey == nil:
		t.failureByKey = map[string]readFailure{key: {1, clock.Now(), failure.Error()}}
	default:
		for evictedKey := range t.failureByKey {
			if exists || len(t.failureByKey) < maxFailingKeyCount {
				break
			}
			delete(t.failureByKey, evictedKey)
		}
		t.failureByKey[key] = readFailure{previous.count + 1, clock.Now(), failure.Error()}
	}
	t.hasFailures.Store(len(t.failureByKey) > 0)
}

func (t *failingReadTable) summarize() (summary FailingReads) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.failureByKey, func(_ string, failure readFailure) bool {
		return clock.Now()-failure.lastTime > failureLifetime
	})
	t.hasFailures.Store(len(t.failureByKey) > 0)
	var lastTime time.Duration
	for key, failure := range t.failureByKey {
		if summary.Count == 0 {
			summary.Prefix = key
		}
		summary.Prefix = FindCommonPrefix(summary.Prefix, key)
		summary.Count += failure.count
		if failure.lastTime > lastTime {
			lastTime, summary.Cause = failure.lastTime, failure.cause
		}
	}
	if summary.Count < minReportedFailureCount {
		return FailingReads{}
	}
	return summary
}

// FindCommonPrefix returns the longest prefix of both keys that is empty or ends in a slash.
func FindCommonPrefix(left, right string) string {
	length := 0
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return left[:strings.LastIndexByte(left[:length], '/')+1]
}

// GetFailingReads returns the downloads and the listings that keep failing.
func (c *Client) GetFailingReads() (downloads, listings FailingReads) {
	return c.store.failingDownloads.summarize(), c.store.failingListings.summarize()
}
