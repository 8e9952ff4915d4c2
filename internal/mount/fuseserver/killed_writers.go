package fuseserver

import (
	"maps"
	"sync"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// The exit of a process closes its descriptors, and the session asks at each FLUSH whether its caller was killed. But a
// mapping and the direct descriptor of an io_uring end without a FLUSH, and a write-back names no process. So a
// description watches the processes that can have changed it and have not closed it.

// maxWatchCount bounds the watches of one description. The exit of a further process shows only at its FLUSH.
const maxWatchCount = 64

// writerWatches holds the watched processes of one description.
type writerWatches struct {
	mutex   sync.Mutex
	watches map[session.ActorID]writerWatch
	// hasStores means that a write-back has reached the description.
	hasStores bool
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
		if process == 0 || len(w.watches) == maxWatchCount {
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

func (w *writerWatches) closeAll() {
	w.removeWatches(func(session.ActorID, writerWatch) bool { return true })
}

// applyKills precedes a save. It tells the session if a watched process has been killed.
func (d *description) applyKills() {
	if !d.isWritable() {
		return
	}
	hasWrites := d.file.GetStatus().HasWrites
	isKilled := func(_ session.ActorID, watch writerWatch) bool { return hasWrites && watch.IsKilled() }
	if d.writers.removeWatches(isKilled) {
		d.file.MarkUnfinished()
	}
}

// recordClose precedes the FLUSH of d by thread, which belongs to closer.
func (d *description) recordClose(thread caller.Thread, closer session.ActorID) {
	if !d.isWritable() {
		return
	}
	d.writers.removeWatches(func(process session.ActorID, watch writerWatch) bool {
		return process == closer && !watch.isMapper
	})
	d.applyKills()
	d.writers.mutex.Lock()
	hasStores := d.writers.hasStores
	d.writers.mutex.Unlock()
	if hasStores && d.file.GetStatus().HasWrites && thread.IsKilledFork() {
		d.file.MarkUnfinished()
	}
}

// recordWriteBack follows a write-back that the mount has not asked for. The exit of a process with a mapping waits for
// one, and its stores count as those of each fork of the opener.
func (d *description) recordWriteBack(isRequested bool) {
	d.writers.mutex.Lock()
	d.writers.hasStores = true
	d.writers.mutex.Unlock()
	d.writers.watchProcess(d.file.GetOpener(), true)
	if isRequested {
		return
	}
	d.applyKills()
	if getOpener(d.file).HasKilledFork() {
		d.file.MarkUnfinished()
	}
}
