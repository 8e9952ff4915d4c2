package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The exit of a process with a mapping and no descriptor sends no request that names it, and sends none at all
// if the kernel has written its pages back earlier. So the mount watches the processes that can store to a mapping.

// heirSearchDelay lets the last close arrive that usually follows an exit, which spares a search of /proc.
const heirSearchDelay = 50 * time.Millisecond

// mapperTable holds the watched processes. Its mutex is taken last.
type mapperTable struct {
	mutex   sync.Mutex
	mappers map[process.Thread]*mapper
}

type mapper struct {
	watch *process.ExitWatch
	// Invariant: handles is not empty while the mapper is in the table.
	handles map[*Handle]struct{}
}

// RecordMapper notes that the process of thread can store to a shared mapping of the writable handle h.
func (h *Handle) RecordMapper(thread process.Thread) {
	table, id := &h.client.mappers, thread.GetProcess()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if id == 0 || h.referenceCount == 0 {
		return
	}
	if table.mappers[id] == nil {
		added := &mapper{id.WatchExit(), map[*Handle]struct{}{}}
		if added.watch == nil {
			return
		}
		if table.mappers == nil {
			table.mappers = map[process.Thread]*mapper{}
		}
		table.mappers[id] = added
		go h.client.followMapper(id, added) // removeHandle ends it.
	}
	table.mappers[id].handles[h] = struct{}{}
}

// followMapper applies the exit of a mapper, and then watches the forks that have inherited its mappings.
func (c *Client) followMapper(id process.Thread, followed *mapper) {
	if !followed.watch.AwaitExit() {
		return
	}
	table := &c.mappers
	table.mutex.Lock()
	handles := slices.Collect(maps.Keys(followed.handles))
	table.mutex.Unlock()
	if followed.watch.IsKilled() {
		for _, handle := range handles {
			handle.interruptMappedStores()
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
	for _, handle := range handles {
		handle.file.mutex.Lock()
		isOpen, inode := handle.referenceCount > 0, handle.file.Ref.Inode
		handle.file.mutex.Unlock()
		if isOpen {
			for _, fork := range process.ListForksWithMapping(uint64(inode)) {
				handle.RecordMapper(fork)
			}
		}
	}
}

// interruptIfMapperKilled covers the exits that followMapper has not applied yet.
func (h *Handle) interruptIfMapperKilled() {
	var watches []*process.ExitWatch
	table := &h.client.mappers
	table.mutex.Lock()
	for _, candidate := range table.mappers {
		if _, hasMapped := candidate.handles[h]; hasMapped {
			watches = append(watches, candidate.watch)
		}
	}
	table.mutex.Unlock()
	if slices.ContainsFunc(watches, (*process.ExitWatch).IsKilled) {
		h.interruptMappedStores()
	}
}

func (h *Handle) interruptMappedStores() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.hasMappedStores {
		h.state.Interrupt()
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
