package claims

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// pinnedShare is the default share of the cores for pinned hosts. They use a little less of a run's CPU time.
const pinnedShare = 1.0 / 2

// pinProcesses assigns the mounts to the last of the available cores in turn, if Config.PinsHosts is set. It returns
// those cores. unpin must be called even after an error.
func (g *generator) pinProcesses() (hostCores []int, unpin func(), err error) {
	if !g.config.PinsHosts {
		return nil, func() {}, nil
	}
	cores, err := bench.ListCores()
	if err != nil {
		return nil, func() {}, err
	}
	count := cmp.Or(g.config.PinnedCoreCount, int(math.Ceil(pinnedShare*float64(len(cores)))))
	if count > len(cores) {
		return nil, func() {}, fmt.Errorf("the pinned core count is %d, expected at most %d", count, len(cores))
	}
	otherCores, hostCores := cores[:len(cores)-count], cores[len(cores)-count:]
	coresByPID := map[int][]int{}
	for index, mount := range g.config.Cluster.Mounts {
		coresByPID[mount.PID] = hostCores[index%count:][:1]
	}
	if g.config.IsolatesHosts && len(otherCores) > 0 {
		coresByPID[os.Getpid()] = otherCores
		for _, node := range slices.Concat(g.config.Cluster.Gateways, g.config.Cluster.Stores) {
			coresByPID[node.PID] = otherCores
		}
	}
	delete(coresByPID, 0) // Those run on another machine.
	unpin = func() {
		for pid := range coresByPID {
			_ = bench.SetProcessCores(pid, cores) // A scenario can have ended the process.
		}
	}
	for pid, assigned := range coresByPID {
		err = bench.SetProcessCores(pid, assigned)
		if err != nil {
			return nil, unpin, fmt.Errorf("pin process %d to cores %v: %w", pid, assigned, err)
		}
	}
	return hostCores, unpin, nil
}

// isPinned reports whether actions of kind run on the core of their host, if hosts are pinned.
func isPinned(kind actionKind) bool { return actionDefinitions[kind].callCount > 0 }

// startDispatchers returns one dispatcher for any core, followed by one for each of cores.
func (g *generator) startDispatchers(ctx context.Context, cores []int) []*dispatcher {
	var pinnedRate, otherRate float64
	for kind, rate := range g.config.getRates() {
		if len(cores) > 0 && isPinned(actionKind(kind)) {
			pinnedRate += rate
		} else {
			otherRate += rate
		}
	}
	dispatchers := []*dispatcher{newDispatcher(g, anyCore, otherRate)}
	for _, core := range cores {
		pinned := newDispatcher(g, core, pinnedRate/float64(len(cores)))
		divideLimits(pinned.kindQueues, len(cores))
		dispatchers = append(dispatchers, pinned)
	}
	for _, d := range dispatchers {
		d.startSpareWorkers(ctx)
	}
	return dispatchers
}

func stopDispatchers(dispatchers []*dispatcher) {
	for _, d := range dispatchers {
		d.finish()
		d.workers.Wait()
	}
}

// dispatchActions runs the schedule on the result of startDispatchers.
func (g *generator) dispatchActions(ctx context.Context, dispatchers []*dispatcher) {
	coreCount := len(dispatchers) - 1
	g.runSchedule(ctx, dispatchers, func(next action) int {
		if coreCount > 0 && isPinned(next.kind) {
			return 1 + next.hostIndex%coreCount
		}
		return 0
	})
}
