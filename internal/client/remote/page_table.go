package remote

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	parentSlotCount = 4093
	// scanTimeout is the time without a use after which a directory loses its pages, and a listing no longer predicts
	// lookups.
	scanTimeout = 500 * time.Millisecond
	// maxKeptEntryCount bounds the entries that scans in another order than that of names keep, to about 45 MB. It
	// exceeds the 100,000 entries that `du` and `find` read at a time and visit by inode number.
	maxKeptEntryCount = 128 << 10
	minPageSweepCount = 16
)

// pageTable holds the pages of each directory. The zero value is empty.
type pageTable struct {
	// parents is a direct-mapped set of the directories in which the last lookup found a directory.
	parents [parentSlotCount]atomic.Uint64
	// neighborsExpiry is when expectsNeighbors becomes false, on clock.Now.
	neighborsExpiry atomic.Int64

	mutex       sync.Mutex
	directories map[model.InodeID]*pagedDirectory
	sweepCount  int
	// entryCount is the number of entries in all pages.
	entryCount int
	// isSweeping means that a timer will free the pages of an idle host.
	isSweeping bool
	// meetsUnverified means that a scan since the table was last empty has needed an unverified entry.
	meetsUnverified bool
	content         contentReadAhead
}

// pagedDirectory is guarded by pageTable.mutex.
type pagedDirectory struct {
	id model.InodeID
	// Invariant: pages have replies with one Version, and each starts where its predecessor ends.
	pages []*leasedPage
	// grant is the latest reply with a lease, which covers pages until expiry on clock.Now. It can be nil.
	grant  *protocol.Page
	expiry time.Duration
	// pending is a call whose result is not in pages yet, or nil.
	pending *leasedPage
	// useTime is on clock.Now.
	useTime time.Duration
	scanState
}

func (t *pageTable) expectsDirectory(parent model.InodeID) bool {
	return t.parents[parent%parentSlotCount].Load() == uint64(parent)
}

// recordKind notes what a lookup in parent has found. kind is 0 for an absent name.
func (t *pageTable) recordKind(parent model.InodeID, kind model.Kind) {
	if slot := &t.parents[parent%parentSlotCount]; kind == model.KindDirectory {
		slot.Store(uint64(parent))
	} else {
		slot.CompareAndSwap(uint64(parent), 0)
	}
}

// expectsNeighbors reports whether a program such as `git status` has recently looked up several names of one directory
// within one lease.
func (t *pageTable) expectsNeighbors() bool { return int64(clock.Now()) < t.neighborsExpiry.Load() }

// recordLookup precedes a lookup in state, of a name in the range of page unless that is nil. It reports whether
// state has a page of another name only. It requires t.mutex.
func (t *pageTable) recordLookup(state *pagedDirectory, page *leasedPage) (needsWholePage bool) {
	const renameLookupCount = 2
	now := clock.Now()
	if len(state.pages) == 0 || now >= state.expiry {
		return false
	}
	isForOneName := state.pages[0].request.IsForOneName()
	needsWholePage = isForOneName && page == nil
	if needsWholePage || !isForOneName && state.hitCount >= renameLookupCount {
		t.neighborsExpiry.Store(int64(now + scanTimeout))
	}
	return needsWholePage
}

// setPage makes page the pending call of directory. It reports false if that has one, or a valid lease: a change by
// this host could release only one of them, and would wait for the other.
func (t *pageTable) setPage(directory model.InodeID, page *leasedPage) (isSet bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.useDirectory(directory)
	isSet = state.pending == nil && clock.Now() >= state.expiry
	if isSet {
		state.pending = page
	}
	return isSet
}

// takeDirectory ends the scan of directory, and returns its state or nil.
func (t *pageTable) takeDirectory(directory model.InodeID) *pagedDirectory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.directories[directory]
	if state != nil {
		t.dropPages(state, len(state.pages))
		delete(t.directories, directory)
	}
	return state
}

func (t *pageTable) isScanned(directory model.InodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.findDirectory(directory)
	return state != nil && state.isScanned
}

// recordListing starts a scan. Its first lookup fetches no page, since a program may need only one entry.
func (t *pageTable) recordListing(directory model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.useDirectory(directory); !state.isScanned {
		state.scanState = scanState{isScanned: true, skipCount: 1, backoff: 1}
	}
}

// resumeScan is recordListing after a change by this host. The reply to the next change brings a page in any case.
func (t *pageTable) resumeScan(directory model.InodeID) {
	const lookupsPerChange = 3
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.useDirectory(directory).scanState = scanState{isScanned: true, skipCount: lookupsPerChange, backoff: 1}
}

// awaitFirstPage returns the first entries of directory and the latest grant if their lease is valid. Otherwise
// isExpected says whether they have been requested recently.
func (t *pageTable) awaitFirstPage(directory model.InodeID) (first, grant *protocol.Page, isExpected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.findDirectory(directory)
	if state != nil && state.pending != nil && state.pending.request.Start == "" {
		t.awaitPending(state)
		state = t.findDirectory(directory)
	}
	if state == nil || len(state.pages) == 0 || state.pages[0].request.Start != "" {
		return nil, nil, false
	}
	if clock.Now() >= state.expiry {
		return nil, nil, true
	}
	return state.pages[0].reply, state.grant, true
}

// awaitPending requires t.mutex, and releases it meanwhile.
func (t *pageTable) awaitPending(state *pagedDirectory) {
	pending := state.pending
	t.mutex.Unlock()
	defer t.mutex.Lock()
	awaitClose(pending.loaded, pending.getWaitDeadline()-clock.Now())
}

// findDirectory is useDirectory that returns nil instead of adding a state. It requires t.mutex.
func (t *pageTable) findDirectory(directory model.InodeID) *pagedDirectory {
	if t.directories[directory] == nil {
		return nil
	}
	return t.useDirectory(directory)
}

// useDirectory returns the state of directory, with the result of a call that has ended. It requires t.mutex.
func (t *pageTable) useDirectory(directory model.InodeID) *pagedDirectory {
	now := clock.Now()
	if len(t.directories) >= t.sweepCount {
		t.sweepDirectories(now)
	}
	state := t.directories[directory]
	if state != nil && now-state.useTime > scanTimeout {
		t.dropPages(state, len(state.pages))
		state = nil
	}
	if state == nil {
		state = &pagedDirectory{id: directory}
		t.directories[directory] = state
	}
	state.useTime = now
	if pending := state.pending; pending != nil && awaitClose(pending.loaded, 0) {
		state.pending = nil
		t.addPage(state, pending)
	}
	return state
}

// sweepDirectories requires t.mutex.
func (t *pageTable) sweepDirectories(now time.Duration) {
	if t.directories == nil {
		t.directories = map[model.InodeID]*pagedDirectory{}
	}
	maps.DeleteFunc(t.directories, func(_ model.InodeID, state *pagedDirectory) bool {
		isIdle := now-state.useTime > scanTimeout && (state.pending == nil || now > state.pending.getWaitDeadline())
		if isIdle {
			t.dropPages(state, len(state.pages))
		}
		return isIdle
	})
	t.sweepCount = minPageSweepCount + 2*len(t.directories)
	t.meetsUnverified = t.meetsUnverified && len(t.directories) > 0
}

// addPage takes the result of a call. It requires t.mutex.
func (t *pageTable) addPage(state *pagedDirectory, page *leasedPage) {
	reply := page.reply
	if reply.Lease.ID == 0 || reply.Lease.Directory != state.id {
		// If all its entries were unverified, the next request has them verified.
		if reply.FirstUnverified != "" && !page.request.Verifies && state.isScanned {
			t.meetsUnverified = true
		} else if !reply.NeedsListing {
			state.hitCount = 0
			state.recordChange()
		}
		return
	}
	if state.grant != nil && (reply.Version == 0 || reply.Version != state.grant.Version) {
		t.dropPages(state, len(state.pages))
		state.expiry = 0
		state.recordChange()
	}
	state.grant, state.expiry = reply, max(state.expiry, page.getExpiry())
	if page.request.Limit == 0 {
		return
	}
	if next, hasNext := state.getNextName(); !hasNext || next != page.request.Start {
		t.dropPages(state, len(state.pages))
	}
	state.pages, t.entryCount = append(state.pages, page), t.entryCount+len(reply.Entries)
	for len(state.pages) > 2 && (!state.isUnordered || t.entryCount > maxKeptEntryCount) {
		t.dropPages(state, 1)
	}
	if t.entryCount > 2*protocol.MaxLeasedEntryCount && !t.isSweeping {
		t.isSweeping = true
		time.AfterFunc(2*scanTimeout, t.freeIdlePages)
	}
}

func (t *pageTable) freeIdlePages() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweepDirectories(clock.Now())
	t.isSweeping = t.entryCount > 2*protocol.MaxLeasedEntryCount
	if t.isSweeping {
		time.AfterFunc(2*scanTimeout, t.freeIdlePages)
	}
}

// dropPages removes the first count pages of state. It requires t.mutex.
func (t *pageTable) dropPages(state *pagedDirectory, count int) {
	for _, page := range state.pages[:count] {
		t.entryCount -= len(page.reply.Entries)
	}
	state.pages = slices.Delete(state.pages, 0, count)
}

// getLeaseID returns the protocol.PageRequest.LeaseID of the next request.
func (d *pagedDirectory) getLeaseID() uint64 {
	if d.grant == nil {
		return 0
	}
	return d.grant.Lease.ID
}

// getNextName returns the name at which the pages of d end, unless they reach the end of the directory.
func (d *pagedDirectory) getNextName() (name string, hasNext bool) {
	if len(d.pages) == 0 {
		return "", false
	}
	last := d.pages[len(d.pages)-1].reply
	return last.Next, last.More
}

// findPage returns the page whose range has name, or nil. Its lease may have ended.
func (d *pagedDirectory) findPage(name string) *leasedPage {
	index := sort.Search(len(d.pages), func(index int) bool { return d.pages[index].request.Start > name }) - 1
	if index < 0 || d.pages[index].reply.More && name >= d.pages[index].reply.Next {
		return nil
	}
	return d.pages[index]
}
