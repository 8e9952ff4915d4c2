package claims

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// pinnedShare is the default share of the cores for pinned hosts, and about their share of a run's CPU time.
const pinnedShare = 7.0 / 16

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

// dispatchActions runs the schedule. With cores, the file actions of each host run on the core of its mount.
func (g *generator) dispatchActions(ctx context.Context, cores []int) {
	isPinned := func(kind actionKind) bool { return len(cores) > 0 && actionDefinitions[kind].callCount > 0 }
	var pinnedRate, otherRate float64
	for kind, rate := range g.config.getRates() {
		if isPinned(actionKind(kind)) {
			pinnedRate += rate
		} else {
			otherRate += rate
		}
	}
	dispatchers := []*dispatcher{newDispatcher(g, anyCore, otherRate)}
	for _, core := range cores {
		dispatchers = append(dispatchers, newDispatcher(g, core, pinnedRate/float64(len(cores))))
	}
	g.runSchedule(ctx, dispatchers, func(next action) int {
		if isPinned(next.kind) {
			return 1 + next.hostIndex%len(cores)
		}
		return 0
	})
}
