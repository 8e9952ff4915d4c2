package admission

import (
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// SizeClass groups files by size. Each class has its own workers and backlog, so large exports delay
// neither the exports nor the saves of small files.
type SizeClass uint8

// The size classes. ClassLarge is the first of four, so that a save waits for no file of over 16 times its size below 4
// TiB.
const (
	ClassSmall SizeClass = iota
	ClassMedium
	ClassLarge
	ClassCount = ClassLarge + 4
)

const (
	// drainTime is how long the export of a full backlog takes, at the recent rate.
	drainTime = 5 * time.Second
	// maxQueueTime is how long an export may have waited for a worker before saves wait too.
	maxQueueTime = 10 * time.Second
	// An export costs its size in bytes, within these bounds. The lower one stands for its requests.
	// The upper one keeps a single huge file from blocking others, which share the transfer with it.
	minCost = 64 << 10
	maxCost = 256 << 20
	// reservationTime covers the time from the admission of a save until its export is queued.
	reservationTime = time.Second
	// minThrottledCount is the backlog of paced saves that is accepted whatever the recent rate.
	minThrottledCount = 16
	pollInterval      = 20 * time.Millisecond
)

// minCapacities holds the backlog that each class accepts whatever its recent rate.
var minCapacities = [ClassCount]uint64{128 << 20, 256 << 20, 4 * maxCost, 4 * maxCost, 4 * maxCost, 4 * maxCost}

// maxFileSizes holds the largest file of each class but the last.
var maxFileSizes = [ClassCount - 1]uint64{content.MaxSmallFileBytes, 64 << 20, 1 << 30, 16 << 30, 256 << 30}

// Classify returns the class of a file of fileSize bytes.
func Classify(fileSize uint64) SizeClass {
	class, _ := slices.BinarySearch(maxFileSizes[:], fileSize)
	return SizeClass(class)
}

func getCost(fileSize uint64) uint64 { return min(max(fileSize, minCost), maxCost) }

// Backlog accounts for the exports that are queued or running. It is safe for concurrent use.
type Backlog struct {
	classes [ClassCount]classBacklog
	// throttled has the saves that a Throttle paces. Each costs minCost, because the store limits requests.
	throttled classBacklog
}

type classBacklog struct {
	minCapacity uint64
	// firstWaiter is a FIFO lock. Its holder is the next save to be admitted.
	firstWaiter chan struct{}

	mutex sync.Mutex
	cost  uint64
	hosts map[string]*waitingHost
	// queueTimes has the time.Time at which each export without a worker was queued, oldest first.
	queueTimes list.List
	// exportedCost sums the cost of finished exports. It decays with the time constant drainTime.
	exportedCost float64
	decayTime    time.Time
}

// NewBacklog returns an empty Backlog.
func NewBacklog() *Backlog {
	b := &Backlog{}
	for class, minCapacity := range minCapacities {
		b.classes[class].initialize(minCapacity)
	}
	b.throttled.initialize(minThrottledCount * minCost)
	return b
}

func (c *classBacklog) initialize(minCapacity uint64) {
	c.minCapacity, c.firstWaiter, c.hosts = minCapacity, make(chan struct{}, 1), map[string]*waitingHost{}
}

// Export is the share of one key in a Backlog. The zero value has none. Its owner serializes its uses.
type Export struct {
	class     *classBacklog
	cost      uint64
	queueTime *list.Element
}

// QueueExport adds export, unless it is in the backlog already, as one that waits for a worker.
func (b *Backlog) QueueExport(export *Export, fileSize uint64) {
	if export.class == nil {
		b.classes[Classify(fileSize)].addExport(export, getCost(fileSize), true)
	}
}

// StartExport accounts for export as one that has a worker.
func (b *Backlog) StartExport(export *Export, fileSize uint64) {
	export.Remove(false)
	b.classes[Classify(fileSize)].addExport(export, getCost(fileSize), false)
}

// AddThrottledExport accounts for export as a save that a Throttle paces.
// With isQueued its age counts until EndQueueTime.
func (b *Backlog) AddThrottledExport(export *Export, isQueued bool) {
	if export.queueTime == nil {
		export.Remove(false)
		b.throttled.addExport(export, minCost, isQueued)
	}
}

func (c *classBacklog) addExport(export *Export, cost uint64, isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*export = Export{class: c, cost: cost}
	if c.cost += export.cost; isQueued {
		export.queueTime = c.queueTimes.PushBack(time.Now())
	}
}

// EndQueueTime keeps e in its backlog, as an export that no longer waits.
func (e *Export) EndQueueTime() {
	if e.queueTime != nil {
		class, cost := e.class, e.cost
		e.Remove(false)
		class.addExport(e, cost, false)
	}
}

// Remove takes e out of its backlog. If isExported is set, it counts toward the recent rate.
func (e *Export) Remove(isExported bool) {
	c := e.class
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cost -= e.cost; e.queueTime != nil {
		c.queueTimes.Remove(e.queueTime)
	}
	if isExported {
		now := time.Now()
		c.exportedCost, c.decayTime = c.getExportedCost(now)+float64(e.cost), now
	}
	*e = Export{}
}

func (c *classBacklog) getExportedCost(now time.Time) float64 {
	return c.exportedCost * math.Exp(-float64(now.Sub(c.decayTime))/float64(drainTime))
}

func (c *classBacklog) getQueueTime() time.Duration {
	if oldest := c.queueTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// GetQueueTime returns how long the oldest export of class has been waiting for a worker.
func (b *Backlog) GetQueueTime(class SizeClass) time.Duration {
	c := &b.classes[class]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getQueueTime()
}

func (c *classBacklog) hasCapacity() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getQueueTime() > maxQueueTime {
		return false
	}
	return c.cost < c.minCapacity || float64(c.cost) < c.getExportedCost(time.Now())
}

// HasCapacity reports whether the save of a file of fileSize bytes may proceed without AwaitCapacity.
func (b *Backlog) HasCapacity(fileSize uint64) bool {
	c := &b.classes[Classify(fileSize)]
	return len(c.firstWaiter) == 0 && c.hasCapacity()
}

// AwaitCapacity admits the saves of each class and host in FIFO order. It fails with status.Unavailable if ctx ends.
func (b *Backlog) AwaitCapacity(ctx context.Context, host string, fileSize uint64) error {
	if !b.classes[Classify(fileSize)].awaitCapacity(ctx, host, getCost(fileSize)) {
		return status.Errorf(status.Unavailable, "the export backlog is too long for a file of %d bytes", fileSize)
	}
	return nil
}

// AwaitThrottledCapacity is AwaitCapacity for a save below the prefix that a Throttle paces.
func (b *Backlog) AwaitThrottledCapacity(ctx context.Context, host string) error {
	if !b.throttled.awaitCapacity(ctx, host, minCost) {
		return status.Errorf(status.Unavailable, "the bucket throttles exports, and their backlog is too long")
	}
	return nil
}

// awaitCapacity reports false if ctx ends.
func (c *classBacklog) awaitCapacity(ctx context.Context, hostName string, cost uint64) bool {
	host, isNew := c.addWaiter(hostName)
	defer c.removeWaiter(host)
	if isNew && c.useReserve(host, cost) {
		return true
	}
	defer acquireLock(ctx, host.firstWaiter)()
	defer acquireLock(ctx, c.firstWaiter)()
	for err := ctx.Err(); err == nil; err = clock.Sleep(ctx, pollInterval) {
		if c.hasCapacity() {
			// Without a reservation, all waiters would be admitted before the first export is queued.
			var reservation Export
			c.addExport(&reservation, cost, false)
			time.AfterFunc(reservationTime, func() { reservation.Remove(false) })
			return true
		}
	}
	return false
}
