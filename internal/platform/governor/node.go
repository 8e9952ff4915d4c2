package governor

import (
	"log/slog"
	"math"
	"sync"
	"time"
)

const (
	nodeSampleInterval = 200 * time.Millisecond
	// peakDecay halves the recent peak in 7 s, so that the processor count rarely changes.
	peakDecay = 0.98
	// The heap may grow by nodeHeadroomBytes for each used core, which is about 2.5 s of allocations. Requests are
	// slower during a collection, so those must stay rare at any load.
	nodeHeadroomBytes = 224 << 20
	maxHeadroomCores  = 4
)

// NodePolicy trades the latency of a node against its CPU time, since each spare processor causes wake-ups.
type NodePolicy struct {
	minProcessorCount int
	// utilization is the share of its processors that the node should use at its recent peak.
	utilization float64
}

var (
	// GatewayPolicy leaves processors for requests while a compaction, a flush, a collection and a sync run.
	GatewayPolicy = NodePolicy{minProcessorCount: 6, utilization: 0.6}
	// StorePolicy suits requests that wait for a round anyway; see journal/decisions/store-front-end.md.
	StorePolicy = NodePolicy{minProcessorCount: 2, utilization: 0.75}
)

// StartForNode governs a gateway or store process until stop is called.
func StartForNode(policy NodePolicy) (stop func()) {
	g := newGovernor(policy.minProcessorCount, math.MaxInt)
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
			g.setProcessorCount(policy.chooseProcessorCount(g.processorCount, peakCores))
			g.collectEarly(chooseNodeGCPercent(g.readLiveBytes(), peakCores))
		}
	})
	return func() {
		close(stopped)
		sampler.Wait()
	}
}

func (p NodePolicy) chooseProcessorCount(current int, peakCores float64) int {
	needed := int(math.Ceil(peakCores / p.utilization))
	if needed == current-1 {
		return current
	}
	return max(needed, p.minProcessorCount)
}

func chooseNodeGCPercent(liveBytes uint64, peakCores float64) int {
	const minPercent, maxPercent = 40, 400
	headroomBytes := uint64(nodeHeadroomBytes * min(max(peakCores, 1), maxHeadroomCores))
	return min(max(int(100*headroomBytes/max(liveBytes, 1)), minPercent), maxPercent)
}
