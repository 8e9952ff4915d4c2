package placement

import (
	"math"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	weightInterval = 10 * time.Second
	// minUnitRate is the least work per second that counts as one shard, about a sixth of a core.
	// A cluster with less load gains nothing from transfers.
	minUnitRate = 3000
	// A weight changes only if it is wrong by weightTolerance.
	weightTolerance = 0.9
)

// weightMeter has the report of each shard's leader at the start of the current interval.
type weightMeter struct {
	startTime time.Duration
	reports   []ShardReport
}

// weighShards updates Placement.ExtraWeight after each weightInterval. A shard whose leader changed keeps its weight.
func (m *weightMeter) weighShards(topology *membership.Topology, reports []ShardReport, now time.Duration) {
	previous, elapsed := m.reports, now-m.startTime
	if previous != nil && elapsed < weightInterval {
		return
	}
	*m = weightMeter{now, reports}
	rates, sum := map[int]float64{}, 0.0
	for shard := 1; shard < len(previous); shard++ {
		if reports[shard].Term == previous[shard].Term && reports[shard].Term != 0 {
			rates[shard] = float64(reports[shard].WorkCount-previous[shard].WorkCount) / elapsed.Seconds()
			sum += rates[shard]
		}
	}
	if 2*len(rates) <= topology.ShardCount() { // The average is unknown.
		return
	}
	unitRate := max(sum/float64(len(rates)), minUnitRate)
	for shard, rate := range rates {
		placement, measured := &topology.Shards[shard], max(rate/unitRate-1, 0)
		if math.Abs(measured-float64(placement.ExtraWeight)) >= weightTolerance {
			placement.ExtraWeight = int(math.Round(measured))
		}
	}
}
