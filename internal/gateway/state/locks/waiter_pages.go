package locks

import (
	"iter"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A long queue continues in pages. A request that joins it writes only the last page, and a grant
// reads at most the first, so neither depends on the number of waiters.

const (
	tableWaiterPage = 0x6d // inode, page id: waiterQueue
	pageWaiterCount = 16
)

func (s *Set) makeWaiterPageKey(id uint64) []byte {
	return kv.MakeKey(tableWaiterPage, uint64(s.File.Inode), id)
}

// loadWaiterPage moves the first page to the end of s.Waiters, and reports whether there was one.
func (s *Set) loadWaiterPage() bool {
	if s.Backlog.WaiterCount == 0 {
		return false
	}
	page := waiterQueue(s.held.reader.Get(s.makeWaiterPageKey(s.Backlog.FirstPage)))
	if s.loadedPageCount == 0 {
		s.Waiters = slices.Clip(s.Waiters) // It aliases stored bytes.
	}
	s.Waiters = append(s.Waiters, page...)
	s.Backlog.WaiterCount -= min(s.Backlog.WaiterCount, pageWaiterCount)
	s.Backlog.FirstPage++
	s.loadedPageCount++
	return true
}

// loadQueue returns every waiter.
func (s *Set) loadQueue() waiterQueue {
	for hasPage := true; hasPage; {
		hasPage = s.loadWaiterPage()
	}
	return s.Waiters
}

// listWaiters loads pages as it reaches them.
func (s *Set) listWaiters() iter.Seq[waiter] {
	return func(yield func(waiter) bool) {
		for index := 0; index < s.getHead().getLength() || s.loadWaiterPage(); index++ {
			if !yield(s.getHead().getWaiter(index)) {
				return
			}
		}
	}
}

func (s *Set) getHead() waiterQueue { return s.Waiters }

func (s *Set) countWaiters() int { return s.getHead().getLength() + s.Backlog.WaiterCount }

// isBacklogBlocked reports whether the held locks rule out a grant to any waiter in the pages.
func (s *Set) isBacklogBlocked() bool {
	return (!s.Backlog.HasFlocks || s.findEntireLock(true) != nil) &&
		(!s.Backlog.HasRangeLocks || s.findEntireLock(false) != nil)
}

// addWaiter queues added behind every other waiter.
func (s *Set) addWaiter(txn kv.Txn, added waiter) {
	if s.Backlog.WaiterCount == 0 {
		s.Waiters = s.getHead().addWaiter(added)
	} else {
		s.appendToBacklog(txn, waiterQueue(nil).addWaiter(added))
	}
}

func (s *Set) appendToBacklog(txn kv.Txn, added waiterQueue) {
	backlog := &s.Backlog
	for next := range added.listWaiters() {
		backlog.HasFlocks = backlog.HasFlocks || next.lock.Flock
		backlog.HasRangeLocks = backlog.HasRangeLocks || !next.lock.Flock
	}
	id := backlog.FirstPage + uint64(backlog.WaiterCount/pageWaiterCount)
	var lastPage waiterQueue
	if backlog.WaiterCount%pageWaiterCount > 0 {
		lastPage = txn.Get(s.makeWaiterPageKey(id))
	}
	for page := range slices.Chunk(slices.Concat(lastPage, added), pageWaiterCount*waiterSize) {
		txn.Set(s.makeWaiterPageKey(id), page)
		id++
	}
	backlog.WaiterCount += added.getLength()
}

// storeWaiterPages deletes the pages that were loaded, and moves the end of a long s.Waiters to new ones.
func (s *Set) storeWaiterPages(txn kv.Txn) {
	for ; s.loadedPageCount > 0; s.loadedPageCount-- {
		txn.Delete(s.makeWaiterPageKey(s.Backlog.FirstPage - s.loadedPageCount))
	}
	if s.Backlog.WaiterCount > 0 {
		return
	}
	const headBytes = pageWaiterCount * waiterSize
	if s.Backlog = (WaiterBacklog{}); len(s.Waiters) > headBytes {
		s.appendToBacklog(txn, s.Waiters[headBytes:])
		s.Waiters = s.Waiters[:headBytes]
	}
}
