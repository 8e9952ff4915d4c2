package claims

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

const maxTimelineLength = 100

// Timeline has one figure for each interval of a run. It shows when a fault began and ended to matter.
type Timeline struct {
	IntervalSeconds int `json:"interval_seconds"`
	// FileOperationRates counts by the end of an action, and the other fields by its scheduled start.
	FileOperationRates []int64 `json:"file_operations_per_second"`
	SlowestActionMs    []int64 `json:"slowest_action_ms"`
	// SlowStatPercent and SlowSavePercent are the shares above the latency limits.
	SlowStatPercent []int64   `json:"slow_stat_percent"`
	SlowSavePercent []int64   `json:"slow_save_percent"`
	StatP99Ms       []float64 `json:"stat_p99_ms"`
	// The lags count by the acknowledgement of the write.
	WorstExportLagMs []int64 `json:"worst_export_lag_ms"`
	WorstImportLagMs []int64 `json:"worst_import_lag_ms"`
	// The remaining fields describe the machine of the first generator, and the disk of its cluster directory.
	DiskByteRates    []int64   `json:"disk_mb_per_second"`
	MeanDiskWriteMs  []float64 `json:"mean_disk_write_ms"`
	StolenCoreCounts []float64 `json:"stolen_cores"`
}

func (r *Results) getIntervalSeconds() int { return (len(r.Timeline)-1)/maxTimelineLength + 1 }

func (r *Results) getIntervalStats(offset time.Duration) *bench.Histogram {
	return &r.IntervalStats[min(int(offset/time.Second), len(r.Timeline)-1)/r.getIntervalSeconds()]
}

func (r *Results) summarizeTimeline() Timeline {
	timeline := Timeline{IntervalSeconds: r.getIntervalSeconds()}
	for interval := range slices.Chunk(r.Timeline, timeline.IntervalSeconds) {
		var total Second
		for _, second := range interval {
			total.merge(second)
		}
		timeline.FileOperationRates = append(timeline.FileOperationRates, total.FinishedOperations/int64(len(interval)))
		timeline.SlowestActionMs = append(timeline.SlowestActionMs, total.MaxActionMs)
		timeline.SlowStatPercent = append(timeline.SlowStatPercent, 100*total.SlowStats/max(total.Stats, 1))
		timeline.SlowSavePercent = append(timeline.SlowSavePercent, 100*total.SlowSaves/max(total.Saves, 1))
		timeline.StatP99Ms = append(timeline.StatP99Ms, r.IntervalStats[len(timeline.StatP99Ms)].Summarize().P99)
		timeline.WorstExportLagMs = append(timeline.WorstExportLagMs, total.MaxVisibilityMs[fileSide])
		timeline.WorstImportLagMs = append(timeline.WorstImportLagMs, total.MaxVisibilityMs[objectSide])
		timeline.addMachineCounters(total.Machine, int64(len(interval)))
	}
	return timeline
}

func (t *Timeline) addMachineCounters(counters bench.MachineCounters, seconds int64) {
	t.DiskByteRates = append(t.DiskByteRates, counters.DiskWrittenBytes/seconds/1e6)
	t.MeanDiskWriteMs = append(t.MeanDiskWriteMs, bench.ComputeRatio(counters.DiskWriteMs, counters.DiskWriteCount))
	t.StolenCoreCounts = append(t.StolenCoreCounts, bench.ComputeRatio(counters.StolenMs, 1000*seconds))
}
