package process

import (
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// The last thread of a process closes its descriptors, and by then the others are ending with the same exit status.
// The kernel reaps all but the first without a parent, so their pidfds show that status even if /proc does not.
// See journal/untraceable-killed-writer.md.

const (
	maxWatchedThreadCount = 4
	reapPollInterval      = time.Millisecond
	maxReapPollCount      = 2000
)

// WatchThreads adds the oldest other threads of w's process, if its exit status will not be readable. Only the first
// call has an effect. A thread of that process must be waiting for the current request. It must not overlap Close.
func (w *ExitWatch) WatchThreads() {
	const pidfdThread = unix.O_EXCL // PIDFD_THREAD, from Linux 6.9
	if w.threads.Load() != nil {
		return
	}
	var threads []*ExitWatch
	defer w.threads.Store(&threads)
	if w.watched.mayReadExitStatus() {
		return
	}
	for _, name := range w.watched.listDirectory("task", 1+maxWatchedThreadCount) {
		if id, _ := strconv.ParseUint(name, 10, 32); Thread(id) != w.watched {
			if added := Thread(id).openExitWatch(pidfdThread); added != nil {
				threads = append(threads, added)
			}
		}
	}
}

func (w *ExitWatch) listThreads() []*ExitWatch {
	if threads := w.threads.Load(); threads != nil {
		return *threads
	}
	return nil
}

// AwaitThreads precedes HasKilledThread for a close by closer. If closer is exiting, it waits for the other threads that are.
func (w *ExitWatch) AwaitThreads(closer Thread) {
	isAwaited := func(thread *ExitWatch) bool { // A traced thread stays a zombie.
		return thread.watched != closer && closer.isExiting() && thread.watched.isExiting() && thread.watched.readStatField(stateIndex) != "Z"
	}
	for pollCount := 0; pollCount < maxReapPollCount && slices.ContainsFunc(w.listThreads(), isAwaited); pollCount++ {
		time.Sleep(reapPollInterval)
	}
}

// HasKilledThread reports whether one of the threads of WatchThreads has ended because of a signal.
func (w *ExitWatch) HasKilledThread() bool {
	return slices.ContainsFunc(w.listThreads(), func(thread *ExitWatch) bool {
		status, isReaped := thread.readReapedStatus()
		return isReaped && isCausedBySignal(status)
	})
}
