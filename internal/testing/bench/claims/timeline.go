package claims

import "slices"

const maxTimelineLength = 100

// Timeline has one figure for each interval of a run. It shows when a fault began and ended to matter.
type Timeline struct {
	IntervalSeconds int `json:"interval_seconds"`
	// FileOperationRates counts by the end of an action, and the other fields by its scheduled start.
	FileOperationRates []int64 `json:"file_operations_per_second"`
	SlowestActionMs    []int64 `json:"slowest_action_ms"`
	// SlowStatPercent and SlowSavePercent are the shares above the latency limits.
	SlowStatPercent []int64 `json:"slow_stat_percent"`
	SlowSavePercent []int64 `json:"slow_save_percent"`
}

func summarizeTimeline(seconds []Second) Timeline {
	timeline := Timeline{IntervalSeconds: (len(seconds)-1)/maxTimelineLength + 1}
	for interval := range slices.Chunk(seconds, timeline.IntervalSeconds) {
		var total Second
		for _, second := range interval {
			total.merge(second)
		}
		timeline.FileOperationRates = append(timeline.FileOperationRates, total.FinishedOperations/int64(len(interval)))
		timeline.SlowestActionMs = append(timeline.SlowestActionMs, total.MaxActionMs)
		timeline.SlowStatPercent = append(timeline.SlowStatPercent, 100*total.SlowStats/max(total.Stats, 1))
		timeline.SlowSavePercent = append(timeline.SlowSavePercent, 100*total.SlowSaves/max(total.Saves, 1))
	}
	return timeline
}
