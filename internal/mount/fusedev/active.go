package fusedev

import (
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	stalledRequestAge = 50 * time.Millisecond
	stallPollInterval = 5 * time.Millisecond
)

// activeRequests keeps a notification from waiting in the kernel behind a stalled request. That wait
// cannot be interrupted, so a mount that was killed during it would neither exit nor fail its callers
// before its watchdog aborts the connection.
type activeRequests struct {
	mutex      sync.Mutex
	startTimes map[*fuse.InHeader]time.Time
}

func (a *activeRequests) addRequest(header *fuse.InHeader, startTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.startTimes[header] = startTime
}

func (a *activeRequests) removeRequest(header *fuse.InHeader) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.startTimes, header)
}

func (a *activeRequests) hasStalled(isRelevant func(*fuse.InHeader) bool) bool {
	return a.hasOlder(time.Now().Add(-stalledRequestAge), isRelevant)
}

// hasOlder reports whether a relevant request began at or before limit.
func (a *activeRequests) hasOlder(limit time.Time, isRelevant func(*fuse.InHeader) bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for header, startTime := range a.startTimes {
		if isRelevant(header) && !startTime.After(limit) {
			return true
		}
	}
	return false
}

// AwaitPageReads returns once the kernel has the replies to the current cached READ requests of node that overlap [start, end).
func (d *Device) AwaitPageReads(node, start, end uint64) {
	const pollInterval = 100 * time.Microsecond
	callTime := time.Now()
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
