package disk

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// minReserveBytes holds the log between two checkpoints, and the checkpoint that frees it.
	minReserveBytes = 320 << 20
	maxReserveBytes = 1 << 30
	// minSpareBytes is the space beyond the reserve below which the largest chunk no longer fits.
	minSpareBytes   = 4 << 20
	metricsInterval = time.Second
)

var (
	freeBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_disk_free_bytes", Help: "Free space on the disk of the data directory.",
	})
	fullGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_disk_full", Help: "1 while the disk of the data directory refuses writes for lack of space.",
	})
)

// GetReserveBytes returns the space that a disk of totalBytes reserves for the Raft log and state.
func GetReserveBytes(totalBytes uint64) uint64 {
	return min(max(totalBytes/10, minReserveBytes), maxReserveBytes, totalBytes/5*3)
}

// CheckReserve returns syscall.ENOSPC if byteCount more bytes in directory would use the space that
// is reserved for the Raft log and state. A huge file therefore fails and stops nothing else.
func CheckReserve(fs vfs.FS, directory string, byteCount int) error {
	usage, err := fs.GetDiskUsage(directory)
	if reserve := GetReserveBytes(usage.TotalBytes); err == nil && usage.AvailBytes < reserve+uint64(byteCount) {
		return fmt.Errorf("%s free, %s reserved: %w", humanize.IBytes(usage.AvailBytes), humanize.IBytes(reserve),
			syscall.ENOSPC)
	}
	return nil
}

// CheckSpace returns an error that names the data directory while its disk refuses writes.
func (f *FS) CheckSpace() error {
	err := CheckReserve(f, f.directory, minSpareBytes)
	// A quota or a lack of inodes does not show in the free bytes.
	if count := waitingWriteCount.Load(); err == nil && count > 0 {
		err = fmt.Errorf("%d writes wait for space", count)
	}
	if err != nil {
		return fmt.Errorf("the disk of %s is full: %w", f.directory, err)
	}
	return nil
}

// PublishMetrics keeps the disk metrics current until ctx ends.
func (f *FS) PublishMetrics(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = clock.Sleep(ctx, metricsInterval) {
		if usage, err := f.GetDiskUsage(f.directory); err == nil {
			freeBytesGauge.Set(float64(usage.AvailBytes))
		}
		if f.CheckSpace() != nil {
			fullGauge.Set(1)
		} else {
			fullGauge.Set(0)
		}
	}
}
