package faults

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// killProcesses pauses all processes first, so that none reacts to the exit of another.
func killProcesses(processes []*devcluster.Process) {
	for _, process := range processes {
		process.Pause()
	}
	for _, process := range processes {
		process.Kill()
	}
}

func (f *fault) restartAfterDelay(processes ...*devcluster.Process) error {
	f.sleepBetween(0, 4)
	return f.restartProcesses(f.ctx, processes, false)
}

func killMinority(f *fault) error {
	targets := f.limitToRestartable(f.chooseMinority()...)
	killProcesses(targets)
	return f.restartAfterDelay(targets...)
}

func restartGracefully(f *fault) error {
	target := f.limitToRestartable(f.chooseProcess())[0]
	target.Stop()
	return f.restartAfterDelay(target)
}

func killTier(f *fault) error {
	killProcesses(f.setTargets(f.processes...))
	return f.restartAfterDelay(f.processes...)
}

func killEverything(f *fault) error {
	stores, hosts := f.domains[Store], f.domains[Host]
	for _, other := range []*domainState{stores, hosts} {
		other.mutex.Lock()
		defer other.mutex.Unlock()
	}
	f.record.Start = f.Recorder.Now()
	killProcesses(slices.Concat(f.processes, stores.processes, hosts.processes))
	f.sleepBetween(0, 2)
	for _, tier := range []*domainState{stores, f.domainState, hosts} {
		if err := tier.restartProcesses(f.ctx, tier.processes, false); err != nil {
			return err
		}
	}
	return nil
}

func pauseMinority(f *fault) error {
	for _, target := range f.chooseMinority() {
		target.Pause()
		defer target.Resume()
	}
	f.sleepBetween(1, 14)
	return nil
}

// stutterProcess pauses one process repeatedly, for about as long as an election or a directory lease takes.
func stutterProcess(f *fault) error {
	target := f.chooseProcess()
	for range 4 + f.random.IntN(8) {
		target.Pause()
		_ = clock.Sleep(f.schedule, drawDuration(f.random, 50*time.Millisecond, 1500*time.Millisecond))
		target.Resume()
		_ = clock.Sleep(f.schedule, drawDuration(f.random, 5*time.Millisecond, 500*time.Millisecond))
	}
	return nil
}

func pauseLockHolder(f *fault) error { return f.pauseWriter(Writers.RunWithLockedWrite) }

func pauseLocklessWriter(f *fault) error { return f.pauseWriter(Writers.RunWithLocklessWrite) }

// pauseWriter pauses a host for longer than its lease, between a write and its save.
func (f *fault) pauseWriter(runWithWrite func(writers Writers, host int, action func())) error {
	if f.Writers == nil {
		return errNotApplicable
	}
	target, err := f.chooseProcess(), errNotApplicable
	runWithWrite(f.Writers, slices.Index(f.Cluster.Hosts, target), func() {
		f.record.Start, err = f.Recorder.Now(), nil
		target.Pause()
		defer target.Resume()
		_ = clock.Sleep(f.ctx, drawDuration(f.random, 14*time.Second, 18*time.Second))
	})
	return err
}

func shiftClock(f *fault) error {
	target := f.chooseProcess()
	limit := []time.Duration{20 * time.Second, 10 * time.Minute, 48 * time.Hour}[f.random.IntN(3)]
	offset := drawDuration(f.random, -limit, limit).Round(time.Second)
	f.record.Target += " by " + offset.String()
	if err := testbuild.SetClockOffset(f.ClockDirectory, target.PID(), offset); errors.Is(err, fs.ErrNotExist) {
		return errNotApplicable
	} else if err != nil {
		return err
	}
	f.sleepBetween(2, 12)
	return testbuild.SetClockOffset(f.ClockDirectory, target.PID(), 0)
}

// listPeers returns the processes that targets exchange RPCs with: the gateways for a host, and
// the rest of the tier for a node.
func (f *fault) listPeers(targets []*devcluster.Process) []*devcluster.Process {
	if targets[0].MountPath != "" {
		return f.Cluster.Gateways
	}
	return slices.DeleteFunc(slices.Clone(f.processes), func(peer *devcluster.Process) bool {
		return slices.Contains(targets, peer)
	})
}

func partitionMinority(f *fault) error {
	targets := f.chooseMinority()
	return f.dropTraffic(targets, f.listPeers(targets), f.listPeers(targets), 2, 14)
}

func partitionOneWay(f *fault) error {
	targets := f.chooseMinority()
	if f.random.IntN(2) == 0 {
		f.record.Target += " outbound"
		return f.dropTraffic(targets, f.listPeers(targets), nil, 2, 14)
	}
	f.record.Target += " inbound"
	return f.dropTraffic(targets, nil, f.listPeers(targets), 2, 14)
}

func partitionPair(f *fault) error { return f.disconnectPair(2, 14) }

// cutLink outlasts a lease and several failed calls of a mount with a short timeout.
func cutLink(f *fault) error { return f.disconnectPair(15, 25) }

func (f *fault) disconnectPair(minimumSeconds, maximumSeconds int) error {
	targets := []*devcluster.Process{f.chooseProcess()}
	peer := shuffleProcesses(f.random, f.listPeers(targets))
	if len(peer) == 0 {
		return errNotApplicable
	}
	f.record.Target += " from " + peer[0].Name
	return f.dropTraffic(targets, peer[:1], peer[:1], minimumSeconds, maximumSeconds)
}

func (f *fault) dropTraffic(targets, to, from []*devcluster.Process, minimumSeconds, maximumSeconds int) error {
	setBlockedPeers := func(to, from []*devcluster.Process) error {
		for _, target := range targets {
			// A node with a corrupted disk can exit at any time.
			if err := target.SetBlockedPeers(f.ctx, to, from); err != nil && target.IsRunning() && !f.isCorrupted[target] {
				return err
			}
		}
		return nil
	}
	if err := setBlockedPeers(to, from); err != nil {
		return err
	}
	f.sleepBetween(minimumSeconds, maximumSeconds)
	return setBlockedPeers(nil, nil)
}
