package remote

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	parentSlotCount = 4093
	// scanTimeout is the time without a lookup after which a listing no longer predicts more of them.
	scanTimeout = 250 * time.Millisecond
	// minPageHitCount is the number of lookups that a page of a scan must answer to pay for itself.
	minPageHitCount   = 2
	minPageLength     = 16
	maxScanBackoff    = 1024
	minPageSweepCount = 16
)

// pageTable holds the page of each directory, and predicts which pages are worth a request.
// A wrong prediction costs only time. The zero value is empty.
type pageTable struct {
	// parents is a direct-mapped set of the directories in which the last lookup found a directory.
	parents [parentSlotCount]atomic.Uint64

	mutex       sync.Mutex
	directories map[model.InodeID]*pagedDirectory
	sweepCount  int
}

type pagedDirectory struct {
	page *leasedPage
	// useTime is on clock.Now.
	useTime time.Duration
	// isScanned means that the host has listed the directory and not changed it since.
	isScanned bool
	// hitCount counts the lookups that page has answered.
	hitCount uint32
	// skipCount lookups of a scan go to the shard before the next page. It starts from backoff.
	skipCount, backoff int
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

func (t *pageTable) getPage(directory model.InodeID) *leasedPage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.directories[directory]; state != nil {
		return state.page
	}
	return nil
}

func (t *pageTable) setPage(directory model.InodeID, page *leasedPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.useDirectory(directory)
	state.page, state.hitCount = page, 0
}

// takePage removes the page of directory, which may be nil, and ends its scan.
func (t *pageTable) takePage(directory model.InodeID) *leasedPage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.directories[directory]
	if state == nil {
		return nil
	}
	delete(t.directories, directory)
	return state.page
}

func (t *pageTable) isScanned(directory model.InodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.directories[directory] != nil && t.useDirectory(directory).isScanned
}

// recordListing starts a scan. Its first lookup goes to the shard, since a program may need only one entry.
func (t *pageTable) recordListing(directory model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.useDirectory(directory); !state.isScanned {
		state.isScanned, state.skipCount, state.backoff = true, 1, 1
	}
}

// recordLookup returns the length of the page that should answer a lookup, or 0.
func (t *pageTable) recordLookup(directory model.InodeID, isHit bool) (limit uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.directories[directory] == nil {
		return 0
	}
	switch state := t.useDirectory(directory); {
	case isHit:
		state.hitCount, state.skipCount = state.hitCount+1, 0
	case !state.isScanned:
	case state.skipCount > 0:
		state.skipCount--
	case state.page == nil || state.page.request.Start == "":
		return firstPageLength
	case state.hitCount < minPageHitCount:
		state.backoff = min(4*state.backoff, maxScanBackoff)
		state.page, state.skipCount = nil, state.backoff
	default:
		state.backoff = 1
		return min(max(2*state.hitCount, minPageLength), protocol.MaxLeasedEntryCount)
	}
	return 0
}

// useDirectory requires t.mutex.
func (t *pageTable) useDirectory(directory model.InodeID) *pagedDirectory {
	now := clock.Now()
	if len(t.directories) >= t.sweepCount {
		if t.directories == nil {
			t.directories = map[model.InodeID]*pagedDirectory{}
		}
		maps.DeleteFunc(t.directories, func(_ model.InodeID, state *pagedDirectory) bool {
			return now-state.useTime > scanTimeout
		})
		t.sweepCount = minPageSweepCount + 2*len(t.directories)
	}
	state := t.directories[directory]
	if state == nil || now-state.useTime > scanTimeout {
		state = &pagedDirectory{}
		t.directories[directory] = state
	}
	state.useTime = now
	return state
}
