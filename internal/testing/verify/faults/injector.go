package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const crashLogLines = 3

// Config describes a schedule.
type Config struct {
	Seed     uint64
	Cluster  *devcluster.Cluster
	Recorder *history.Recorder
	Kinds    []Kind
	// Interval is the mean time between the end of a fault and the next one of its domain.
	Interval time.Duration
	// ClockDirectory is the value of testbuild.ClockVariable in the cluster's processes.
	ClockDirectory string
	// Writers may be nil, which omits the faults that need it.
	Writers Writers
	// KeepsMajorityRunning limits the faults that end one process or a minority to a fixed minority of each tier.
	KeepsMajorityRunning bool
	// ReportFault, if set, is called after each fault.
	ReportFault func(history.Fault)
}

// Writers calls action while a process on a host has unsaved data.
type Writers interface {
	// RunWithLockedWrite does so while that process holds a lock.
	RunWithLockedWrite(host int, action func())
	// RunWithLocklessWrite does so while no process on the host holds a lock.
	RunWithLocklessWrite(host int, action func())
}

// Injector runs a schedule.
type Injector struct {
	Config
	domains map[Domain]*domainState

	mutex       sync.Mutex
	storeFaults control.Faults
	crashes     []string
}

type domainState struct {
	// mutex is held during each fault of the domain.
	mutex  sync.Mutex
	random *rand.Rand
	// processes is shuffled. Only its first getDamageableCount elements get damaged disks.
	processes           []*devcluster.Process
	isCorrupted         map[*devcluster.Process]bool
	isMinorityDestroyed bool
	lastFaultEnd        time.Time
}

// NewInjector returns an injector that has not injected anything.
func NewInjector(config Config) *Injector {
	injector := &Injector{Config: config, domains: map[Domain]*domainState{}}
	processes := map[Domain][]*devcluster.Process{
		Gateway: config.Cluster.Gateways, Store: config.Cluster.Stores, Host: config.Cluster.Hosts,
	}
	for index, domain := range []Domain{Gateway, Store, Host, Bucket, Feed} {
		state := &domainState{
			random:      rand.New(rand.NewPCG(config.Seed, ^uint64(index))),
			isCorrupted: map[*devcluster.Process]bool{},
		}
		state.processes = shuffleProcesses(state.random, processes[domain])
		injector.domains[domain] = state
	}
	return injector
}

// Run injects faults until schedule ends, and returns once all of them are repaired. ctx bounds the repairs.
func (i *Injector) Run(ctx, schedule context.Context) error {
	var group errgroup.Group
	for domain, state := range i.domains {
		kinds := slices.DeleteFunc(slices.Clone(i.Kinds), func(kind Kind) bool { return kind.domain != domain })
		if len(kinds) > 0 {
			group.Go(func() error { return i.runSequence(ctx, schedule, state, kinds) })
		}
	}
	return group.Wait()
}

func (i *Injector) runSequence(ctx, schedule context.Context, state *domainState, kinds []Kind) error {
	for clock.Sleep(schedule, drawDuration(state.random, i.Interval/4, i.Interval*7/4)) == nil {
		kind := kinds[state.random.IntN(len(kinds))]
		state.mutex.Lock()
		current := &fault{Injector: i, domainState: state, ctx: ctx, schedule: schedule}
		current.record = history.Fault{Name: kind.Name, Start: i.Recorder.Now()}
		err := i.restartExitedProcesses(ctx, state)
		if err == nil {
			err = kind.inject(current)
		}
		state.lastFaultEnd = time.Now()
		state.mutex.Unlock()
		if errors.Is(err, errNotApplicable) {
			continue
		}
		if current.record.End == 0 {
			current.record.End = i.Recorder.Now()
		}
		i.Recorder.RecordFault(current.record)
		if i.ReportFault != nil {
			i.ReportFault(current.record)
		}
		if err != nil {
			return fmt.Errorf("fault %s on %s: %w", kind.Name, current.record.Target, err)
		}
	}
	return nil
}

// RepairCluster removes the late effects of faults after Run. It restarts each process that has
// exited, and clears the store's faults, because a request to set them can apply after it timed out.
func (i *Injector) RepairCluster(ctx context.Context) (err error) {
	for _, domain := range []Domain{Store, Gateway, Host} {
		err = errors.Join(err, i.restartExitedProcesses(ctx, i.domains[domain]))
	}
	if err != nil {
		return err
	}
	return i.updateStoreFaults(ctx, func(faults *control.Faults) { *faults = control.Faults{} })
}

func (i *Injector) restartExitedProcesses(ctx context.Context, state *domainState) error {
	exited := slices.DeleteFunc(slices.Clone(state.processes), (*devcluster.Process).IsRunning)
	for _, process := range exited {
		if !state.isCorrupted[process] {
			i.mutex.Lock()
			i.crashes = append(i.crashes,
				fmt.Sprintf("%s exited without a fault that explains it:\n%s", process.Name, process.ReadLogTail(crashLogLines)))
			i.mutex.Unlock()
		}
	}
	return state.restartProcesses(ctx, exited, true)
}

// GetCrashes describes each process exit that no fault explains.
func (i *Injector) GetCrashes() []string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.crashes)
}

// restartProcesses starts processes concurrently. A node with a corrupted disk gets an empty one
// if it has exited by itself or does not start, as its operator would do.
func (s *domainState) restartProcesses(ctx context.Context, processes []*devcluster.Process, hasExited bool) error {
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error {
			if process.MountPath != "" {
				return restartMount(ctx, process)
			}
			if !s.isCorrupted[process] {
				return process.Restart(ctx)
			}
			if !hasExited && process.Restart(ctx) == nil {
				return nil
			}
			process.Kill()
			return errors.Join(process.WipeDisk(), process.Restart(ctx))
		})
	}
	return group.Wait()
}

// restartMount retries, as a service manager does: a mount exits at its start if the gateways stay
// unavailable for its whole timeout.
func restartMount(ctx context.Context, mount *devcluster.Process) error {
	for deadline := time.Now().Add(adminRetryTimeout); ; {
		if err := mount.Restart(ctx); err == nil || time.Now().After(deadline) ||
			clock.Sleep(ctx, adminRetryInterval) != nil {
			return err
		}
	}
}

// errNotApplicable reports that a fault cannot be injected into this cluster or build.
var errNotApplicable = errors.New("fault is not applicable")

// fault is one injection in progress. Its function returns after it has repaired the fault.
type fault struct {
	*Injector
	*domainState
	ctx, schedule context.Context
	record        history.Fault
}

// sleepBetween waits for a random number of seconds, or until the schedule ends.
func (f *fault) sleepBetween(minimumSeconds, maximumSeconds int) {
	_ = clock.Sleep(f.schedule,
		drawDuration(f.random, time.Duration(minimumSeconds)*time.Second, time.Duration(maximumSeconds)*time.Second))
}

func (f *fault) setTargets(processes ...*devcluster.Process) []*devcluster.Process {
	f.record.Target = joinNames(processes)
	return processes
}

func joinNames(processes []*devcluster.Process) string {
	var names []string
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return strings.Join(names, ",")
}

func (f *fault) getMinoritySize() int { return (len(f.processes) - 1) / 2 }

// getDamageableCount returns how many nodes may lose their disks at a time: a minority, and at most 2.
func (f *fault) getDamageableCount() int { return min(2, f.getMinoritySize()) }

func (f *fault) chooseProcess() *devcluster.Process {
	return f.setTargets(f.processes[f.random.IntN(len(f.processes))])[0]
}

// chooseMinority returns the largest minority in at least half of the calls.
func (f *fault) chooseMinority() []*devcluster.Process {
	maximum := max(1, f.getMinoritySize())
	return f.setTargets(shuffleProcesses(f.random, f.processes)[:min(maximum, 1+f.random.IntN(2*maximum))]...)
}

// limitToRestartable returns targets, or under KeepsMajorityRunning as many damageable nodes.
func (f *fault) limitToRestartable(targets ...*devcluster.Process) []*devcluster.Process {
	if !f.KeepsMajorityRunning {
		return targets
	}
	restartable := shuffleProcesses(f.random, f.processes[:max(1, f.getDamageableCount())])
	return f.setTargets(restartable[:min(len(restartable), len(targets))]...)
}

func shuffleProcesses(random *rand.Rand, processes []*devcluster.Process) []*devcluster.Process {
	shuffled := slices.Clone(processes)
	random.Shuffle(len(shuffled), func(left, right int) {
		shuffled[left], shuffled[right] = shuffled[right], shuffled[left]
	})
	return shuffled
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}
