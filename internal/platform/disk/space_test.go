package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

func TestReserveOfASmallDiskHoldsTheLogBetweenTwoCheckpoints(t *testing.T) {
	const maxLogBytes = 176 << 20
	for _, totalBytes := range []uint64{384 << 20, 1 << 30, 2 << 30, 64 << 30} {
		fs := fixedUsageFS{usage: vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: maxLogBytes + 1<<20}}
		require.ErrorIs(t, CheckReserve(fs, "", 1<<20), syscall.ENOSPC, totalBytes)
		fs.usage.AvailBytes = totalBytes * 2 / 3
		require.NoError(t, CheckReserve(fs, "", 1<<20), totalBytes)
	}
}
