package client

import (
	"maps"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The exit of a process with a mapping and no descriptor sends no request that names it, and sends none at all
// if the kernel has written its pages back earlier. So the mount watches the processes that can store to a mapping.
// It also watches each process that rewrites a file, because a direct descriptor of an io_uring ends without a Flush too.

// heirSearchDelay lets the last close arrive that usually follows an exit, which spares a search of /proc.
const heirSearchDelay = 50 * time.Millisecond

// mapperTable holds the watched processes. Its mutex is taken last.
type mapperTable struct {
	mutex   sync.Mutex
	mappers map[process.Thread]*mapper
}

type mapper struct {
	watch *process.ExitWatch
	// handles is true for those that the process can have mapped, and false for those that it has only written.
	// Invariant: handles is not empty while the mapper is in the table.
	handles map[*Handle]bool
}

// RecordMapper notes that the process of thread can store to a shared mapping of the writable handle h.
func (h *Handle) RecordMapper(thread process.Thread) {
	id := thread.GetProcess()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.watchProcess(id, true)
}

// watchRewriter follows a change of h by the process id. It requires file.mutex.
func (h *Handle) watchRewriter(id process.Thread) {
	if h.state.IsRewriting() {
		h.watchProcess(id, false)
	}
}

func (h *Handle) watchProcess(id process.Thread, isMapper bool) {
	table := &h.client.mappers
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if id == 0 || h.referenceCount == 0 {
		return
	}
	if table.mappers[id] == nil {
		added := &mapper{id.WatchExit(), map[*Handle]bool{}}
		if added.watch == nil {
			return
		}
		if table.mappers == nil {
			table.mappers = map[process.Thread]*mapper{}
		}
		table.mappers[id] = added
		go h.client.followMapper(id, added) // removeHandle ends it.
	}
	table.mappers[id].handles[h] = isMapper || table.mappers[id].handles[h]
}

// followMapper applies the exit of a mapper, and then watches the forks that have inherited its mappings.
func (c *Client) followMapper(id process.Thread, followed *mapper) {
	if !followed.watch.AwaitExit() {
		return
	}
	table := &c.mappers
	table.mutex.Lock()
	handles := maps.Clone(followed.handles)
	table.mutex.Unlock()
	if followed.watch.IsKilled() {
		for handle, isMapper := range handles {
			handle.interruptChangesOf(writer{id, noOwner}, isMapper)
		}
	}
	table.mutex.Lock()
	if table.mappers[id] == followed {
		delete(table.mappers, id)
	}
	table.mutex.Unlock()
	if followed.watch.Close(); clock.Sleep(c.ctx, heirSearchDelay) != nil {
		return
	}
	for handle, isMapper := range handles {
		handle.file.mutex.Lock()
		isOpen := handle.referenceCount > 0
		handle.file.mutex.Unlock()
		if isOpen && isMapper {
			for _, fork := range process.ListForksWithMapping(handle.inodeNumber) {
				handle.RecordMapper(fork)
			}
		}
	}
}

// interruptIfMapperKilled covers the exits that followMapper has not applied yet.
func (h *Handle) interruptIfMapperKilled() {
	watches, isMapper := map[process.Thread]*process.ExitWatch{}, map[process.Thread]bool{}
	table := &h.client.mappers
	table.mutex.Lock()
	for id, candidate := range table.mappers {
		if hasMapped, isWatched := candidate.handles[h]; isWatched {
			watches[id], isMapper[id] = candidate.watch, hasMapped
		}
	}
	table.mutex.Unlock()
	for id, watch := range watches {
		if watch.IsKilled() {
			h.interruptChangesOf(writer{id, noOwner}, isMapper[id])
		}
	}
}

func (t *mapperTable) removeHandle(handle *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, candidate := range t.mappers {
		if delete(candidate.handles, handle); len(candidate.handles) == 0 {
			candidate.watch.Close()
			delete(t.mappers, id)
		}
	}
}
