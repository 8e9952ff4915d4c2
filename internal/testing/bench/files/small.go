// Package files owns the benchmarks that need only mount paths, and therefore also run on other
// file systems. All paths must show the same directory. Each benchmark stops at the first wrong answer.
package files

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// Throughput is the result of one closed-loop phase.
type Throughput struct {
	Rate float64 `json:"per_second"`
	bench.Latency
}

func measureThroughput(
	ctx context.Context, description string, workerCount, count int, task func(worker, index int) error,
) (Throughput, error) {
	var latencies bench.Histogram
	start := time.Now()
	err := bench.RunParallel(ctx, description, workerCount, count, func(worker, index int) error {
		taskStart := time.Now()
		defer func() { latencies.Record(time.Since(taskStart)) }()
		return task(worker, index)
	})
	if err != nil {
		return Throughput{}, fmt.Errorf("%s: %w", description, err)
	}
	return Throughput{bench.ComputeRatio(count, time.Since(start).Seconds()), latencies.Summarize()}, nil
}

// createWorkDirectory returns the path of one new directory on each mount.
func createWorkDirectory(ctx context.Context, mounts []string, benchmark string) ([]string, error) {
	if len(mounts) == 0 {
		return nil, errors.New("the benchmark needs at least one mount")
	}
	name := fmt.Sprintf("%s-%08x", benchmark, rand.Uint32())
	if err := os.Mkdir(filepath.Join(mounts[0], name), 0o755); err != nil {
		return nil, err
	}
	var paths []string
	for _, mount := range mounts {
		path := filepath.Join(mount, name)
		if err := waitUntilVisible(ctx, func() error { _, err := os.Stat(path); return err }); err != nil {
			return nil, fmt.Errorf("%s and %s do not show the same directory: %w", mounts[0], mount, err)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// waitUntilVisible allows for file systems whose mounts see each other's changes after a delay.
func waitUntilVisible(ctx context.Context, check func() error) error {
	return bench.WaitUntil(ctx, time.Now().Add(10*time.Second), check)
}

// SmallConfig describes a run of RunSmall.
type SmallConfig struct {
	Mounts      []string `json:"-"`
	WorkerCount int      `json:"workers"`
	FileCount   int      `json:"files"`
	FileSize    int      `json:"file_size"`
}

// SmallReport holds the figures of RunSmall.
type SmallReport struct {
	SmallConfig
	MountCount int        `json:"mounts"`
	Create     Throughput `json:"create_fsync"`
	FirstRead  Throughput `json:"open_read_first"`
	SecondRead Throughput `json:"open_read_again"`
	Edit       Throughput `json:"lock_edit_fsync"`
	Rename     Throughput `json:"rename"`
	Unlink     Throughput `json:"unlink"`
}

type smallRun struct {
	SmallConfig
	roots   []string
	buffers [][]byte // By worker.
	writer  uint64
}

// RunSmall times operations on small files, in one directory per worker. Each file is created on
// one mount, read, edited and renamed on the next, and checked and unlinked on the one after that.
func RunSmall(ctx context.Context, config SmallConfig) (*SmallReport, error) {
	if config.WorkerCount < 1 || config.FileCount < 1 || config.FileSize < simdata.HeaderSize {
		return nil, fmt.Errorf("%d workers and %d files must be positive, and the file size %d at least %d",
			config.WorkerCount, config.FileCount, config.FileSize, simdata.HeaderSize)
	}
	roots, err := createWorkDirectory(ctx, config.Mounts, "small-files")
	if err != nil {
		return nil, err
	}
	run := &smallRun{SmallConfig: config, roots: roots, writer: rand.Uint64()}
	for worker := range config.WorkerCount {
		run.buffers = append(run.buffers, make([]byte, config.FileSize))
		if err := os.Mkdir(fmt.Sprintf("%s/%d", roots[0], worker), 0o755); err != nil {
			return nil, err
		}
	}
	report := &SmallReport{SmallConfig: config, MountCount: len(roots)}
	readOriginal := func(worker, index int) error {
		return run.readFile(worker, run.getPath(index, 1, "a"), run.getHeader(index, 0))
	}
	for _, phase := range []struct {
		description string
		result      *Throughput
		task        func(worker, index int) error
	}{
		{"create + fsync", &report.Create, run.createFile},
		{"open + read", &report.FirstRead, readOriginal},
		{"open + read again", &report.SecondRead, readOriginal},
		{"lock + edit + fsync", &report.Edit, run.editFile},
		{"rename", &report.Rename, func(_, index int) error {
			return bench.RenameFile(run.getPath(index, 1, "a"), run.getPath(index, 1, "b"))
		}},
		{"check", &Throughput{}, func(worker, index int) error {
			return waitUntilVisible(ctx, func() error {
				return run.readFile(worker, run.getPath(index, 2, "b"), run.getHeader(index, 1))
			})
		}},
		{"unlink", &report.Unlink, func(_, index int) error { return os.Remove(run.getPath(index, 2, "b")) }},
	} {
		if *phase.result, err = measureThroughput(ctx, phase.description, config.WorkerCount, config.FileCount,
			phase.task); err != nil {
			return nil, err
		}
	}
	return report, waitUntilVisible(ctx, func() error { return os.RemoveAll(roots[0]) })
}

func (r *smallRun) getPath(index, mountOffset int, extension string) string {
	return fmt.Sprintf("%s/%d/%d.%s", r.roots[(index+mountOffset)%len(r.roots)], index%r.WorkerCount, index, extension)
}

func (r *smallRun) getHeader(index int, editCount uint64) simdata.Header {
	return simdata.Header{Writer: r.writer + uint64(index), Sequence: editCount}
}

func (r *smallRun) createFile(worker, index int) error {
	content := r.buffers[worker][:r.FileSize]
	simdata.FillDocument(content, r.getHeader(index, 0))
	return bench.CreateFile(r.getPath(index, 0, "a"), content)
}

func (r *smallRun) readFile(worker int, path string, expected simdata.Header) (err error) {
	if r.buffers[worker], err = bench.ReadFile(path, r.buffers[worker]); err != nil {
		return err
	}
	return bench.CheckDocument(path, r.buffers[worker], expected)
}

func (r *smallRun) editFile(worker, index int) error {
	path := r.getPath(index, 1, "a")
	return bench.WithFile(path, os.O_RDWR, func(file bench.File) error {
		if err := file.Lock(); err != nil {
			return err
		}
		content, err := file.ReadAll(r.buffers[worker])
		if err == nil {
			err = bench.CheckDocument(path, content, r.getHeader(index, 0))
		}
		if err != nil {
			return err
		}
		return file.Save(bench.EditDocument(content, r.getHeader(index, 1)), 0)
	})
}
