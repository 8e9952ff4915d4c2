package locks

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const maxPageLockCount = 128

// heldLocks is the held locks of one inode. An operation decodes only the pages that its range touches.
type heldLocks struct {
	reader kv.Reader
	inode  model.InodeID
	// Invariant: there is a page, and no lock starts after the Start of a later page.
	pages []lockPage
}

// lockPage has ID 0 unless it is stored on its own.
type lockPage struct {
	LockPage
	locks    []model.Lock
	isLoaded bool
	isDirty  bool
}

func makePageKey(inode model.InodeID, id uint64) []byte {
	return kv.MakeKey(tableLockPage, uint64(inode), id)
}

func newHeldLocks(reader kv.Reader, set *Record) heldLocks {
	held := heldLocks{reader, set.File.Inode, make([]lockPage, max(len(set.Pages), 1))}
	for index, page := range set.Pages {
		held.pages[index].LockPage = page
	}
	if len(set.Pages) == 0 {
		held.pages[0].setLocks(set.Held)
	}
	return held
}

// setLocks leaves the Start of an empty page as it is.
func (p *lockPage) setLocks(lockSet []model.Lock) {
	p.locks, p.Count, p.End, p.isLoaded, p.isDirty = lockSet, len(lockSet), 0, true, true
	for index, lock := range lockSet {
		if p.End = max(p.End, lock.End); index == 0 || lock.Start < p.Start {
			p.Start = lock.Start
		}
	}
}

func (h *heldLocks) loadPage(page *lockPage) []model.Lock {
	if !page.isLoaded {
		page.locks, page.isLoaded = kv.GetRecord[LockPageContent](h.reader, makePageKey(h.inode, page.ID)).Locks, true
	}
	return page.locks
}

func (h *heldLocks) countLocks() (count int) {
	for index := range h.pages {
		count += h.pages[index].Count
	}
	return count
}

// listPages loads and yields the pages that can have a lock that overlaps or adjoins [start, end).
func (h *heldLocks) listPages(start, end uint64) iter.Seq[*lockPage] {
	return func(yield func(*lockPage) bool) {
		for index := range h.pages {
			if page := &h.pages[index]; page.Start <= end && start <= page.End && len(h.loadPage(page)) > 0 && !yield(page) {
				return
			}
		}
	}
}

// findLock returns a lock that isSelected accepts, or nil. It may skip locks that are apart from [start, end).
func (h *heldLocks) findLock(start, end uint64, isSelected func(model.Lock) bool) *model.Lock {
	for page := range h.listPages(start, end) {
		if index := slices.IndexFunc(page.locks, isSelected); index >= 0 {
			return new(page.locks[index])
		}
	}
	return nil
}

// removeLocks removes the locks that isSelected accepts. It may skip locks that are apart from [start, end).
func (h *heldLocks) removeLocks(start, end uint64, isSelected func(model.Lock) bool) {
	for page := range h.listPages(start, end) {
		if kept := slices.DeleteFunc(page.locks, isSelected); len(kept) < page.Count {
			page.setLocks(kept)
		}
	}
}

func (h *heldLocks) addLock(lock model.Lock) {
	page := &h.pages[sort.Search(len(h.pages)-1, func(index int) bool { return h.pages[index+1].Start > lock.Start })]
	page.setLocks(append(h.loadPage(page), lock))
}

func (h *heldLocks) listLocks() (lockSet []model.Lock) {
	for page := range h.listPages(0, model.LockEnd) {
		lockSet = append(lockSet, page.locks...)
	}
	return lockSet
}

// storePages joins small pages, splits large ones and writes those that changed. It describes the
// result in set, and leaves h unusable.
func (h *heldLocks) storePages(txn kv.Txn, set *Record) {
	pages, lastID := h.pages[:1], h.pages[0].ID
	for _, page := range h.pages[1:] {
		lastID = max(lastID, page.ID)
		if last := &pages[len(pages)-1]; min(last.Count, page.Count) == 0 || last.Count+page.Count <= maxPageLockCount/2 {
			last.setLocks(slices.Concat(h.loadPage(last), h.loadPage(&page)))
			txn.Delete(makePageKey(h.inode, page.ID))
		} else {
			pages = append(pages, page)
		}
	}
	set.Held, set.Pages = nil, set.Pages[:0]
	if only := &pages[0]; len(pages) == 1 && only.Count <= maxPageLockCount {
		if set.Held = h.loadPage(only); only.ID != 0 {
			txn.Delete(makePageKey(h.inode, only.ID))
		}
		return
	}
	for _, page := range pages {
		if !page.isDirty {
			set.Pages = append(set.Pages, page.LockPage)
			continue
		}
		slices.SortStableFunc(page.locks, func(a, b model.Lock) int { return cmp.Compare(a.Start, b.Start) })
		runCount := (page.Count + maxPageLockCount - 1) / maxPageLockCount
		for run := range slices.Chunk(page.locks, (page.Count+runCount-1)/runCount) {
			if page.setLocks(run); page.ID == 0 {
				lastID++
				page.ID = lastID
			}
			kv.SetRecord(txn, makePageKey(h.inode, page.ID), &LockPageContent{run})
			set.Pages = append(set.Pages, page.LockPage)
			page.ID = 0
		}
	}
}
