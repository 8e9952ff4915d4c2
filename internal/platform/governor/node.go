package governor

import (
	"log/slog"
	"math"
	"sync"
	"time"
)

const (
	nodeSampleInterval = 200 * time.Millisecond
	// minNodeProcessorCount leaves processors for requests while a compaction and a sync run.
	minNodeProcessorCount = 4
	// nodeUtilization is the share of its processors that a node should use at its recent peak.
	nodeUtilization = 0.6
	// peakDecay halves the recent peak in 7 s, so that the processor count rarely changes.
	peakDecay         = 0.98
	nodeHeadroomBytes = 224 << 20
)

// StartForNode governs a gateway or store process until stop is called.
func StartForNode() (stop func()) {
	g := newGovernor(minNodeProcessorCount, math.MaxInt)
	if g == nil {
		return func() {}
	}
	if err := setMonitorSlack(monitorSlack); err != nil {
		slog.Debug("cannot set the timer slack of the runtime's monitor thread", "error", err)
	}
	var sampler sync.WaitGroup
	stopped := make(chan struct{})
	sampler.Go(func() {
		for peakCores, ticks := 0.0, time.Tick(nodeSampleInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			peakCores = max(g.measureUsedCores(), peakDecay*peakCores)
			g.setProcessorCount(chooseNodeProcessorCount(g.processorCount, peakCores))
			g.setGCPercent(chooseNodeGCPercent(g.readLiveBytes()))
		}
	})
	return func() {
		close(stopped)
		sampler.Wait()
	}
}

func chooseNodeProcessorCount(current int, peakCores float64) int {
	needed := int(math.Ceil(peakCores / nodeUtilization))
	if needed == current-1 {
		return current
	}
	return max(needed, minNodeProcessorCount)
}

func chooseNodeGCPercent(liveBytes uint64) int {
	const minPercent, maxPercent = 40, 400
	return min(max(int(100*nodeHeadroomBytes/max(liveBytes, 1)), minPercent), maxPercent)
}
