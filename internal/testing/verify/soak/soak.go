package soak

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/faults"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// visibilityTimeout replaces the limit of P3 for sampled writes, because consecutive faults can keep
// the system unhealthy for longer than that limit. checkIncidents applies the limit to the time between faults.
const visibilityTimeout = 3 * time.Minute

// DefaultFaults leave every mount and a majority of the gateways running, because a restart hides a leak.
var DefaultFaults = []string{
	"gateway-kill", "gateway-restart", "gateway-pause", "gateway-*partition", "gateway-cut-link", "gateway-*-disk",
	"store-kill", "store-pause", "host-pause", "host-*partition", "bucket-*", "feed-*",
}

// Config describes a soak.
type Config struct {
	Claims claims.Config
	// Cluster is nil if the faults come from outside.
	Cluster       *devcluster.Cluster
	Faults        []faults.Kind
	FaultInterval time.Duration
	// RequireNoErrors makes a failed operation fail the soak.
	RequireNoErrors bool
	// CompareSides runs fsck. Only the first generator calls it.
	CompareSides func(context.Context) (*admin.CheckReport, error)
}

// Report holds the figures of a soak.
type Report struct {
	*claims.Report
	FaultCounts map[string]int `json:"faults"`
	// Resources holds, by kind of process and resource, the trend of the process that grew most.
	Resources map[string]map[string]Trend `json:"resources"`
	Fsck      *admin.CheckReport          `json:"fsck,omitempty"`
	// Findings describes each reason for which the soak has failed.
	Findings []string `json:"findings"`
}

// Err returns nil if the soak has passed.
func (r *Report) Err() error {
	if len(r.Findings) == 0 {
		return nil
	}
	return fmt.Errorf("the soak with seed %d failed: %q", r.Seed, r.Findings)
}

func (r *Report) addFinding(err error) {
	if err != nil {
		r.Findings = append(r.Findings, err.Error())
	}
}

// Run returns an error only if the load could not be applied.
func Run(ctx context.Context, config Config) (*Report, error) {
	if config.FaultInterval <= 0 {
		return nil, fmt.Errorf("the fault interval is %v, expected more than 0", config.FaultInterval)
	}
	processes, err := listProcesses(config)
	if err != nil {
		return nil, err
	}
	load := config.Claims
	report := &Report{FaultCounts: map[string]int{}, Findings: []string{}}
	recorder := history.NewRecorder()
	if load.Seed == 0 && load.GeneratorCount <= 1 {
		load.Seed = uint64(rand.Uint32())
	}
	incidents := &incidentLog{recorder: recorder}
	if load.SampleTimeout = visibilityTimeout; config.Cluster != nil {
		load.ReportIncident, incidents.mountTimeout = incidents.addIncident, config.Cluster.Config.GetMountTimeout()
		defer faults.MeasureStarvation(config.Cluster, recorder)()
	} else { // The times of the faults are unknown, and they can continue during the final comparison.
		load.ConvergenceTimeout = visibilityTimeout
	}
	load.DuringLoad = func(schedule context.Context) error {
		var samplers sync.WaitGroup
		defer samplers.Wait()
		for _, process := range processes {
			samplers.Go(func() { process.collectSamples(schedule, load.Duration) })
		}
		if config.Cluster != nil {
			injector := faults.NewInjector(faults.Config{
				Seed: load.Seed, Cluster: config.Cluster, Recorder: recorder, Kinds: config.Faults, Interval: config.FaultInterval,
				KeepsMajorityRunning: true,
				ReportFault: func(fault history.Fault) {
					slog.Info("fault ended", "name", fault.Name, "target", fault.Target,
						"duration", (fault.End - fault.Start).Round(time.Millisecond))
				},
			})
			report.addFinding(errors.Join(injector.Run(ctx, schedule), injector.RepairCluster(ctx)))
			report.Findings = append(report.Findings, injector.GetCrashes()...)
		}
		return nil
	}
	results, err := claims.Run(ctx, load)
	if err != nil {
		return nil, err
	}
	report.Report = results.BuildReport()
	for _, fault := range recorder.GetHistory().Faults {
		report.FaultCounts[fault.Name]++
	}
	if report.Violations > 0 || config.RequireNoErrors {
		report.addFinding(report.Problems.Err())
	}
	report.addFinding(incidents.checkIncidents())
	report.checkGrowth(processes,
		(report.PutRate+report.SaveRate)*load.Duration.Seconds()*float64(max(load.GeneratorCount, 1)))
	if load.GeneratorIndex == 0 {
		slog.Info("comparing both sides")
		if report.Fsck, err = config.CompareSides(ctx); err == nil && report.Fsck.DifferenceCount > 0 {
			err = fmt.Errorf("fsck found %d differences", report.Fsck.DifferenceCount)
		}
		report.addFinding(err)
	}
	return report, nil
}
