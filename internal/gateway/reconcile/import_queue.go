package reconcile

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// directoryImportConcurrency leaves workers for other directories, even while no import of one directory ends.
	directoryImportConcurrency = importConcurrency * 3 / 4
	// maxDirectoryImportDelay is below hintTimeout, so that the events that a directory accepts are acknowledged.
	maxDirectoryImportDelay = hintTimeout / 2
)

var resultDirectoryBacklog = HintResult{status.Overloaded, "its directory has a backlog of imports"}

// importQueue keeps the imports of a busy directory from filling the import pool. It is safe for concurrent use.
type importQueue struct {
	// waitingCount is the number of jobs that have not reached their pool.
	waitingCount atomic.Int64

	mutex sync.Mutex
	// directories has, by prefix, those with a job in the pool.
	directories map[string]directoryImports
}

type directoryImports struct {
	submittedCount int
	// Invariant: waiting is empty while submittedCount is below directoryImportConcurrency.
	waiting []waitingImport
}

type waitingImport struct {
	job
	// queueTime is on clock.Now.
	queueTime time.Duration
}

// getKeyPrefix returns the prefix of the directory that has the entry of key. For a marker that is the parent.
func getKeyPrefix(key string) string {
	prefix, _ := keymap.SplitKey(strings.TrimSuffix(key, "/"))
	return prefix
}

// submitJob passes j to its pool once its directory has capacity. The worker must then call finishJob.
func (q *importQueue) submitJob(j job) {
	prefix := getKeyPrefix(j.task.key.Name)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	directory := q.directories[prefix]
	if directory.submittedCount < directoryImportConcurrency {
		directory.submittedCount++
		j.pool.Submit(j)
	} else {
		directory.waiting = append(directory.waiting, waitingImport{j, clock.Now()})
		q.waitingCount.Add(1)
	}
	if q.directories == nil {
		q.directories = map[string]directoryImports{}
	}
	q.directories[prefix] = directory
}

// finishJob submits the next job of the directory with prefix.
func (q *importQueue) finishJob(prefix string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	directory := q.directories[prefix]
	if len(directory.waiting) > 0 {
		next := directory.waiting[0].job
		clear(directory.waiting[:1])
		directory.waiting = directory.waiting[1:]
		q.waitingCount.Add(-1)
		next.pool.Submit(next)
	} else {
		directory.submittedCount--
	}
	q.directories[prefix] = directory
	if directory.submittedCount == 0 {
		delete(q.directories, prefix)
	}
}

func (q *importQueue) hasWaitingJob() bool { return q.waitingCount.Load() > 0 }

// hasBacklog reports whether an event of key should return to the queue. While it waited here, it would keep the
// consumer that has received it from receiving those of other directories.
func (q *importQueue) hasBacklog(key string) bool {
	if !q.hasWaitingJob() {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.directories[getKeyPrefix(key)].waiting
	return len(waiting) > 0 && clock.Now()-waiting[0].queueTime > maxDirectoryImportDelay
}
