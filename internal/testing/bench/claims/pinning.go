package claims

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// pinnedShare is the default share of the cores for pinned hosts. They use a little less of a run's CPU time.
const pinnedShare = 1.0 / 2

// pinMounts assigns the mounts to the last of the available cores in turn, if Config.PinsHosts is set.
// It returns those cores.
func (g *generator) pinMounts() (cores []int, err error) {
	if !g.config.PinsHosts {
		return nil, nil
	}
	cores, err = bench.ListCores()
	if err != nil {
		return nil, err
	}
	if g.config.PinnedCoreCount > len(cores) {
		return nil, fmt.Errorf("the pinned core count is %d, expected at most %d", g.config.PinnedCoreCount, len(cores))
	}
	cores = cores[len(cores)-cmp.Or(g.config.PinnedCoreCount, int(math.Ceil(pinnedShare*float64(len(cores))))):]
	for index, mount := range g.config.Cluster.Mounts {
		err = bench.SetProcessCores(mount.PID, cores[index%len(cores):][:1])
		if err != nil {
			return cores, fmt.Errorf("pin mount %s with pid %d: %w", mount.Host, mount.PID, err)
		}
	}
	return cores, nil
}

func (g *generator) unpinMounts(pinnedCores []int) {
	if len(pinnedCores) == 0 {
		return
	}
	cores, _ := bench.ListCores() // It has succeeded in pinMounts.
	for _, mount := range g.config.Cluster.Mounts {
		_ = bench.SetProcessCores(mount.PID, cores) // A scenario can have ended the mount.
	}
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
