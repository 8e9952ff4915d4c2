package fuseserver

import (
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// A lock can guard other files than its own. The session advances those at their next use and saves them at the
// unlock, but the kernel serves a mapped page without a request, and keeps the stores to it.

// maxParallelExtensionCount bounds the running requests of one lock for the writable mappings of its process.
const maxParallelExtensionCount = 64

// dropGuardedPages drops the pages of each writable node that a lock of thread can guard. Its stores then belong to the
// next save, and its next access is a request.
func (s *server) dropGuardedPages(thread caller.Thread) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropWriterPages(slices.Collect(maps.Keys(s.pageCachers)), func(writer *node) bool {
		opener := getOpener(writer.shown.file)
		s.mutex.Unlock()
		defer s.mutex.Lock()
		return s.config.SharesOpens || thread.MayHaveInherited(opener)
	})
}

// refreshGuardedFiles follows the grant of lock to locker through the node locked.
func (s *server) refreshGuardedFiles(locker session.Caller, locked *node, lock model.Lock) {
	s.dropGuardedPages(caller.Thread(locker.Task))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	guarded := slices.Collect(maps.Keys(s.activeReaders[locker.Actor]))
	if s.config.SharesOpens { // Any lock refreshes all open files, whose sizes sendfile uses without a request.
		guarded = s.listOpenNodes()
	}
	for _, target := range guarded {
		if target.shown == nil || target.shown.isExecutable || target.siblings == locked.siblings {
			continue
		}
		switch file := target.shown.file; {
		case !file.HasNewLock(locker): // The grant has advanced it.
		case (target.stat.Size <= maxStoredBytes || !target.pages.isCached) && !s.config.SharesOpens:
			s.dropIdleReader(target)
		default:
			s.mutex.Unlock()
			err := file.Refresh(locker)
			s.mutex.Lock()
			if err != nil { // Its next use must be a request, which reports the error.
				s.dropPages(target)
			}
		}
		s.announceContent(target, caller.Thread(locker.Task), (*node).lacksAdvance)
	}
	if !s.config.SharesOpens {
		s.extendMappings(locker, locked, lock)
	}
}

// extendMappings gives the kernel the size that each writable mapping of locker, other than of the file of locked, will
// have at its first use. A fault beyond the kernel's size raises SIGBUS without a request. The handles stay, since the
// lock may not guard them, and a read beyond their end lowers that size again. It requires s.mutex, and releases it
// meanwhile.
func (s *server) extendMappings(locker session.Caller, locked *node, lock model.Lock) {
	mappers := s.listSizeUsers(locker.Actor, lock)
	mappers = slices.DeleteFunc(mappers, func(mapped *description) bool {
		return mapped.node.siblings == locked.siblings || !mapped.isDirect
	})
	if len(mappers) == 0 {
		return
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	var extensions errgroup.Group
	extensions.SetLimit(maxParallelExtensionCount)
	for _, mapped := range mappers {
		extensions.Go(func() error {
			s.extendMapping(mapped, mapped.file.FetchSizeAfterLock(locker))
			return nil
		})
	}
	_ = extensions.Wait()
}

// listSizeUsers returns the descriptions of process whose next use can rely on the kernel's size, without a request.
// Only a lock on a whole file pays for others than the known mappings, because SQLite takes several partial ones for
// each transaction. It requires s.mutex.
func (s *server) listSizeUsers(process session.ActorID, lock model.Lock) []*description {
	users := map[*description]struct{}{}
	maps.Copy(users, s.mappers[process])
	if lock.IsEntire(model.LockExclusive) { // The kernel sets the file position after an append from its own size.
		maps.Copy(users, s.appenders[process])
	}
	if lock.IsEntire(lock.Mode) { // sendfile ends at that size, and a mapping is unknown until its first page.
		for editor := range s.editors[process] {
			if status := editor.file.GetStatus(); !status.IsDirty && !status.IsFileLocked {
				users[editor] = struct{}{}
			}
		}
	}
	return slices.Collect(maps.Keys(users))
}

func (s *server) extendMapping(mapped *description, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := mapped.node; target.isShowingFile(mapped.file) && size > target.kernel.size.lower {
		target.kernel.size.includeSize(size)
		s.markChanged(target)
		s.notifyOpenNode(target, func() { s.device.RaiseSize(target.id, size) })
	}
}

// dropIdleReader drops the pages of target, which then costs later locks nothing until the kernel fills another. It
// requires s.mutex, and releases it meanwhile.
func (s *server) dropIdleReader(target *node) {
	fillCount := target.pages.fillCount
	if s.dropPages(target) && target.pages.fillCount == fillCount {
		s.activeReaders.remove(target.shown.file, target)
	}
}

// listOpenNodes requires s.mutex.
func (s *server) listOpenNodes() (nodes []*node) {
	for _, opened := range s.descriptions {
		if opened.node.shown.file == opened.file {
			nodes = append(nodes, opened.node)
		}
	}
	return nodes
}
