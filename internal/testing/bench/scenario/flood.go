package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
)

// FloodReport holds the figures of the claims workload on the other hosts, and those of the flooding host.
type FloodReport struct {
	*OverloadReport
	CreateRate    float64       `json:"flood_creates_per_second"`
	CreateLatency bench.Latency `json:"flood_latency"`
}

// RunFlood is RunOverload on all mounts but the first, which creates files from threadCount
// threads as fast as it can, in directoryCount directories.
func RunFlood(
	ctx context.Context, config claims.Config, threadCount, directoryCount, coreCount int,
) (*FloodReport, error) {
	if threadCount < 1 || directoryCount < 1 {
		return nil, fmt.Errorf("--threads is %d and --directories is %d, expected at least 1 each", threadCount,
			directoryCount)
	}
	return runSession(ctx, config.Cluster, "flood", func(s *session) (*FloodReport, error) {
		grid := fileGrid{session: s, directoryCount: directoryCount}
		for index := range directoryCount {
			if err := os.MkdirAll(s.getPath(0, grid.getDirectory(index)), 0o755); err != nil {
				return nil, err
			}
		}
		others := *s.info
		others.Mounts, config.Cluster = others.Mounts[1:], &others
		var latencies bench.Histogram
		var createdCount atomic.Int64
		config.DuringLoad = func(ctx context.Context) error {
			err := bench.RunParallel(ctx, "creating files", threadCount, math.MaxInt32, func(_, index int) error {
				defer func(start time.Time) { latencies.Record(time.Since(start)) }(time.Now())
				createdCount.Add(1)
				return bench.CreateFile(s.getPath(0, grid.getKey(index)), s.generateDocument(index, smallFileSize))
			})
			if errors.Is(err, context.DeadlineExceeded) {
				return nil
			}
			return err
		}
		othersReport, err := RunOverload(ctx, config, coreCount)
		if err != nil {
			return nil, err
		}
		report := &FloodReport{
			othersReport, bench.ComputeRatio(createdCount.Load(), config.Duration.Seconds()), latencies.Summarize(),
		}
		return report, bench.RunParallel(ctx, "checking both sides", bulkWorkerCount, int(createdCount.Load()),
			func(_, index int) error {
				return s.waitForConvergence(func() error { return s.checkBothSides(grid.getKey(index), index) })
			})
	})
}
