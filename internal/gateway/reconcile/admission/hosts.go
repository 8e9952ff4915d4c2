package admission

import (
	"context"
	"maps"
	"time"
)

// A host that saves without pause keeps a backlog full. So that it does not delay the others, the hosts take turns,
// and one that has not waited recently may use a reserve beyond the capacity.

const (
	// maxReserveQueueTime replaces maxQueueTime for such a host.
	maxReserveQueueTime = 2 * maxQueueTime
	// hostMemoryTime is how long a wait counts as recent.
	hostMemoryTime = 30 * time.Second
)

// waitingHost is a host with a current or recent wait for a backlog.
type waitingHost struct {
	// firstWaiter is a FIFO lock. Only its holder competes with the saves of other hosts.
	firstWaiter chan struct{}
	waiterCount int
	// lastTime is the end of its last wait.
	lastTime time.Time
	// reserveCost is that of the save with which it has used the reserve at reserveTime.
	reserveCost uint64
	reserveTime time.Time
}

// addWaiter also reports whether name has no other current or recent wait. removeWaiter must follow.
func (c *classBacklog) addWaiter(name string) (host *waitingHost, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isExpired := func(_ string, host *waitingHost) bool {
		return host.waiterCount == 0 && time.Since(host.lastTime) > hostMemoryTime
	}
	host = c.hosts[name]
	if isNew = host == nil || isExpired(name, host); isNew {
		maps.DeleteFunc(c.hosts, isExpired)
		host = &waitingHost{firstWaiter: make(chan struct{}, 1)}
		c.hosts[name] = host
	}
	host.waiterCount++
	return host, isNew
}

// useReserve admits up to minCapacity within hostMemoryTime, however far other saves have exceeded the capacity.
func (c *classBacklog) useReserve(host *waitingHost, cost uint64) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var usedCost uint64
	for _, other := range c.hosts {
		if time.Since(other.reserveTime) < hostMemoryTime {
			usedCost += other.reserveCost
		}
	}
	if usedCost >= c.minCapacity || c.getQueueTime() > maxReserveQueueTime {
		return false
	}
	host.reserveCost, host.reserveTime = cost, time.Now()
	return true
}

func (c *classBacklog) removeWaiter(host *waitingHost) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host.waiterCount, host.lastTime = host.waiterCount-1, time.Now()
}

// acquireLock takes a FIFO lock, unless ctx ends first.
func acquireLock(ctx context.Context, lock chan struct{}) (release func()) {
	select {
	case lock <- struct{}{}:
		return func() { <-lock }
	case <-ctx.Done():
		return func() {}
	}
}
