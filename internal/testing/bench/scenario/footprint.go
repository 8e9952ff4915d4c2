package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// IdleReport holds the figures of RunIdle.
type IdleReport struct {
	Gateways int `json:"gateways"`
	Mounts   int `json:"mounts"`
	// Cores is what all gateways and mounts use together.
	Cores float64 `json:"cores"`
	bench.Usage
	BucketRequests map[string]int64 `json:"gateway_bucket_requests"`
	// MonthlyPrice is that of the requests of one gateway.
	MonthlyPrice map[string]float64 `json:"bucket_dollars_per_gateway_month"`
}

// RunIdle saves one file on each mount, and then measures the cluster for duration without load.
func RunIdle(ctx context.Context, info *devcluster.Info, duration time.Duration) (*IdleReport, error) {
	return runSession(ctx, info, "idle", func(s *session) (*IdleReport, error) {
		if err := os.Mkdir(s.getPath(0, s.directory), 0o755); err != nil {
			return nil, err
		}
		err := bench.RunParallel(ctx, "saving on each mount", bulkWorkerCount, len(info.Mounts), func(_, index int) error {
			key := fmt.Sprintf("%s/%d.pdf", s.directory, index)
			return errors.Join(s.saveDocument(index, key, index), s.waitForConvergence(func() error {
				return s.checkBothSides(key, index)
			}))
		})
		if err = errors.Join(err, clock.Sleep(ctx, duration/3)); err != nil {
			return nil, err
		}
		meter, countRequests := bench.StartUsageMeter(info), bench.StartRequestMeter(ctx, info)
		err = clock.Sleep(ctx, duration)
		usage, requests := meter.ReadUsage(), countRequests()
		price := bench.PriceRequests(requests, duration*time.Duration(len(info.Gateways)), bench.Month)
		cores := bench.ComputeRatio(usage.CPUSeconds["gateway"]+usage.CPUSeconds["mount"], duration.Seconds())
		return &IdleReport{len(info.Gateways), len(info.Mounts), cores, usage, requests, price}, err
	})
}

// MemoryReport holds the figures of RunMemory. The throughput is that of the import.
type MemoryReport struct {
	FirstReadMs float64 `json:"first_read_ms"`
	*ThroughputReport
	// RestartSeconds is the time from the start of a killed gateway until it reports that it is ready.
	RestartSeconds float64 `json:"gateway_restart_seconds"`
}

// RunMemory imports the whole base layer of cluster, and then kills and restarts one gateway.
func RunMemory(ctx context.Context, cluster *devcluster.Cluster) (*MemoryReport, error) {
	layer := cluster.Info.BaseLayer
	if layer.Count == 0 {
		return nil, errors.New("the bucket has no base layer; set --seed-objects")
	}
	return runSession(ctx, &cluster.Info, "memory", func(s *session) (report *MemoryReport, err error) {
		checkRandomDocument := func(mountIndex, _ int) error {
			index := rand.N(layer.Count)
			path := s.getPath(mountIndex, layer.GetKey(index))
			content, err := os.ReadFile(path)
			return errors.Join(err, bench.CheckDocument(path, content, simdata.Header{Sequence: uint64(index)}))
		}
		start := time.Now()
		if err := checkRandomDocument(0, 0); err != nil {
			return nil, err
		}
		report = &MemoryReport{FirstReadMs: getMillisecondsSince(start)}
		command := exec.CommandContext(ctx, cluster.Config.Binary, "import", "--cluster", cluster.InfoPath(), "claims")
		command.Stderr = os.Stderr
		if report.ThroughputReport, err = s.measureThroughput(layer.Count, command.Run); err != nil {
			return nil, fmt.Errorf("%s: %w", command, err)
		}
		gateway := cluster.Gateways[0]
		gateway.Kill()
		start = time.Now()
		if err := errors.Join(gateway.Restart(ctx), s.waitForConvergence(func() error {
			return gateway.CheckReady(ctx)
		})); err != nil {
			return nil, err
		}
		report.RestartSeconds = getSecondsSince(start)
		return report, bench.RunParallel(ctx, "checking documents", bulkWorkerCount, min(layer.Count, 10_000),
			checkRandomDocument)
	})
}
