package fusedev

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	stalledRequestAge = 50 * time.Millisecond
	stallPollInterval = 5 * time.Millisecond
)

// activeRequests keeps a notification from waiting in the kernel behind a stalled request. That wait
// cannot be interrupted, so a mount that was killed during it would neither exit nor fail its callers
// before `umount -f`.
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
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for header, startTime := range a.startTimes {
		if isRelevant(header) && time.Since(startTime) > stalledRequestAge {
			return true
		}
	}
	return false
}
