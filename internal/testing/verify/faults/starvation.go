package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	schedulerSampleInterval = 500 * time.Millisecond
	diskProbeInterval       = 100 * time.Millisecond
)

// MeasureStarvation records the fault that nobody injects, until stop is called: how much of the time the machine has
// kept a process of cluster waiting for a processor, or a small write for the disk. A process that hangs, sleeps or
// spins adds nothing to it.
func MeasureStarvation(cluster *devcluster.Cluster, recorder *history.Recorder) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { measureSchedulerDelay(ctx, cluster, recorder) })
	group.Go(func() { measureDiskDelay(ctx, cluster.Config.Directory, recorder) })
	return func() {
		cancel()
		group.Wait()
	}
}

// threadTimes is the time that threads have spent on a processor and in its queue.
type threadTimes struct{ running, waiting time.Duration }

// getStarvedShare returns the share of duration that a process has lost. The waits of several threads overlap, so
// their sum is only an upper bound.
func (t threadTimes) getStarvedShare(duration time.Duration) float64 {
	return float64(t.waiting) / float64(max(t.running+t.waiting, duration, 1))
}

// schedulerSampler has the last reading of each thread's schedstat file, by path.
type schedulerSampler map[string]threadTimes

// readIncrease returns what the threads of a process have added since the previous call.
func (s schedulerSampler) readIncrease(pid int) (increase threadTimes) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread can have exited.
		var current threadTimes
		_, err := fmt.Sscan(string(content), &current.running, &current.waiting)
		if err != nil {
			continue
		}
		previous, isKnown := s[path]
		if isKnown {
			increase.running += max(0, current.running-previous.running)
			increase.waiting += max(0, current.waiting-previous.waiting)
		}
		s[path] = current
	}
	return increase
}

func measureSchedulerDelay(ctx context.Context, cluster *devcluster.Cluster, recorder *history.Recorder) {
	sampler := schedulerSampler{}
	for start := recorder.Now(); ctx.Err() == nil; {
		sample := history.Starvation{Interval: history.Interval{Start: start, End: recorder.Now()}}
		for _, process := range cluster.ListProcesses() {
			sample.Share = max(sample.Share, sampler.readIncrease(process.PID()).getStarvedShare(sample.End-sample.Start))
		}
		recorder.RecordStarvation(sample)
		start = sample.End
		_ = clock.Sleep(ctx, schedulerSampleInterval)
	}
}

// measureDiskDelay records each sync that outlasts diskProbeInterval. A call needs several syncs in a row.
func measureDiskDelay(ctx context.Context, directory string, recorder *history.Recorder) {
	file, err := os.CreateTemp(directory, "disk-probe-")
	if err != nil {
		return // Without a measurement, the disk excuses nothing.
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for clock.Sleep(ctx, diskProbeInterval) == nil {
		start := recorder.Now()
		_, _ = file.WriteAt([]byte{0}, 0) // Only the duration matters.
		_ = file.Sync()
		end := recorder.Now()
		if end-start > diskProbeInterval {
			recorder.RecordStarvation(history.Starvation{
				Interval: history.Interval{Start: start, End: end}, Share: 1 - float64(diskProbeInterval)/float64(end-start),
			})
		}
	}
}
