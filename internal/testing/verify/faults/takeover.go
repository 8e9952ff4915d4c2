package faults

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// maxKillDelay covers the start of a process and its takeover.
const maxKillDelay = 80 * time.Millisecond

// takeOverMount replaces the process of one mount several times. A takeover may fail while the gateways have a fault,
// but then the previous process must continue.
func takeOverMount(f *fault) error {
	target, err := f.chooseProcess(), errNotApplicable
	for range 1 + f.random.IntN(6) {
		takeoverErr := target.TakeOver(f.ctx)
		switch {
		case takeoverErr == nil:
			err = nil
		case !target.IsRunning():
			return takeoverErr
		}
		_ = clock.Sleep(f.schedule, drawDuration(f.random, 0, 500*time.Millisecond))
	}
	return err
}

func killTakeover(f *fault) error { return f.interruptTakeover(f.chooseProcess()) }

// interruptTakeover kills the previous or the new process at a random time of a takeover.
func (f *fault) interruptTakeover(target *devcluster.Process) error {
	ctx, killSuccessor := context.WithCancel(f.ctx)
	defer killSuccessor()
	predecessor, err := os.FindProcess(target.PID())
	if err != nil {
		return err
	}
	kill := killSuccessor
	if f.random.IntN(2) == 0 {
		kill = func() { _ = predecessor.Kill() } // It can have exited.
	}
	killed := make(chan struct{})
	time.AfterFunc(drawDuration(f.random, 0, maxKillDelay), func() {
		kill()
		close(killed)
	})
	_ = target.TakeOver(ctx) // Each outcome is valid.
	<-killed
	err = target.CheckServing(f.ctx)
	if errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED) {
		return f.restartAfterDelay(target)
	}
	if err == nil {
		f.record.Name = history.SurvivedTakeoverKill
	}
	return err
}
