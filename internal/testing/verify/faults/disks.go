package faults

import (
	"math/rand/v2"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// withDamageableNode applies damage to a node of the minority that may lose its disks. damage
// leaves the node stopped.
func withDamageableNode(damage func(*fault, *devcluster.Process) error) func(*fault) error {
	return func(f *fault) error {
		if f.getMinoritySize() == 0 {
			return errNotApplicable
		}
		target := f.setTargets(f.processes[f.random.IntN(f.getMinoritySize())])[0]
		if err := damage(f, target); err != nil {
			return err
		}
		return f.restartAfterDelay(target)
	}
}

func wipeDisk(_ *fault, target *devcluster.Process) error {
	target.Kill()
	return target.WipeDisk()
}

func restoreOldDisk(f *fault, target *devcluster.Process) error {
	target.Pause()
	err := target.SaveDiskCopy()
	target.Resume()
	if err != nil {
		return err
	}
	f.sleepBetween(1, 8)
	target.Kill()
	return target.RestoreDiskCopy()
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

// destroyMinority removes the largest minority and its disks for the rest of the run.
func destroyMinority(f *fault) error {
	if f.isMinorityDestroyed || f.getMinoritySize() == 0 {
		return errNotApplicable
	}
	targets := f.setTargets(f.processes[:f.getMinoritySize()]...)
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
	target := f.chooseProcess()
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
