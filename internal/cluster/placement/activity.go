package placement

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	activityInterval = 2 * pollInterval
	// busyDuration outlasts the stall of a failover.
	busyDuration = 15 * time.Second
)

// activityMeter has the report of each shard's leader at the start of the current interval.
type activityMeter struct {
	startTime, busyUntil time.Duration
	reports              []ShardReport
}

// isBusy reports whether the average node has done minUnitRate in an interval of the last busyDuration.
func (m *activityMeter) isBusy(topology *membership.Topology, reports []ShardReport, now time.Duration) bool {
	if elapsed := now - m.startTime; elapsed >= activityInterval {
		var workCount uint64
		for shard, previous := range m.reports {
			if reports[shard].Term == previous.Term {
				workCount += reports[shard].WorkCount - previous.WorkCount
			}
		}
		if float64(workCount) >= elapsed.Seconds()*minUnitRate*float64(len(topology.ListNodes())) {
			m.busyUntil = now + busyDuration
		}
		m.startTime, m.reports = now, reports
	}
	return now < m.busyUntil
}
