package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// BadFeedReport holds the figures of RunBadFeed.
type BadFeedReport struct {
	*claims.Report
	// GatewayPrivateMiB is the memory of the largest gateway at the end of each fifth of the run.
	GatewayPrivateMiB []uint64 `json:"gateway_private_mib"`
	MaxQueuedEvents   int64    `json:"max_queued_events"`
	OutageSeconds     float64  `json:"outage_seconds,omitempty"`
	// DrainSeconds is the time from the end of the outage until the queue holds no more than the
	// injected delay explains, or -1 if the run ended first.
	DrainSeconds int `json:"drain_seconds,omitempty"`
}

// RunBadFeed runs the claims workload with events that are up to maxDelay late, 20% duplicated,
// reordered and 0.1% lost. For the first outage of the run the feed delivers nothing.
func RunBadFeed(ctx context.Context, config claims.Config, maxDelay, outage time.Duration) (*BadFeedReport, error) {
	if maxDelay < 0 || outage < 0 || outage >= config.Duration {
		return nil,
			fmt.Errorf("the delay %v and the outage %v must not be negative, "+
				"and the outage must be shorter than the duration %v", maxDelay, outage, config.Duration)
	}
	setFeed := func(isStalled bool) error {
		return setStoreFaults(ctx, config.Cluster, func(faults *control.Faults) {
			faults.Feed = control.FeedFaults{MaxDelay: maxDelay, DuplicateRate: 0.2, LossRate: 0.001, Stalled: isStalled}
		})
	}
	report := &BadFeedReport{OutageSeconds: outage.Seconds()}
	config.DuringLoad = func(loadCtx context.Context) error {
		var sampler sync.WaitGroup
		defer sampler.Wait()
		sampler.Go(func() { report.GatewayPrivateMiB = sampleMemory(loadCtx, config.Cluster, config.Duration/5)["gateway"] })
		return errors.Join(setFeed(outage > 0), clock.Sleep(ctx, outage), setFeed(false))
	}
	results, err := claims.Run(ctx, config)
	if err = errors.Join(err, clearStoreFaults(ctx, config.Cluster)); err != nil {
		return nil, err
	}
	report.Report = results.BuildReport()
	for _, second := range results.Timeline {
		report.MaxQueuedEvents = max(report.MaxQueuedEvents, second.QueuedEvents)
	}
	if outage > 0 {
		normalLength := int64(
			(report.PutRate + report.SaveRate) * float64(config.GeneratorCount) * (maxDelay + time.Second).Seconds())
		report.DrainSeconds = slices.IndexFunc(results.Timeline[outage/time.Second:], func(second claims.Second) bool {
			return second.QueuedEvents <= normalLength
		})
	}
	return report, nil
}

// sampleMemory returns the private MiB of the largest process of each kind after each interval.
func sampleMemory(ctx context.Context, info *devcluster.Info, interval time.Duration) map[string][]uint64 {
	samples := map[string][]uint64{}
	meter := bench.StartUsageMeter(info)
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, interval) == nil
		for kind, privateMiB := range meter.ReadUsage().PrivateMiB {
			samples[kind] = append(samples[kind], privateMiB)
		}
	}
	return samples
}
