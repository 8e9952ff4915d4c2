package fuseserver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// The exit of a process closes its descriptors, and the session asks at each FLUSH whether its caller was killed. But a
// mapping and the direct descriptor of an io_uring end without a FLUSH, and a write-back names no process. So a
// description watches the processes that can have changed it and have not closed it.

// maxWatchCount bounds the watches of one description. The exit of a further process shows only at its FLUSH.
const maxWatchCount = 64

// execDelay is the time within which a fork that only starts another program usually calls execve.
const execDelay = 100 * time.Millisecond

// writerWatches holds the watched processes of one description.
type writerWatches struct {
	mutex   sync.Mutex
	watches map[session.ActorID]writerWatch
	// isSearching means that watchForks is running.
	isSearching bool
	isClosed    bool
}

type writerWatch struct {
	caller.ExitWatch
	// isMapper means that the process has filled a page, so it can store after its close.
	isMapper bool
}

func (w *writerWatches) watchProcess(process session.ActorID, isMapper bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch, isWatched := w.watches[process]
	if !isWatched {
		if process == 0 || w.isClosed || len(w.watches) == maxWatchCount {
			return
		}
		if w.watches == nil {
			w.watches = map[session.ActorID]writerWatch{}
		}
		watch.ExitWatch = caller.Thread(process).WatchExit()
	}
	watch.isMapper = watch.isMapper || isMapper
	w.watches[process] = watch
}

// removeWatches closes the watches that isRemoved accepts, and reports whether there were any.
func (w *writerWatches) removeWatches(isRemoved func(session.ActorID, writerWatch) bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previousCount := len(w.watches)
	maps.DeleteFunc(w.watches, func(process session.ActorID, watch writerWatch) bool {
		if !isRemoved(process, watch) {
			return false
		}
		watch.Close()
		return true
	})
	return len(w.watches) < previousCount
}

// closeFile ends d without a read of /proc, which can wait for a request. It is called on the request loop.
func (d *description) closeFile() {
	d.writers.mutex.Lock()
	watches := d.writers.watches
	d.writers.watches, d.writers.isClosed = nil, true
	d.writers.mutex.Unlock()
	var suspects []writerWatch
	for process, watch := range watches {
		if d.file.HasWritesOf(process, watch.isMapper) {
			suspects = append(suspects, watch)
		} else {
			watch.Close()
		}
	}
	if len(suspects) == 0 {
		d.file.Close()
		return
	}
	d.file.CloseWithKillCheck(func() (isKilled bool) {
		for _, watch := range suspects {
			isKilled = isKilled || watch.IsKilled()
			watch.Close()
		}
		return isKilled
	})
}

// applyKills precedes a save. It tells the session if a watched process has been killed. survivor, which may be
// 0, is known not to be.
func (d *description) applyKills(survivor session.ActorID) {
	if !d.isWritable() {
		return
	}
	d.applySelectedKills(func(process session.ActorID, _ writerWatch) bool { return process != survivor })
}

func (d *description) applySelectedKills(isSelected func(session.ActorID, writerWatch) bool) {
	isKilledByProcess := map[session.ActorID]bool{}
	d.writers.mutex.Lock()
	for process, watch := range d.writers.watches {
		if isSelected(process, watch) && d.file.HasWritesOf(process, watch.isMapper) {
			isKilledByProcess[process] = false
		}
	}
	d.writers.mutex.Unlock()
	for process := range isKilledByProcess { // This can wait for a write-back, which needs the mutex.
		isKilledByProcess[process] = caller.Thread(process).IsKilled()
	}
	isKilled := func(process session.ActorID, watch writerWatch) bool {
		seemsKilled, isSuspect := isKilledByProcess[process]
		return isSuspect && watch.ConfirmKill(seemsKilled)
	}
	if d.writers.removeWatches(isKilled) {
		d.file.MarkUnfinished()
	}
}

// forgetEndedMappers precedes a write-back. The exit of a process waits for the write-back of its stores, so those that
// arrive afterwards belong to others.
func (d *description) forgetEndedMappers() {
	var ended []session.ActorID
	d.applySelectedKills(func(process session.ActorID, watch writerWatch) bool {
		hasEnded := watch.isMapper && watch.HasEnded()
		if hasEnded {
			ended = append(ended, process)
		}
		return hasEnded
	})
	d.writers.removeWatches(func(process session.ActorID, _ writerWatch) bool {
		return slices.Contains(ended, process)
	})
}

// recordClose precedes the FLUSH of d by thread, which belongs to closer.
func (d *description) recordClose(thread caller.Thread, closer session.ActorID) {
	if !d.isWritable() {
		return
	}
	d.writers.removeWatches(func(process session.ActorID, watch writerWatch) bool {
		return process == closer && !watch.isMapper
	})
	d.applyKills(0)
	if d.file.HasWritesOf(0, true) && thread.IsKilledFork() {
		d.file.MarkUnfinished()
	}
}

// recordWriteBack follows a write-back, whose stores count as those of each fork of the opener. Unless isRequested by
// the mount, it can belong to the exit of one, which waits for it.
func (d *description) recordWriteBack(isRequested bool) {
	d.writers.mutex.Lock()
	if !d.writers.isSearching {
		go d.watchForks() // ends after execDelay
	}
	d.writers.isSearching = true
	d.writers.mutex.Unlock()
	d.writers.watchProcess(d.file.GetOpener(), true)
	if isRequested {
		return
	}
	d.applyKills(0)
	if d.file.HasWritesOf(0, true) && getOpener(d.file).HasKilledFork() {
		d.file.MarkUnfinished()
	}
}

// watchForks follows a write-back. A fork that stores only to cached pages causes no request that names it, and after
// the write-back its exit causes none at all. The search can wait for an execve, which can wait for the write-back.
func (d *description) watchForks() {
	opener := getOpener(d.file)
	earlier := opener.ListForks()
	time.Sleep(execDelay)
	d.writers.mutex.Lock()
	d.writers.isSearching = false
	d.writers.mutex.Unlock()
	if len(earlier) == 0 {
		return
	}
	for _, fork := range opener.ListForks() {
		if slices.Contains(earlier, fork) {
			d.writers.watchProcess(session.ActorID(fork), true)
		}
	}
}
