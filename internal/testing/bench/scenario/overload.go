package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/bench"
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
// If the run owns its process, all other processes use the remaining cores, so no host is pinned.
func RunOverload(ctx context.Context, config claims.Config, coreCount int) (*OverloadReport, error) {
	allCores, err := bench.ListCores()
	if err != nil {
		return nil, err
	}
	if coreCount < 0 || coreCount > len(allCores) {
		return nil, fmt.Errorf("--gateway-cores is %d, expected 0 to %d", coreCount, len(allCores))
	}
	gateways := config.Cluster.Gateways
	if coreCount == 0 {
		gateways = nil
	} else {
		config.PinsHosts, config.IsolatesHosts = false, false
	}
	report, otherWork := &OverloadReport{}, config.DuringLoad
	config.DuringLoad = func(ctx context.Context) error {
		var group errgroup.Group
		if otherWork != nil {
			group.Go(func() error { return otherWork(ctx) })
		}
		err := setAffinity(gateways, allCores[:coreCount])
		if config.OwnsProcess && coreCount > 0 && coreCount < len(allCores) {
			others := listOtherProcesses(config.Cluster)
			err = errors.Join(err, setAffinity(others, allCores[coreCount:]))
			defer func() { _ = setAffinity(others, allCores) }() // The remaining checks work on any cores.
		}
		report.PrivateMiBTrend = sampleMemory(ctx, config.Cluster, config.Duration/10)
		return errors.Join(err, setAffinity(gateways, allCores), group.Wait())
	}
	results, err := claims.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	report.Report = results.BuildReport()
	return report, nil
}

// listOtherProcesses returns the generator and the processes of info other than gateways.
func listOtherProcesses(info *devcluster.Info) []devcluster.NodeInfo {
	processes := append([]devcluster.NodeInfo{{PID: os.Getpid()}}, info.Stores...)
	for _, mount := range info.Mounts {
		processes = append(processes, devcluster.NodeInfo{PID: mount.PID})
	}
	return processes
}

func setAffinity(nodes []devcluster.NodeInfo, cores []int) error {
	for _, node := range nodes {
		err := bench.SetProcessCores(node.PID, cores)
		if err != nil {
			return fmt.Errorf("--gateway-cores needs the cluster on this machine: %w", err)
		}
	}
	return nil
}
