package content

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/disk"
)

const (
	// minDiskEntryBytes is the least that an entry counts for, which bounds the memory of the index.
	minDiskEntryBytes = 32 << 10
	// minDiskWriteBytes is the least that a write counts for, which bounds the number of writes per second.
	minDiskWriteBytes = 8 << 10
	// diskWriteBytesPerSecond leaves most of the disk's bandwidth to the Raft log.
	diskWriteBytesPerSecond = 16 << 20
	diskQueueBytes          = 16 << 20
	// A read that exceeds diskReadConcurrency or diskReadTimeout is a miss.
	diskReadConcurrency = 32
	diskReadTimeout     = 250 * time.Millisecond
	// The cache leaves a fifth of the disk free, up to maxDiskReserveBytes, and at least twice the reserve
	// of disk.CheckReserve, so that it shrinks before a save is refused.
	maxDiskReserveBytes = 8 << 30
	diskResizeInterval  = time.Second
)

var (
	diskCacheHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_content_disk_cache_hits_total", Help: "Reads of object extents that the disk cache answered.",
	})
	diskCacheErrors = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_content_disk_cache_errors_total",
		Help: "I/O errors, checksum mismatches and read timeouts of the disk cache.",
	})
	diskCacheDroppedWrites = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_content_disk_cache_dropped_writes_total",
		Help: "Extents that the disk cache skipped because its write queue was full.",
	})
	diskCacheBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_content_disk_cache_bytes", Help: "Size of the disk cache, as counted against --disk-cache-size.",
	})
)

// DiskCache holds the ranges that the memory cache evicted. Its index is in memory, and every
// failure is a miss. It is safe for concurrent use. See journal/decisions/disk-cache.md.
type DiskCache struct {
	fs       vfs.FS
	maxBytes uint64
	index    *slotIndex
	// store belongs to the goroutine of Run.
	store slotStore

	queue       chan diskWrite
	queueBudget *semaphore.Weighted
	readBudget  *semaphore.Weighted
	readTimeout time.Duration
	errorLog    rate.Sometimes
}

type diskWrite struct {
	key  objectRange
	data []byte
	// isReused is true if the range was read more than once from memory.
	isReused bool
}

// NewDiskCache returns an empty cache of up to maxBytes in directory. fs reports the free space.
func NewDiskCache(fs vfs.FS, directory string, maxBytes int64) *DiskCache {
	return &DiskCache{
		fs:          fs,
		maxBytes:    uint64(max(maxBytes, 0)),
		index:       newSlotIndex(),
		store:       slotStore{directory: directory, files: map[int64]*slotFile{}},
		queue:       make(chan diskWrite, diskQueueBytes/minDiskWriteBytes),
		queueBudget: semaphore.NewWeighted(diskQueueBytes),
		readBudget:  semaphore.NewWeighted(diskReadConcurrency),
		readTimeout: diskReadTimeout,
		errorLog:    rate.Sometimes{Interval: time.Minute},
	}
}

func computeDiskWeight(length int) int { return max(computeWriteWeight(length), minDiskEntryBytes) }

func computeWriteWeight(length int) int {
	return max((length+minSlotBytes-1)/minSlotBytes*minSlotBytes, minDiskWriteBytes)
}

// Run writes queued ranges and adapts the capacity to the free space. When ctx ends it releases all space.
func (c *DiskCache) Run(ctx context.Context) {
	defer c.store.closeFiles()
	limiter := rate.NewLimiter(diskWriteBytesPerSecond, chunkref.MaxSize)
	ticker := time.NewTicker(diskResizeInterval)
	defer ticker.Stop()
	c.updateCapacity()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.updateCapacity()
		case write := <-c.queue:
			weight := computeWriteWeight(len(write.data))
			if limiter.WaitN(ctx, weight) == nil {
				c.writeRange(write)
			}
			c.queueBudget.Release(int64(weight))
		}
	}
}

// isBusy reports whether writes wait for the rate limit.
func (c *DiskCache) isBusy() bool {
	const maxIdleQueueLength = 32
	return len(c.queue) > maxIdleQueueLength
}

// enqueueWrite never blocks: queueBudget admits no more writes than queue holds.
func (c *DiskCache) enqueueWrite(write diskWrite) {
	switch {
	case c.maxBytes == 0 || c.index.hasKey(write.key):
	case c.queueBudget.TryAcquire(int64(computeWriteWeight(len(write.data)))):
		c.queue <- write
	default:
		diskCacheDroppedWrites.Inc()
	}
}

func (c *DiskCache) writeRange(write diskWrite) {
	if _, capacityBytes := c.index.getUsage(); uint64(computeDiskWeight(len(write.data))) > capacityBytes ||
		c.index.hasKey(write.key) {
		return
	}
	written, err := c.store.writeSlot(write.data)
	if err != nil {
		c.recordError(err)
		return
	}
	c.index.addEntry(write.key, written, write.isReused)
	c.freeEvictedSlots()
}

// readRange returns nil for a miss.
func (c *DiskCache) readRange(key objectRange) []byte {
	stored, isPresent := c.index.promoteSlot(key)
	if !isPresent || !c.readBudget.TryAcquire(1) {
		return nil
	}
	result := make(chan []byte, 1)
	go func() { // A read of a regular file cannot be interrupted.
		defer c.readBudget.Release(1)
		data, err := stored.readData()
		// An eviction during the read is no error.
		if err != nil && c.index.removeSlot(key, stored) {
			c.recordError(err)
		}
		result <- data
	}()
	select {
	case data := <-result:
		return data
	case <-time.After(c.readTimeout):
		c.recordError(context.DeadlineExceeded)
		return nil
	}
}

func (c *DiskCache) updateCapacity() {
	usage, err := c.fs.GetDiskUsage(c.store.directory)
	if err != nil {
		c.recordError(err)
		return
	}
	reserveBytes := max(min(usage.TotalBytes/5, maxDiskReserveBytes), 2*disk.GetReserveBytes(usage.TotalBytes))
	totalBytes, _ := c.index.getUsage()
	usableBytes := max(totalBytes+usage.AvailBytes, reserveBytes) - reserveBytes
	c.index.setCapacity(min(c.maxBytes, usableBytes))
	c.freeEvictedSlots()
}

func (c *DiskCache) freeEvictedSlots() {
	for _, evicted := range c.index.drainRemovedSlots() {
		if err := c.store.freeSlot(evicted); err != nil {
			c.recordError(err)
		}
	}
	totalBytes, _ := c.index.getUsage()
	diskCacheBytes.Set(float64(totalBytes))
}

func (c *DiskCache) recordError(err error) {
	diskCacheErrors.Inc()
	c.errorLog.Do(func() { slog.Warn("disk cache operation failed", "directory", c.store.directory, "error", err) })
}
