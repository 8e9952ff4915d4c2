package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// OverloadReport holds the figures of RunOverload. The goodput is in the report's timeline.
type OverloadReport struct {
	*claims.Report
	// PrivateMiBTrend is the memory of the largest process of each kind at the end of each tenth of the run.
	PrivateMiBTrend map[string][]uint64 `json:"private_mib_trend"`
}

// RunOverload runs the claims workload while all gateways share coreCount cores, or all cores if that is 0.
func RunOverload(ctx context.Context, config claims.Config, coreCount int) (*OverloadReport, error) {
	var allCores, sharedCores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allCores); err != nil {
		return nil, err
	}
	if coreCount < 0 || coreCount > allCores.Count() {
		return nil, fmt.Errorf("--gateway-cores is %d, expected 0 to %d", coreCount, allCores.Count())
	}
	for core := 0; sharedCores.Count() < coreCount; core++ {
		if allCores.IsSet(core) {
			sharedCores.Set(core)
		}
	}
	gateways := config.Cluster.Gateways
	if coreCount == 0 {
		gateways = nil
	}
	report, otherWork := &OverloadReport{}, config.DuringLoad
	config.DuringLoad = func(ctx context.Context) error {
		var group errgroup.Group
		if otherWork != nil {
			group.Go(func() error { return otherWork(ctx) })
		}
		err := setAffinity(gateways, &sharedCores)
		report.PrivateMiBTrend = sampleMemory(ctx, config.Cluster, config.Duration/10)
		return errors.Join(err, setAffinity(gateways, &allCores), group.Wait())
	}
	results, err := claims.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	report.Report = results.BuildReport()
	return report, nil
}

// setAffinity makes two passes, because a thread that starts during the first can inherit the previous cores.
func setAffinity(nodes []devcluster.NodeInfo, cores *unix.CPUSet) error {
	for _, node := range slices.Repeat(nodes, 2) {
		threads, err := procfs.AllThreads(node.PID)
		if err != nil {
			return fmt.Errorf("--gateway-cores needs the gateways on this machine: %w", err)
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
