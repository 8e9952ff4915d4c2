package claims

import (
	"context"
	"fmt"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// pinMounts assigns the mounts to the available cores in turn, if Config.PinsHosts is set. It returns those cores.
func (g *generator) pinMounts() (cores []int, err error) {
	if !g.config.PinsHosts {
		return nil, nil
	}
	cores, err = bench.ListCores()
	if err != nil {
		return nil, err
	}
	for index, mount := range g.config.Cluster.Mounts {
		err = bench.SetProcessCores(mount.PID, cores[index%len(cores):][:1])
		if err != nil {
			return cores, fmt.Errorf("pin mount %s with pid %d: %w", mount.Host, mount.PID, err)
		}
	}
	return cores, nil
}

func (g *generator) unpinMounts(cores []int) {
	for _, mount := range g.config.Cluster.Mounts {
		if len(cores) > 0 {
			_ = bench.SetProcessCores(mount.PID, cores) // A scenario can have ended the mount.
		}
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
