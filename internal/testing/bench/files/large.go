package files

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// BlockSize is the unit in which a LargeFile is written, read and checked.
const BlockSize = 1 << 20

// LargeFile is a sequence of self-checking, incompressible blocks.
type LargeFile struct {
	Writer     uint64
	BlockCount int
}

// NewLargeFile returns a file with new content, of size rounded up to whole blocks.
func NewLargeFile(size uint64) LargeFile {
	return LargeFile{Writer: rand.Uint64(), BlockCount: int(max(size+BlockSize-1, BlockSize) / BlockSize)}
}

// GetHeader returns the header of the block at index.
func (l LargeFile) GetHeader(index int) simdata.Header {
	return simdata.Header{Writer: l.Writer, Sequence: uint64(index)}
}

// WriteFile creates path, writes it sequentially and calls fsync.
func (l LargeFile) WriteFile(ctx context.Context, path string) error {
	block := make([]byte, BlockSize)
	return bench.WithFile(path, bench.CreateFlags, func(file bench.File) error {
		err := bench.RunParallel(ctx, "writing (MiB)", 1, l.BlockCount, func(_, index int) error {
			simdata.FillDocument(block, l.GetHeader(index))
			return file.WriteAt(block, int64(index)*BlockSize)
		})
		if err != nil {
			return err
		}
		return file.Sync()
	})
}

// CheckFile reads path sequentially and checks each block.
func (l LargeFile) CheckFile(ctx context.Context, path string) error {
	block := make([]byte, BlockSize)
	return bench.WithFile(path, os.O_RDONLY, func(file bench.File) error {
		return bench.RunParallel(ctx, "reading (MiB)", 1, l.BlockCount, func(_, index int) error {
			count, err := file.ReadAt(block, int64(index)*BlockSize)
			if err != nil {
				return err
			}
			return bench.CheckDocument(path, block[:count], l.GetHeader(index))
		})
	})
}

// LargeReport holds the figures of RunLarge.
type LargeReport struct {
	SizeMiB    int     `json:"size_mib"`
	Write      float64 `json:"write_fsync_mib_per_second"`
	ColdRead   float64 `json:"cold_read_mib_per_second"`
	CachedRead float64 `json:"cached_read_mib_per_second"`
}

// RunLarge writes one file on the first mount, and reads it twice on the last, in one stream.
func RunLarge(ctx context.Context, mounts []string, size uint64) (*LargeReport, error) {
	roots, err := createWorkDirectory(ctx, mounts, "large-file")
	if err != nil {
		return nil, err
	}
	file := NewLargeFile(size)
	report := &LargeReport{SizeMiB: file.BlockCount}
	for _, phase := range []struct {
		rate     *float64
		root     string
		transfer func(context.Context, string) error
	}{
		{&report.Write, roots[0], file.WriteFile},
		{&report.ColdRead, roots[len(roots)-1], file.CheckFile},
		{&report.CachedRead, roots[len(roots)-1], file.CheckFile},
	} {
		start := time.Now()
		if err := phase.transfer(ctx, filepath.Join(phase.root, "data")); err != nil {
			return nil, err
		}
		*phase.rate = bench.ComputeRatio(file.BlockCount, time.Since(start).Seconds())
	}
	return report, os.RemoveAll(roots[0])
}
