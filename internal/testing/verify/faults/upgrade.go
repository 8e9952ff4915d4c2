package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	// upgradeStepDelay lets the load run on each mixture of versions.
	upgradeStepDelay = time.Second
	// maxStepDuration covers a finalization, or the first commands of an upgraded gateway.
	maxStepDuration = time.Second

	gatewayKill, takeoverKill = "gateway-kill", "host-takeover-kill"
)

// upgradeStep gives process binary, or finalizes the upgrade if process is nil.
type upgradeStep struct {
	process *devcluster.Process
	binary  string
}

// planUpgrade upgrades a host and a gateway, and rolls both back. It then upgrades all gateways and finalizes, with one
// host before and the others after that. With several hosts, the last keeps the previous version.
func planUpgrade(cluster *devcluster.Cluster, next string) []upgradeStep {
	host, gateway, previous := cluster.Hosts[0], cluster.Gateways[0], cluster.Config.Binary
	steps := []upgradeStep{{host, next}, {gateway, next}, {host, previous}, {gateway, previous}}
	for _, gateway := range cluster.Gateways {
		steps = append(steps, upgradeStep{gateway, next})
	}
	steps = append(steps, upgradeStep{host, next}, upgradeStep{nil, next})
	for index := 1; index < len(cluster.Hosts)-1; index++ {
		steps = append(steps, upgradeStep{cluster.Hosts[index], next})
	}
	return steps
}

// RunUpgrade follows the procedure of a rolling upgrade to the executable next, between the faults of Run. If Kinds
// has gateway-kill or host-takeover-kill, those faults also interrupt the steps themselves.
func (i *Injector) RunUpgrade(ctx context.Context, next string) error {
	for _, step := range planUpgrade(i.Cluster, next) {
		domain, name, run := Gateway, "gateway-upgrade", upgradeGateway
		switch {
		case step.process == nil:
			name, run = history.Finalization, finalizeUpgrade
		case step.process.MountPath != "":
			domain, name, run = Host, history.Takeover, upgradeHost
		}
		state := i.domains[domain]
		state.mutex.Lock()
		current := &fault{Injector: i, domainState: state, ctx: ctx, schedule: ctx}
		current.record = history.Fault{Name: name, Start: i.Recorder.Now()}
		err := run(current, step)
		state.mutex.Unlock()
		current.record.End = i.Recorder.Now()
		i.Recorder.RecordFault(current.record)
		if err != nil {
			return fmt.Errorf("upgrade: %s %s: %w", name, current.record.Target, err)
		}
		_ = clock.Sleep(ctx, upgradeStepDelay)
	}
	return nil
}

func upgradeGateway(f *fault, step upgradeStep) error {
	f.setTargets(step.process)
	err := f.waitUntilHealthy()
	if err != nil {
		return err
	}
	step.process.Stop()
	step.process.Binary = step.binary
	err = f.restartProcesses(f.ctx, []*devcluster.Process{step.process}, false)
	if err != nil {
		return err
	}
	return f.interruptStep(gatewayKill, func(kill *fault) error { return kill.killSoon(step.process) })
}

// interruptStep runs and records inject as a fault of its own, in half of the calls, if Kinds has name.
func (f *fault) interruptStep(name string, inject func(*fault) error) error {
	if !slices.ContainsFunc(f.Kinds, func(kind Kind) bool { return kind.Name == name }) || f.random.IntN(2) == 0 {
		return nil
	}
	interruption := *f
	interruption.record = history.Fault{Name: name, Target: f.record.Target, Start: f.Recorder.Now()}
	err := inject(&interruption)
	interruption.record.End = f.Recorder.Now()
	f.Recorder.RecordFault(interruption.record)
	return err
}

// killSoon kills target within maxStepDuration, and restarts it.
func (f *fault) killSoon(target *devcluster.Process) error {
	_ = clock.Sleep(f.ctx, drawDuration(f.random, 0, maxStepDuration))
	killProcesses(f.setTargets(target))
	return f.restartAfterDelay(target)
}

func upgradeHost(f *fault, step upgradeStep) error {
	f.setTargets(step.process)
	step.process.Binary = step.binary
	err := f.interruptStep(takeoverKill, func(kill *fault) error { return kill.interruptTakeover(step.process) })
	if err != nil {
		return err
	}
	return f.repeatStep(func() error { return step.process.TakeOver(f.ctx) })
}

func finalizeUpgrade(f *fault, step upgradeStep) error {
	newCommand := func() *exec.Cmd {
		return exec.CommandContext(f.ctx, step.binary, "node", "finalize", "--cluster", f.Cluster.InfoPath())
	}
	err := f.interruptStep(gatewayKill, func(kill *fault) error {
		err := f.waitUntilHealthy()
		if err != nil {
			return err
		}
		var finalization sync.WaitGroup
		defer finalization.Wait()
		finalization.Go(func() { _ = newCommand().Run() }) // Each outcome is valid, and the command is repeated.
		return kill.killSoon(kill.chooseProcess())
	})
	if err != nil {
		return err
	}
	return f.repeatStep(func() error {
		err := f.waitUntilHealthy()
		if err != nil {
			return err
		}
		output, err := newCommand().CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// repeatStep does what an operator would after a failure that another fault has caused.
func (f *fault) repeatStep(run func() error) error {
	deadline := time.Now().Add(healthTimeout)
	err := run()
	for err != nil && time.Now().Before(deadline) && clock.Sleep(f.ctx, adminRetryInterval) == nil {
		err = run()
	}
	return err
}
