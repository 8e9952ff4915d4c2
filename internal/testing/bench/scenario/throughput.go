package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	filesPerDirectory = 100
	smallFileSize     = 1024
	// bulkTimeout bounds work whose duration grows with the file count.
	bulkTimeout = time.Hour
)

// ThroughputReport holds the figures of RunImportBacklog or RunExport.
type ThroughputReport struct {
	Files          int              `json:"files"`
	Seconds        float64          `json:"seconds"`
	Rate           float64          `json:"per_second"`
	BucketRequests map[string]int64 `json:"gateway_bucket_requests"`
	bench.Usage
}

func (s *session) measureThroughput(fileCount int, work func() error) (*ThroughputReport, error) {
	countRequests, meter, start := bench.StartRequestMeter(s.ctx, s.info), bench.StartUsageMeter(s.info), time.Now()
	err := work()
	seconds := getSecondsSince(start)
	return &ThroughputReport{
		fileCount, seconds, bench.ComputeRatio(fileCount, seconds), countRequests(), meter.ReadUsage(),
	}, err
}

// fileGrid spreads consecutive files over all of its directories, filesPerDirectory in each.
type fileGrid struct {
	*session
	directoryCount, fileCount int
}

func (s *session) createFileGrid(fileCount int) (fileGrid, error) {
	if fileCount < 1 || fileCount%filesPerDirectory != 0 {
		return fileGrid{}, fmt.Errorf("the file count is %d, expected a positive multiple of %d", fileCount,
			filesPerDirectory)
	}
	grid := fileGrid{s, fileCount / filesPerDirectory, fileCount}
	return grid, bench.RunParallel(s.ctx, "creating directories", len(s.info.Mounts), grid.directoryCount,
		func(worker, index int) error {
			path := s.getPath(worker, grid.getDirectory(index))
			if err := os.MkdirAll(path, 0o755); err != nil {
				return err
			}
			_, err := bench.ListDirectory(path)
			return err
		})
}

func (g fileGrid) getDirectory(index int) string {
	return fmt.Sprintf("%s/%d", g.directory, index%g.directoryCount)
}

func (g fileGrid) getKey(index int) string {
	return fmt.Sprintf("%s/%d.pdf", g.getDirectory(index), index)
}

// waitForFullDirectories polls each directory with list until it has all of its files.
func (g fileGrid) waitForFullDirectories(list func(worker int, directory string) ([]string, error)) error {
	deadline := time.Now().Add(bulkTimeout)
	return bench.RunParallel(g.ctx, "waiting for the other side", 32, g.directoryCount, func(worker, index int) error {
		return bench.WaitUntil(g.ctx, deadline, func() error {
			names, err := list(worker, g.getDirectory(index))
			if err == nil && len(names) < filesPerDirectory {
				return fmt.Errorf("%s has %d files, expected %d", g.getDirectory(index), len(names), filesPerDirectory)
			}
			return err
		})
	})
}

func (g fileGrid) checkFiles() error {
	return bench.RunParallel(g.ctx, "checking both sides", bulkWorkerCount, g.fileCount, func(_, index int) error {
		return g.checkBothSides(g.getKey(index), index)
	})
}

// RunImportBacklog stalls the feed, PUTs fileCount new keys, and measures the time from the release
// of the feed until the mounts list them all and the queue is empty.
func RunImportBacklog(ctx context.Context, info *devcluster.Info, fileCount int) (*ThroughputReport, error) {
	return runSession(ctx, info, "import", func(s *session) (*ThroughputReport, error) {
		grid, err := s.createFileGrid(fileCount)
		if err == nil {
			err = setStoreFaults(ctx, info, func(faults *control.Faults) {
				// Failed listings keep the repair scan from importing the keys ahead of the measurement.
				faults.Rules = []control.Rule{
					{Action: control.Throttle, Operations: []string{"ListObjectsV2", "ListObjectVersions"}},
				}
				faults.Feed.Stalled = true
			})
		}
		if err != nil {
			return nil, err
		}
		uploadErr := bench.RunParallel(ctx, "building the backlog", uploadWorkerCount, fileCount, func(_, index int) error {
			return s.putDocument(grid.getKey(index), index, smallFileSize)
		})
		report, err := s.measureThroughput(fileCount, func() error {
			if err := errors.Join(uploadErr, clearStoreFaults(ctx, info)); err != nil {
				return err
			}
			return errors.Join(s.waitForEmptyQueue(),
				grid.waitForFullDirectories(func(worker int, directory string) ([]string, error) {
					return bench.ListDirectory(s.getPath(worker, directory))
				}))
		})
		if err != nil {
			return nil, err
		}
		return report, grid.checkFiles()
	})
}

func (s *session) waitForEmptyQueue() error {
	// The gateways keep writing canary objects, whose events may be delayed by the store's profile.
	maxCanaryCount := int64(10 * len(s.info.Gateways))
	return bench.WaitUntil(s.ctx, time.Now().Add(bulkTimeout), func() error {
		statistics, err := s.info.StoreAdmin().GetStatistics(s.ctx)
		if statistics.QueuedEvents > maxCanaryCount {
			return fmt.Errorf("the queue has %d events", statistics.QueuedEvents)
		}
		return err
	})
}

// RunExport measures the time from the first of fileCount saves until the bucket lists them all.
func RunExport(ctx context.Context, info *devcluster.Info, fileCount int) (*ThroughputReport, error) {
	return runSession(ctx, info, "export", func(s *session) (*ThroughputReport, error) {
		grid, err := s.createFileGrid(fileCount)
		if err != nil {
			return nil, err
		}
		report, err := s.measureThroughput(fileCount, func() error {
			err := bench.RunParallel(ctx, "saving", bulkWorkerCount, fileCount, func(_, index int) error {
				return bench.CreateFile(s.getPath(index%grid.directoryCount, grid.getKey(index)),
					s.generateDocument(index, smallFileSize))
			})
			if err != nil {
				return err
			}
			return grid.waitForFullDirectories(func(_ int, directory string) ([]string, error) {
				return s.objects.ListKeys(ctx, directory+"/")
			})
		})
		if err != nil {
			return nil, err
		}
		return report, grid.checkFiles()
	})
}
