package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	stutterInterval = 400 * time.Millisecond
	outageDuration  = 3 * time.Second
)

// Failover describes the fault of RunFailover.
type Failover struct {
	// Fault is kill, pause, stutter, delay or outage.
	Fault     string
	KillStore bool
	// Cluster is nil unless this process has started the cluster.
	Cluster *devcluster.Cluster
}

// RunFailover injects a fault a third of the way through the claims workload.
func RunFailover(ctx context.Context, config claims.Config, failover Failover) (*claims.Report, error) {
	gateways, stores := config.Cluster.Gateways, config.Cluster.Stores
	if len(gateways) < 3 || failover.KillStore && len(stores) < 3 {
		return nil, fmt.Errorf("the cluster has %d gateways and %d store nodes, but a failover needs 3",
			len(gateways), len(stores))
	}
	index := rand.N(len(gateways))
	pid, faultDuration := gateways[index].PID, config.Duration*2/3
	var injectFault func() error
	switch {
	case failover.Fault == "kill":
		injectFault = func() error { return signalProcess(pid, syscall.SIGKILL) }
	case failover.Fault == "pause":
		injectFault = func() error { return pauseProcess(ctx, pid, faultDuration) }
	case failover.Fault == "stutter":
		injectFault = func() error { return stutterProcess(ctx, pid, faultDuration) }
	case failover.Fault == "delay" && failover.Cluster != nil && config.Cluster.RoundTrip > 0:
		injectFault = func() error { return failover.Cluster.Gateways[index].DegradeLink(ctx) }
	case failover.Fault == "outage" && failover.Cluster != nil:
		injectFault = func() error { return restartGateways(ctx, failover.Cluster) }
	default:
		return nil,
			fmt.Errorf("--fault is %q, expected kill, pause, stutter, delay (with --round-trip) or outage (without --cluster)",
				failover.Fault)
	}
	config.DuringLoad = func(ctx context.Context) error {
		err := clock.Sleep(ctx, config.Duration-faultDuration)
		if err == nil && failover.KillStore {
			err = signalProcess(stores[rand.N(len(stores))].PID, syscall.SIGKILL)
		}
		if err != nil {
			return err
		}
		return injectFault()
	}
	results, err := claims.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	return results.BuildReport(), nil
}

func pauseProcess(ctx context.Context, pid int, duration time.Duration) error {
	return errors.Join(signalProcess(pid, syscall.SIGSTOP), clock.Sleep(ctx, duration),
		signalProcess(pid, syscall.SIGCONT))
}

func stutterProcess(ctx context.Context, pid int, duration time.Duration) (err error) {
	for ; duration >= 2*stutterInterval && err == nil; duration -= 2 * stutterInterval {
		err = errors.Join(pauseProcess(ctx, pid, stutterInterval), clock.Sleep(ctx, stutterInterval))
	}
	return err
}

func restartGateways(ctx context.Context, cluster *devcluster.Cluster) error {
	var restarts errgroup.Group
	for _, gateway := range cluster.Gateways {
		restarts.Go(func() error {
			gateway.Kill()
			return errors.Join(clock.Sleep(ctx, outageDuration), gateway.Restart(ctx))
		})
	}
	return restarts.Wait()
}
