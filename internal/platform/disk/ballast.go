package disk

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A start writes a manifest and a log batch. The ballast file holds the space for them while the disk is full.
const (
	ballastName     = "ballast"
	ballastBytes    = 4 << 20
	ballastInterval = 10 * time.Second
	// spareStartBytes is what a start on a full disk leaves free, for its elections.
	spareStartBytes = 256 << 10
)

// releaseBallast removes the ballast file if the disk has less free space than that.
func (f *FS) releaseBallast() {
	if usage, err := f.GetDiskUsage(f.directory); err == nil && usage.AvailBytes < ballastBytes &&
		os.Remove(filepath.Join(f.directory, ballastName)) == nil {
		slog.Warn("the disk is full, so the start uses the space of the ballast file", "directory", f.directory)
	}
}

// ReclaimBallast takes back what the start has not used. It must precede the node's first answer, so that neither the
// log nor a crash leaves a node that has served without a ballast file.
func (f *FS) ReclaimBallast() {
	if usage, err := f.GetDiskUsage(f.directory); err == nil && usage.AvailBytes > spareStartBytes {
		// MaintainBallast reports a lasting error.
		_ = f.allocateBallast(min(int64(usage.AvailBytes-spareStartBytes), ballastBytes))
	}
}

// MaintainBallast allocates the whole ballast file once the disk has space for it. It returns then, or when ctx ends.
func (f *FS) MaintainBallast(ctx context.Context) {
	for CheckReserve(f, f.directory, ballastBytes) != nil {
		if clock.Sleep(ctx, ballastInterval) != nil {
			return
		}
	}
	if err := f.allocateBallast(ballastBytes); err != nil {
		slog.Warn("without a ballast file, this node cannot start on a full disk", "error", err)
	}
}

func (f *FS) allocateBallast(byteCount int64) error {
	file, err := os.OpenFile(filepath.Join(f.directory, ballastName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fallocate(int(file.Fd()), 0, 0, byteCount)
}
