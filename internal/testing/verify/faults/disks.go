package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const healthTimeout = 3 * time.Minute

// withDamageableNode applies damage to a node of the minority that may lose its disks, and
// restarts the node if damage leaves it stopped.
func withDamageableNode(damage func(*fault, *devcluster.Process) error) func(*fault) error {
	return func(f *fault) error {
		if f.getDamageableCount() == 0 {
			return errNotApplicable
		}
		target := f.setTargets(f.processes[f.random.IntN(f.getDamageableCount())])[0]
		if err := damage(f, target); err != nil || target.IsRunning() {
			return err
		}
		return f.restartAfterDelay(target)
	}
}

func wipeDisk(_ *fault, target *devcluster.Process) error {
	target.Kill()
	return target.WipeDisk()
}

func copyDisk(target *devcluster.Process) error {
	target.Pause()
	defer target.Resume()
	return target.SaveDiskCopy()
}

func restoreOldDisk(f *fault, target *devcluster.Process) error {
	if err := copyDisk(target); err != nil {
		return err
	}
	f.sleepBetween(1, 8)
	target.Kill()
	return target.RestoreDiskCopy()
}

// restoreOldMajority forms a majority that lacks acknowledged writes: target with an old disk, and
// the peers that were down since that copy. The nodes that have the writes are paused meanwhile.
func restoreOldMajority(f *fault, target *devcluster.Process) error {
	peers := shuffleProcesses(f.random, f.listPeers([]*devcluster.Process{target}))
	outdated, current := peers[:f.getMinoritySize()], peers[f.getMinoritySize():]
	f.record.Target += " with " + joinNames(outdated)
	killProcesses(outdated)
	if err := copyDisk(target); err != nil {
		return err
	}
	f.sleepBetween(4, 8)
	for _, peer := range current {
		peer.Pause()
		defer peer.Resume()
	}
	target.Kill()
	if err := target.RestoreDiskCopy(); err != nil {
		return err
	}
	err := f.restartProcesses(f.ctx, append([]*devcluster.Process{target}, outdated...), false)
	f.sleepBetween(6, 14)
	return err
}

// wipeEachGateway replaces the disk of one gateway after another, as fast as `duplexfs node wait`
// permits, while the store refuses exports. The gateways then hold the only copy of each save.
func wipeEachGateway(f *fault) (err error) {
	if f.getDamageableCount() == 0 {
		return errNotApplicable
	}
	f.domains[Bucket].mutex.Lock()
	defer f.domains[Bucket].mutex.Unlock()
	f.record.Start = f.Recorder.Now()
	rule := newGatewayRule(control.Throttle, control.S3, f.processes)
	rule.Operations = []string{"PutObject", "UploadPart"}
	if err := f.setRules(rule); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.waitUntilHealthy(), f.setRules()) }()
	f.sleepBetween(2, 4)
	for index, target := range f.processes {
		if err := f.waitUntilHealthy(); err != nil || f.schedule.Err() != nil {
			return err
		}
		f.setTargets(f.processes[:index+1]...)
		if err := errors.Join(wipeDisk(f, target), target.Restart(f.ctx)); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilHealthy runs `duplexfs node wait`. Between attempts it restarts gateways that have exited.
func (f *fault) waitUntilHealthy() error {
	for deadline := time.Now().Add(healthTimeout); ; {
		if err := f.restartExitedProcesses(f.ctx, f.domainState); err != nil {
			return err
		}
		output, err := exec.CommandContext(f.ctx, f.Cluster.Config.Binary, "node", "wait", "--cluster", f.Cluster.InfoPath(),
			"--timeout", adminAttemptTimeout.String()).CombinedOutput()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || clock.Sleep(f.ctx, adminRetryInterval) != nil {
			return fmt.Errorf("duplexfs node wait did not succeed within %s: %w: %s", healthTimeout, err, output)
		}
	}
}

func corruptDisk(f *fault, target *devcluster.Process) error {
	target.Kill()
	f.isCorrupted[target] = true
	// The number of draws depends on the files, so they must not come from the schedule's generator.
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	for range 1 + random.IntN(4) {
		path, err := target.CorruptDisk(random)
		if err != nil {
			return err
		}
		f.record.Target += " " + strings.TrimPrefix(path, target.DataDirectory+"/")
	}
	return nil
}

// destroyMinority removes the damageable nodes and their disks for the rest of the run.
func destroyMinority(f *fault) error {
	if f.isMinorityDestroyed || f.getDamageableCount() == 0 {
		return errNotApplicable
	}
	targets := f.setTargets(f.processes[:f.getDamageableCount()]...)
	f.processes, f.isMinorityDestroyed = f.processes[len(targets):], true
	killProcesses(targets)
	for _, target := range targets {
		if err := target.WipeDisk(); err != nil {
			return err
		}
	}
	return nil
}

// fillDisk restarts the node afterwards, because a full disk is a fatal storage error.
func fillDisk(f *fault) error {
	target := f.limitToRestartable(f.chooseProcess())[0]
	if err := f.degradeDisk(target, disk.Faults{Full: true}); err != nil {
		return err
	}
	return f.restartAfterDelay(target)
}

func delayDisk(f *fault) error {
	return f.degradeDisk(f.chooseProcess(), disk.Faults{Delay: drawDuration(f.random, 20*time.Millisecond, 2*time.Second)})
}

func (f *fault) degradeDisk(target *devcluster.Process, condition disk.Faults) error {
	if err := target.SetDiskFault(condition); err != nil {
		return err
	}
	f.sleepBetween(3, 10)
	return target.SetDiskFault(disk.Faults{})
}
