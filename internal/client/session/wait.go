package session

import (
	"context"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errWaitTimeout = status.Errorf(status.Unavailable, "an earlier call on the file did not finish within the timeout")

// runUnlocked releases the mutex while it calls action, which must not touch the Session's state.
func (s *Session) runUnlocked(action func()) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	action()
}

// callUnlocked is runUnlocked for a call that can fail.
func (s *Session) callUnlocked(call func() error) (err error) {
	s.runUnlocked(func() { err = call() })
	return err
}

// fetchUnlocked is runUnlocked for a call with a result.
func fetchUnlocked[Result any](s *Session, call func() (Result, error)) (result Result, err error) {
	s.runUnlocked(func() { result, err = call() })
	return result, err
}

// await waits until done is closed.
func (s *Session) await(ctx context.Context, done <-chan struct{}) error {
	return s.callUnlocked(func() error {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return errWaitTimeout
		}
	})
}

// turn is a lock that lasts across I/O. Its waiters are served in order, and can time out.
type turn struct {
	isTaken bool
	waiters []chan struct{}
}

func (s *Session) takeTurn(ctx context.Context, t *turn) error {
	if !t.isTaken {
		t.isTaken = true
		return nil
	}
	granted := make(chan struct{})
	t.waiters = append(t.waiters, granted)
	err := s.await(ctx, granted)
	index := slices.Index(t.waiters, granted)
	if index < 0 {
		return nil
	}
	t.waiters = slices.Delete(t.waiters, index, index+1)
	return err
}

func (t *turn) release() {
	if len(t.waiters) == 0 {
		t.isTaken = false
		return
	}
	close(t.waiters[0])
	t.waiters = t.waiters[1:]
}

// job is work that continues after its call has returned, such as the save at a last close. The calls of this host
// that could observe its effect wait for it.
type job struct{ done chan struct{} }

// jobKey names what a job affects: the content or the locks of an inode, or the entry at a location.
type jobKey struct {
	inode    model.InodeID
	isLock   bool
	location model.Location
}

// allJobs is a key of every job.
var allJobs = jobKey{}

func makeLockKey(file *inode) jobKey { return jobKey{inode: file.Ref.Inode, isLock: true} }

func makeSaveKey(file *inode) jobKey { return jobKey{inode: file.Ref.Inode} }

// listSaveKeys returns the keys of a job that can save file.
func listSaveKeys(file *inode) []jobKey {
	return []jobKey{makeSaveKey(file), {location: file.Ref.Location}}
}

// startJob repeats attempt in the background until its outcome is known or the Session closes. It then calls finish,
// which may be nil, with the result. Both run under the mutex.
func (s *Session) startJob(keys []jobKey, attempt func(context.Context) error, finish func(error)) {
	started := &job{done: make(chan struct{})}
	keys = append(keys, allJobs)
	for _, key := range keys {
		s.jobs[key] = append(s.jobs[key], started)
	}
	s.runInBackground(func() {
		sleep := func() error { return clock.Sleep(s.remote.Context(), remote.RetryDelay) }
		err := attempt(s.remote.NewCallContext())
		for remote.IsOutcomeUnknown(err) && s.callUnlocked(sleep) == nil {
			err = attempt(s.remote.NewCallContext())
		}
		if err != nil {
			slog.Warn("a closed file could not be saved or unlocked", "inode", keys[0].inode, "error", err)
		}
		if finish != nil {
			finish(err)
		}
		s.removeJob(started, keys)
	})
}

// maxIdleWorkerCount bounds the goroutines that wait for a task. A new one spends a tenth of a request's CPU time on
// growing its stack.
const maxIdleWorkerCount = 2

// runInBackground calls task in another goroutine, under the mutex.
func (s *Session) runInBackground(task func()) {
	last := len(s.idleWorkers) - 1
	if last < 0 {
		go s.runWorker(task)
		return
	}
	s.idleWorkers[last] <- task
	s.idleWorkers = s.idleWorkers[:last]
}

// runWorker runs task, and later ones until enough others are idle or the Session closes.
func (s *Session) runWorker(task func()) {
	tasks := make(chan func(), 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for task != nil {
		task()
		if len(s.idleWorkers) == maxIdleWorkerCount || s.isClosed {
			return
		}
		s.idleWorkers = append(s.idleWorkers, tasks)
		s.runUnlocked(func() { task = <-tasks })
	}
}

func (s *Session) removeJob(finished *job, keys []jobKey) {
	for _, key := range keys {
		s.jobs[key] = slices.DeleteFunc(s.jobs[key], func(other *job) bool { return other == finished })
		if len(s.jobs[key]) == 0 {
			delete(s.jobs, key)
		}
	}
	close(finished.done)
}

// awaitJobs waits for the jobs that have started with any of keys. Later ones do not delay it.
func (s *Session) awaitJobs(ctx context.Context, keys ...jobKey) error {
	var started []*job
	for _, key := range keys {
		started = append(started, s.jobs[key]...)
	}
	for _, running := range started {
		err := s.await(ctx, running.done)
		if err != nil {
			return err
		}
	}
	return nil
}
