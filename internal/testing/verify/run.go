package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/faults"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
	"duplexfs.dev/duplexfs/internal/testing/verify/workload"
)

const (
	repairInterval   = 2 * time.Second
	maxStartAttempts = 3
)

// Config describes a run.
type Config struct {
	Seed uint64
	// Duration is the time under load and faults.
	Duration  time.Duration
	ThinkTime time.Duration
	// Workloads is a subset of workload.ListNames.
	Workloads []string
	// IdleTime is how long after the load the handles of the idle workload stay unused.
	IdleTime time.Duration
	// IsIdleTimeSet keeps HasVariants from replacing an IdleTime of 0.
	IsIdleTimeSet bool
	// ConvergenceTimeout is the time that both sides have to converge once load and faults have ended.
	ConvergenceTimeout time.Duration
	// RequireNoErrors makes each failed file operation a violation.
	RequireNoErrors bool
	// IsStrict selects mounts with --consistency=strict, and checks P4 across both sides.
	IsStrict bool
	// OutputDirectory receives a subdirectory for each run, which is kept if the run fails.
	OutputDirectory string

	// Existing is a running cluster whose faults are injected by others. The fields below apply
	// only if it is nil.
	Existing *devcluster.Info
	// Cluster is the cluster to start, without its Directory.
	Cluster       devcluster.Config
	Faults        []faults.Kind
	FaultInterval time.Duration
	// HasSharedOpens adds a mount with --shared-opens.
	HasSharedOpens bool
	// UpgradeBinary, unless empty, is the executable of a rolling upgrade, to whose end the load continues.
	UpgradeBinary string
	// HasVariants lets the seed select the settings that are zero or absent. See applyVariant.
	HasVariants bool
}

// run is the state of one seed.
type run struct {
	Config
	report   *Report
	recorder *history.Recorder
	// cluster and injector are nil for an existing cluster.
	cluster  *devcluster.Cluster
	injector *faults.Injector
	clients  *workload.Workload
	reader   *stateReader
	// sharedOpensMount is nil without HasSharedOpens.
	sharedOpensMount *devcluster.MountInfo
}

// Run executes one seed. The current executable must call fileagent.ServeIfRequested.
func Run(ctx context.Context, config Config) *Report {
	r := &run{Config: config, report: &Report{Seed: config.Seed}}
	r.report.Variant = r.applyVariant()
	if err := r.executeInDirectory(ctx); err != nil {
		r.report.Error = err.Error()
	}
	if r.report.IsSuccessful() || ctx.Err() != nil {
		_ = os.RemoveAll(r.report.Directory)
		r.report.Directory = ""
	}
	return r.report
}

func (r *run) executeInDirectory(ctx context.Context) (err error) {
	if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
		return err
	}
	if r.report.Directory, err = os.MkdirTemp(r.OutputDirectory, fmt.Sprintf("duplexfs-seed-%d-", r.Seed)); err != nil {
		return err
	}
	if r.Existing != nil {
		return r.checkCluster(ctx, r.Existing)
	}
	config := r.Cluster
	config.Directory, config.FaultInjection = r.report.Directory, true
	config.Env = append([]string{testbuild.ClockVariable + "=" + r.getClockDirectory()}, config.Env...)
	config.WriteCheck = replication.ExactComparison
	if r.UpgradeBinary != "" {
		config.WriteCheck = replication.UpgradeComparison
	}
	if slices.Contains(r.Workloads, workload.NFSName) {
		config.NFSExport = devcluster.LoopbackExport
	}
	if r.IsStrict {
		config.MountArgs = append([]string{"--consistency=strict"}, config.MountArgs...)
	}
	if err := os.Mkdir(r.getClockDirectory(), 0o700); err != nil {
		return err
	}
	if r.cluster, err = devcluster.Start(ctx, config); err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	r.cluster.WaitForBucketProbes(ctx)
	err = errors.Join(r.checkCluster(ctx, &r.cluster.Info), r.cluster.Stop())
	for _, process := range r.cluster.ListProcesses() {
		r.report.checkLog(process.LogPath)
		if process.DataDirectory != "" {
			err = errors.Join(err, process.WipeDisk()) // A campaign of failed runs must not fill the disk.
		}
	}
	return err
}

func (r *run) getClockDirectory() string {
	directory, _ := filepath.Abs(filepath.Join(r.report.Directory, "clocks"))
	return directory
}

func (r *run) checkCluster(ctx context.Context, info *devcluster.Info) error {
	if r.HasSharedOpens && r.cluster != nil {
		host, err := r.cluster.AddHost(ctx, "--shared-opens")
		if err != nil {
			return fmt.Errorf("start the mount with shared opens: %w", err)
		}
		r.sharedOpensMount = &devcluster.MountInfo{Host: host.Name, Path: host.MountPath}
	}
	stopMeasuring, err := r.startRecording(info)
	if err != nil {
		return fmt.Errorf("start clients: %w", err)
	}
	defer stopMeasuring()
	defer r.clients.Stop()
	defer context.AfterFunc(ctx, r.clients.Stop)()

	if err := r.applyLoad(ctx); err != nil {
		r.report.summarizeLoad(r.recorder.GetHistory(), r.RequireNoErrors)
		return err
	}
	record, hasConverged := r.waitForConvergence(ctx)
	if hasConverged {
		r.clients.UseIdleHandles(func() { _ = clock.Sleep(ctx, r.IdleTime) })
		record, _ = r.waitForConvergence(ctx)
	}
	r.report.summarizeLoad(record, r.RequireNoErrors)
	if r.injector != nil {
		for _, crash := range r.injector.GetCrashes() {
			r.report.addViolation(check.Availability, crash)
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	r.report.summarizeChecks(record)
	r.compareReplicas(ctx)
	if r.report.IsSuccessful() {
		return nil
	}
	return writeHistory(filepath.Join(r.report.Directory, "history.txt"), r.report, record)
}

// startRecording starts the clients. It begins again if that has failed with a timeout that starvation explains.
func (r *run) startRecording(info *devcluster.Info) (stopMeasuring func(), err error) {
	for range maxStartAttempts {
		r.recorder, r.report.StartTime, stopMeasuring = history.NewRecorder(), time.Now(), func() {}
		if r.cluster != nil {
			stopMeasuring = faults.MeasureStarvation(r.cluster, r.recorder)
		}
		err = r.startClients(info)
		if err == nil {
			return stopMeasuring, nil
		}
		stopMeasuring()
		if !check.HasOnlyExplainedTimeouts(r.getHistory()) {
			break
		}
	}
	return nil, err
}

func (r *run) getHistory() *history.History {
	record := r.recorder.GetHistory()
	record.IsStrict, record.MountTimeout, record.RaceWindow = r.IsStrict, r.getMountTimeout(), r.getRaceWindow()
	return record
}

func (r *run) startClients(info *devcluster.Info) error {
	if len(info.Mounts) == 0 {
		return errors.New("the cluster has no mounts")
	}
	rootDirectory := fmt.Sprintf("verify-%d-%08x", r.Seed, rand.Uint32())
	agent, err := fileagent.StartObserved(info.Mounts[0].Path, func(duration time.Duration, isIOError bool) {
		r.recorder.RecordSystemCall(info.Mounts[0].Host+"/setup", duration, isIOError)
	})
	if err != nil {
		return err
	}
	defer agent.Stop()
	if err := agent.Mkdir(rootDirectory); err != nil {
		return err
	}
	r.reader = &stateReader{
		mounts: info.Mounts, rootDirectory: rootDirectory, bucket: s3client.New(info, rootDirectory+"/"),
	}
	if r.sharedOpensMount != nil {
		r.reader.mounts = append(slices.Clone(info.Mounts), *r.sharedOpensMount)
	}
	r.reader.retainedBucket = s3client.New(info, keymap.RetainedPrefix+rootDirectory+"/")
	r.clients, err = workload.Start(workload.Config{
		Seed: r.Seed, Names: r.Workloads, Mounts: info.Mounts, RootDirectory: rootDirectory,
		Bucket: r.reader.bucket, Recorder: r.recorder, ThinkTime: r.ThinkTime, NFSAddresses: info.NFSAddresses,
		SharedOpensMount: r.sharedOpensMount,
	})
	return err
}

// applyLoad returns once every fault is repaired and every operation has returned. Clients that
// are still blocked after ConvergenceTimeout are stopped, which fails the later service probe.
func (r *run) applyLoad(ctx context.Context) error {
	schedule, cancel := context.WithCancel(ctx)
	defer cancel()
	endTime := time.Now().Add(r.Duration)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		r.clients.Run(schedule)
	}()
	err := r.injectFaults(ctx, schedule, func() { time.AfterFunc(time.Until(endTime), cancel) })
	if err != nil {
		cancel()
		r.clients.Stop()
	}
	<-schedule.Done()
	defer time.AfterFunc(r.ConvergenceTimeout, r.clients.Stop).Stop()
	for {
		select {
		case <-finished:
			return err
		case <-time.After(repairInterval):
			err = cmp.Or(err, r.repairCluster(ctx))
		}
	}
}

func (r *run) repairCluster(ctx context.Context) error {
	if r.injector == nil {
		return nil
	}
	return r.injector.RepairCluster(ctx)
}

// injectFaults calls allowEnd once nothing but Duration requires that schedule continues.
func (r *run) injectFaults(ctx, schedule context.Context, allowEnd func()) error {
	if r.cluster == nil {
		r.recorder.RecordFault(history.Fault{Name: history.External, End: r.recorder.Now() + r.Duration})
		allowEnd()
		return nil
	}
	r.injector = faults.NewInjector(faults.Config{
		Seed: r.Seed, Cluster: r.cluster, Recorder: r.recorder, Kinds: r.Faults, Interval: r.FaultInterval,
		ClockDirectory: r.getClockDirectory(), Writers: r.clients,
	})
	upgraded := make(chan error, 1)
	go func() {
		defer allowEnd()
		defer close(upgraded)
		if r.UpgradeBinary != "" {
			upgraded <- r.injector.RunUpgrade(ctx, r.UpgradeBinary)
		}
	}()
	err := r.injector.Run(ctx, schedule)
	return errors.Join(err, <-upgraded)
}
