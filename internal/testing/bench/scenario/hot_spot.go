package scenario

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
)

// HotSpotReport holds the figures of the claims workload and of the hot spot beside it.
type HotSpotReport struct {
	*claims.Report
	Kind    string        `json:"hot_spot"`
	Rate    float64       `json:"hot_spot_per_second"`
	Latency bench.Latency `json:"hot_spot_latency"`
}

// RunHotSpot runs the claims workload with one hot spot. With kind "document" each host reads one
// file, and with "lock" edits one file under its lock, once per interval or as fast as it can.
// With "directory" every new key goes to the intake directory.
func RunHotSpot(
	ctx context.Context, config claims.Config, kind string, interval time.Duration,
) (*HotSpotReport, error) {
	return runSession(ctx, config.Cluster, "hot-spot", func(s *session) (*HotSpotReport, error) {
		key, err := s.createContestedDocument(s.directory)
		if err != nil {
			return nil, err
		}
		var latencies bench.Histogram
		var editCount atomic.Int64
		switch kind {
		case "document", "lock":
			config.DuringLoad = func(ctx context.Context) error {
				return s.repeatOnEachHost(ctx, interval, &latencies, func(mountIndex int, buffer []byte) error {
					return s.useHotDocument(s.getPath(mountIndex, key), kind == "lock", buffer, &editCount)
				})
			}
		case "directory":
			config.IntakeShare = 1
		default:
			return nil, fmt.Errorf("unknown hot spot %q, expected document, lock or directory", kind)
		}
		results, err := claims.Run(ctx, config)
		if err != nil {
			return nil, err
		}
		report := &HotSpotReport{Report: results.BuildReport(), Kind: kind, Latency: latencies.Summarize()}
		if kind == "directory" {
			report.Latency = report.Actions["put_new"]
		}
		report.Rate = bench.ComputeRatio(report.Latency.Count, results.Elapsed.Seconds())
		return report, s.waitForConvergence(func() error { return s.checkBothSides(key, int(editCount.Load())) })
	})
}

func (s *session) repeatOnEachHost(
	ctx context.Context, interval time.Duration, latencies *bench.Histogram,
	operation func(mountIndex int, buffer []byte) error,
) error {
	var group errgroup.Group
	for mountIndex := range s.info.Mounts {
		group.Go(func() error {
			buffer := make([]byte, documentSize)
			for delay := interval * time.Duration(mountIndex) / time.Duration(len(s.info.Mounts)); clock.Sleep(ctx,
				delay) == nil; {
				start := time.Now()
				if err := operation(mountIndex, buffer); err != nil || ctx.Err() != nil {
					return err
				}
				latencies.Record(time.Since(start))
				delay = interval - time.Since(start)
			}
			return nil
		})
	}
	return group.Wait()
}

// useHotDocument checks that the document's sequence equals editCount, and increments both if isEdit.
func (s *session) useHotDocument(path string, isEdit bool, buffer []byte, editCount *atomic.Int64) error {
	readDocument := func(file bench.File) error {
		count, err := file.ReadAt(buffer, 0)
		if err != nil {
			return err
		}
		return bench.CheckDocument(path, buffer[:count], s.getHeader(int(editCount.Load())))
	}
	if !isEdit {
		return bench.WithFile(path, os.O_RDONLY, readDocument)
	}
	return bench.WithFile(path, os.O_RDWR, func(file bench.File) error {
		if err := file.Lock(); err != nil {
			return err
		}
		if err := readDocument(file); err != nil {
			return err
		}
		return file.Save(bench.EditDocument(buffer, s.getHeader(int(editCount.Add(1)))), 0)
	})
}
