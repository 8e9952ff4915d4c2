package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	sampleDocumentBytes = 11_000
	sampleIdleTime      = 1500 * time.Millisecond
	// sampleSettleTime lets the feed and its canaries catch up with the preparation.
	sampleSettleTime = 5 * time.Second
	contentionTime   = 5 * time.Second
)

// RoundTripCounts holds the median latency of an action, in round trips.
type RoundTripCounts struct {
	// Active is for a host that has just used the directories above the claim, and Idle for one that was idle.
	Active float64 `json:"active"`
	Idle   float64 `json:"idle"`
}

// RoundTripReport holds the result of RunRoundTrips.
type RoundTripReport struct {
	RoundTripMs       float64                    `json:"round_trip_ms"`
	Actions           map[string]RoundTripCounts `json:"actions"`
	ContendedCycle    float64                    `json:"contended_lock_cycle"`
	ContendedEditRate float64                    `json:"contended_edits_per_second"`
}

// sample is one document in a claim directory that its host has not used.
type sample struct {
	*session
	path string
}

var sampledActions = []struct {
	name string
	run  func(sample) error
}{
	{"stat", sample.checkSize},
	{"list", sample.checkListing},
	{"read", sample.checkContent},
	{"locked_edit", sample.incrementSequence},
	{"create", sample.createSibling},
	{"replace", func(s sample) error { return errors.Join(s.createSibling(), bench.RenameFile(s.path+".new", s.path)) }},
	{"rename", func(s sample) error { return bench.RenameFile(s.path, s.path+".old") }},
	{"unlink", func(s sample) error { return os.Remove(s.path) }},
}

func (s sample) checkSize() error {
	size, err := bench.GetFileSize(s.path)
	if err == nil && size != sampleDocumentBytes {
		return fmt.Errorf("%s has size %d, expected %d", s.path, size, sampleDocumentBytes)
	}
	return err
}

// checkListing makes the calls of opendir and readdir, which include an fstat.
func (s sample) checkListing() error {
	directory, err := os.Open(path.Dir(s.path))
	if err != nil {
		return err
	}
	defer directory.Close()
	_, statErr := directory.Stat()
	names, err := directory.Readdirnames(0)
	return errors.Join(statErr, err, bench.CompareNames(names, []string{path.Base(s.path)}))
}

func (s sample) checkContent() error {
	content, err := bench.ReadFile(s.path, nil)
	return errors.Join(err, bench.CheckDocument(s.path, content, s.getHeader(0)))
}

func (s sample) createSibling() error {
	return bench.CreateFile(s.path+".new", s.generateDocument(1, sampleDocumentBytes))
}

// incrementSequence makes the calls of a locked edit in the claims workload.
func (s sample) incrementSequence() error {
	return bench.WithFile(s.path, os.O_RDWR, func(file bench.File) error {
		if err := file.Lock(); err != nil {
			return err
		}
		content, readErr := file.ReadAll(nil)
		header, err := simdata.VerifyDocument(content)
		if err := errors.Join(readErr, err); err != nil {
			return err
		}
		header.Sequence++
		return file.Save(bench.EditDocument(content, header), 0)
	})
}

// RunRoundTrips divides the latency of each action by the injected round trip, which each bucket request
// also takes. The first mount prepares the documents, and each other mount gives one sample.
func RunRoundTrips(ctx context.Context, info *devcluster.Info) (*RoundTripReport, error) {
	if info.RoundTrip <= 0 {
		return nil, errors.New("this benchmark needs a cluster with a positive --round-trip")
	}
	return runSession(ctx, info, "round-trips", func(s *session) (_ *RoundTripReport, err error) {
		if err := s.prepareSamples(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, clearStoreFaults(ctx, info)) }()
		if err := setStoreFaults(ctx, info, func(faults *control.Faults) { faults.Latency = info.RoundTrip }); err != nil {
			return nil, err
		}
		report := &RoundTripReport{
			RoundTripMs: bench.ComputeRatio(info.RoundTrip, time.Millisecond), Actions: map[string]RoundTripCounts{},
		}
		for index, action := range sampledActions {
			active, activeErr := s.countRoundTrips(action.run, 2*index+1, 0)
			idle, idleErr := s.countRoundTrips(action.run, 2*index+2, sampleIdleTime)
			if err := errors.Join(activeErr, idleErr); err != nil {
				return nil, fmt.Errorf("%s: %w", action.name, err)
			}
			report.Actions[action.name] = RoundTripCounts{active, idle}
		}
		err = s.measureNewListing(report)
		if err != nil {
			return nil, fmt.Errorf("list_new: %w", err)
		}
		return report, s.measureContendedLock(report)
	})
}

// getSampleKey returns the document of one mount in one round. Round 0 only makes a host use the upper directories.
func (s *session) getSampleKey(round, mountIndex int) string {
	return fmt.Sprintf("%s/north/2027/%d-%d/scan.pdf", s.directory, round, mountIndex)
}

// prepareSamples leaves each claim listed and each document in the gateways' caches.
func (s *session) prepareSamples() error {
	mountCount := len(s.info.Mounts)
	err := bench.RunParallel(s.ctx, "preparing documents", bulkWorkerCount, (2*len(sampledActions)+1)*mountCount,
		func(_, index int) error {
			key := s.getSampleKey(index/mountCount, index%mountCount)
			if err := s.putDocument(key, 0, sampleDocumentBytes); err != nil {
				return err
			}
			document := sample{s, s.getPath(0, key)}
			return s.waitForConvergence(func() error { return errors.Join(document.checkListing(), document.checkContent()) })
		})
	return errors.Join(err, clock.Sleep(s.ctx, sampleSettleTime))
}

func (s *session) countRoundTrips(run func(sample) error, round int, idleTime time.Duration) (float64, error) {
	latencies := make([]time.Duration, len(s.info.Mounts)-1)
	err := s.runOnSampleHosts(func(mountIndex int) error {
		if err := errors.Join(sample{s, s.getPath(mountIndex, s.getSampleKey(0, mountIndex))}.checkSize(),
			clock.Sleep(s.ctx, idleTime)); err != nil {
			return err
		}
		start := time.Now()
		err := run(sample{s, s.getPath(mountIndex, s.getSampleKey(round, mountIndex))})
		latencies[mountIndex-1] = time.Since(start)
		return err
	})
	slices.Sort(latencies)
	return bench.ComputeRatio(latencies[len(latencies)/2], s.info.RoundTrip), err
}

// measureNewListing lists claims that the first mount, instead of an object client, has just made.
func (s *session) measureNewListing(report *RoundTripReport) error {
	var counts [2]float64
	for index, idleTime := range []time.Duration{0, sampleIdleTime} {
		round := 2*len(sampledActions) + 1 + index
		err := s.runOnSampleHosts(func(mountIndex int) error {
			document := s.getPath(0, s.getSampleKey(round, mountIndex))
			return errors.Join(os.Mkdir(path.Dir(document), 0o755), bench.CreateFile(document, []byte("scan")))
		})
		err = errors.Join(err, clock.Sleep(s.ctx, sampleIdleTime))
		if err == nil {
			counts[index], err = s.countRoundTrips(sample.checkListing, round, idleTime)
		}
		if err != nil {
			return err
		}
	}
	report.Actions["list_new"] = RoundTripCounts{counts[0], counts[1]}
	return nil
}

func (s *session) measureContendedLock(report *RoundTripReport) error {
	var editCount atomic.Int64
	key, start := s.getSampleKey(0, 0), time.Now()
	err := s.runOnSampleHosts(func(mountIndex int) (err error) {
		for ; err == nil && time.Since(start) < contentionTime; editCount.Add(1) {
			err = sample{s, s.getPath(mountIndex, key)}.incrementSequence()
		}
		return err
	})
	elapsed := time.Since(start)
	report.ContendedCycle = bench.ComputeRatio(elapsed, time.Duration(editCount.Load())*s.info.RoundTrip)
	report.ContendedEditRate = bench.ComputeRatio(editCount.Load(), elapsed.Seconds())
	return errors.Join(err, s.checkFile(0, key, int(editCount.Load())))
}

func (s *session) runOnSampleHosts(run func(mountIndex int) error) error {
	errs := make([]error, len(s.info.Mounts))
	var hosts sync.WaitGroup
	for mountIndex := 1; mountIndex < len(errs); mountIndex++ {
		hosts.Go(func() { errs[mountIndex] = run(mountIndex) })
	}
	hosts.Wait()
	return errors.Join(errs...)
}
