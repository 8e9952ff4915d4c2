package fusedev

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	stalledRequestAge = 50 * time.Millisecond
	stallPollInterval = 5 * time.Millisecond
)

// activeRequests keeps a notification from waiting in the kernel behind a stalled request. That wait
// cannot be interrupted, so a mount that was killed during it would neither exit nor fail its callers
// before its watchdog aborts the connection.
type activeRequests struct {
	mutex sync.Mutex
	// Invariant: each request is at its activeIndex.
	requests []*buffer
}

func (a *activeRequests) addRequest(added *buffer) {
	added.startTime = clock.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	added.activeIndex, a.requests = len(a.requests), append(a.requests, added)
}

func (a *activeRequests) removeRequest(removed *buffer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	lastIndex := len(a.requests) - 1
	moved := a.requests[lastIndex]
	moved.activeIndex, a.requests[removed.activeIndex] = removed.activeIndex, moved
	a.requests = slices.Delete(a.requests, lastIndex, lastIndex+1)
}

func (a *activeRequests) hasStalled(isRelevant func(*fuse.InHeader) bool) bool {
	return a.hasOlder(clock.Now()-stalledRequestAge, isRelevant)
}

// hasOlder reports whether a relevant request began at or before limit, which is on clock.Now.
func (a *activeRequests) hasOlder(limit time.Duration, isRelevant func(*fuse.InHeader) bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.requests, func(request *buffer) bool {
		return request.startTime <= limit && isRelevant(viewRequest[fuse.InHeader](request))
	})
}

// AwaitPageReads returns once the kernel has the replies to the current cached READ requests of node that overlap
// [start, end).
func (d *Device) AwaitPageReads(node, start, end uint64) {
	const pollInterval = 100 * time.Microsecond
	callTime := clock.Now()
	for d.active.hasOlder(callTime, func(header *fuse.InHeader) bool {
		if header.NodeId != node || header.Opcode != opcodeRead || !locksPages(header) {
			return false
		}
		read := (*fuse.ReadIn)(unsafe.Pointer(header))
		return read.Offset < end && start < read.Offset+uint64(read.Size)
	}) {
		time.Sleep(pollInterval)
	}
}
