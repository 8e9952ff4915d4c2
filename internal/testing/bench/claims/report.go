package claims

import (
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// The limits on the 99th percentile.
const (
	saveLimit          = 25 * time.Millisecond
	readLimit          = 10 * time.Millisecond
	visibilityLimit    = time.Second
	maxLimitedSaveSize = 1 << 20
)

// Report holds the figures of a run. The package comment explains them.
type Report struct {
	Parameters
	Mounts            int `json:"mounts"`
	PreparedDocuments int `json:"prepared_documents"`

	FileOperationRate float64 `json:"file_operations_per_second"`
	ActionRate        float64 `json:"actions_per_second"`
	SaveRate          float64 `json:"saves_per_second"`
	PutRate           float64 `json:"puts_per_second"`
	GetRate           float64 `json:"gets_per_second"`
	FileByteRate      float64 `json:"file_mb_per_second"`
	ObjectByteRate    float64 `json:"object_mb_per_second"`

	Save          bench.Latency            `json:"save"`
	Stat          bench.Latency            `json:"stat"`
	CachedRead    bench.Latency            `json:"cached_read"`
	Read          bench.Latency            `json:"read"`
	StartDelay    bench.Latency            `json:"start_delay"`
	CacheHitRate  float64                  `json:"cache_hit_rate,omitempty"`
	NetworkFloor  map[string]bench.Latency `json:"network_floor,omitempty"`
	MountToBucket bench.Latency            `json:"mount_to_bucket"`
	BucketToMount bench.Latency            `json:"bucket_to_mount"`
	FeedDelayMs   int64                    `json:"injected_feed_delay_ms"`
	Actions       map[string]bench.Latency `json:"actions"`
	// SlowestActionMs is the longest whole action on a mount. WorstImportLagMs includes FeedDelayMs.
	SlowestActionMs  float64 `json:"slowest_action_ms"`
	WorstImportLagMs float64 `json:"worst_import_lag_ms"`

	// Each trend holds the median of the second quarter of the run and that of the last quarter.
	VisibilityTrendMs [2]int64 `json:"visibility_trend_ms"`
	QueuedEventsTrend [2]int64 `json:"queued_events_trend"`
	// OverrunMs is how long after the end of the schedule the last action finished.
	OverrunMs int64 `json:"overrun_ms"`
	// LongestSlowPeriod is the longest sequence of seconds that each missed the save or stat limit.
	LongestSlowPeriod int      `json:"longest_slow_period_seconds"`
	Timeline          Timeline `json:"timeline"`

	Cores                map[string]float64 `json:"cores"`
	CPUPerOperation      map[string]float64 `json:"cpu_us_per_file_operation"`
	CPUPerAction         map[string]float64 `json:"cpu_us_per_action,omitempty"`
	DiskByteRates        map[string]float64 `json:"disk_mb_per_second"`
	PrivateMiB           map[string]uint64  `json:"private_mib"`
	PeakResidentMiB      map[string]uint64  `json:"peak_resident_mib"`
	BucketRequests       map[string]int64   `json:"gateway_bucket_requests"`
	DailyPrice           map[string]float64 `json:"bucket_dollars_per_day"`
	RetainedCopies       RetainedCopies     `json:"retained_copies"`
	WriteRequestsPerSave float64            `json:"bucket_writes_per_save"`
	ReadRequestsPerPut   float64            `json:"bucket_heads_and_lists_per_put"`
	GetRequestsPerRead   float64            `json:"bucket_gets_per_read"`

	DroppedActions    int64   `json:"dropped_actions,omitempty"`
	FinalChecks       int     `json:"final_checks"`
	FinalCheckSeconds float64 `json:"final_check_seconds"`
	*bench.Problems
	MissedLimits []string `json:"missed_limits"`
	WithinLimits bool     `json:"within_limits"`
}

// BuildReport derives the figures, and compares them with the limits.
func (r *Results) BuildReport() *Report {
	report := &Report{
		Parameters: r.Parameters, Mounts: r.MountCount, PreparedDocuments: r.PreparedDocuments,
		Save: r.Save.Summarize(), Stat: r.Actions[statAction].Summarize(), CachedRead: r.CachedRead.Summarize(),
		MountToBucket: r.Visibility[fileSide].Summarize(), BucketToMount: r.Visibility[objectSide].Summarize(),
		Read: r.Actions[readAction].Summarize(), StartDelay: r.StartDelay.Summarize(),
		NetworkFloor:      map[string]bench.Latency{},
		FinalCheckSeconds: bench.ComputeRatio(r.FinalCheckTime, time.Second),
		FeedDelayMs:       r.FeedDelay.Milliseconds(),
		VisibilityTrendMs: computeTrend(r.Timeline, func(second Second) int64 {
			return slices.Max(second.MaxVisibilityMs[:])
		}),
		QueuedEventsTrend: computeTrend(r.Timeline, func(second Second) int64 { return second.QueuedEvents }),
		OverrunMs:         r.Elapsed.Milliseconds() - int64(1000*r.Parameters.DurationSeconds),
		LongestSlowPeriod: findLongestSlowPeriod(r.Timeline),
		Timeline:          r.summarizeTimeline(),
		Actions:           map[string]bench.Latency{}, Cores: map[string]float64{}, CPUPerOperation: map[string]float64{},
		PrivateMiB: r.Usage.PrivateMiB, PeakResidentMiB: r.Usage.PeakResidentMiB,
		BucketRequests: r.BucketRequests, FinalChecks: r.FinalChecks, DroppedActions: r.DroppedActions, Problems: &r.Problems,
		RetainedCopies: r.RetainedCopies, CPUPerAction: map[string]float64{}, DiskByteRates: map[string]float64{},
	}
	var counts [actionKindCount]int64
	var operationCount, actionCount int64
	for kind, definition := range actionDefinitions {
		latency := r.Actions[kind].Summarize()
		report.Actions[definition.name], counts[kind] = latency, latency.Count
		operationCount += latency.Count * definition.callCount
		actionCount += latency.Count * min(definition.callCount, 1)
		if definition.callCount > 0 {
			report.SlowestActionMs = max(report.SlowestActionMs, latency.Max)
		}
	}
	report.WorstImportLagMs = report.BucketToMount.Max
	saveCount := counts[editAction] + counts[raceAction] + counts[createAction] + counts[replaceAction]
	putCount := counts[putNewAction] + counts[overwriteAction] + counts[raceAction]
	seconds := r.Elapsed.Seconds()
	report.FileOperationRate, report.ActionRate = bench.ComputeRatio(operationCount,
		seconds), bench.ComputeRatio(actionCount, seconds)
	report.SaveRate, report.PutRate = bench.ComputeRatio(saveCount, seconds), bench.ComputeRatio(putCount, seconds)
	report.GetRate = bench.ComputeRatio(counts[getAction], seconds)
	report.FileByteRate, report.ObjectByteRate = bench.ComputeRatio(r.Bytes[fileSide],
		seconds*1e6), bench.ComputeRatio(r.Bytes[objectSide], seconds*1e6)
	for kind, cpuSeconds := range r.Usage.CPUSeconds {
		report.Cores[kind], report.CPUPerOperation[kind] = bench.ComputeRatio(cpuSeconds,
			seconds), bench.ComputeRatio(cpuSeconds*1e6, operationCount)
		report.DiskByteRates[kind] = bench.ComputeRatio(r.Usage.WrittenMB[kind], seconds)
		if r.Parameters.ActionRates != "" {
			requestCount := counts[putNewAction] + counts[overwriteAction] + counts[getAction]
			report.CPUPerAction[kind] = bench.ComputeRatio(cpuSeconds*1e6, actionCount+requestCount)
		}
	}
	report.DailyPrice = bench.PriceRequests(r.BucketRequests, r.Elapsed, bench.Day)
	report.WriteRequestsPerSave = bench.ComputeRatio(r.sumRequests("PutObject", "CopyObject", "DeleteObject",
		"DeleteObjects",
		"CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload"), saveCount)
	report.ReadRequestsPerPut = bench.ComputeRatio(r.sumRequests("HeadObject", "ListObjectsV2", "ListObjectVersions"),
		putCount)
	report.CacheHitRate = bench.ComputeRatio(r.Cache.ReadCount-r.Cache.MissCount, r.Cache.ReadCount)
	report.GetRequestsPerRead = bench.ComputeRatio(r.sumRequests("GetObject"),
		counts[readAction]+counts[editAction]+counts[raceAction])
	for index := range r.NetworkFloor {
		if floor := r.NetworkFloor[index].Summarize(); floor.Count > 0 {
			report.NetworkFloor[fmt.Sprint(index+1)] = floor
		}
	}
	report.MissedLimits = report.listMissedLimits()
	report.WithinLimits = len(report.MissedLimits) == 0
	return report
}

func (r *Results) sumRequests(operations ...string) (sum int64) {
	for _, operation := range operations {
		sum += r.BucketRequests[operation]
	}
	return sum
}

func (r *Report) listMissedLimits() []string {
	missed := []string{}
	checkLimit := func(name string, value float64, limit int64) {
		if value > float64(limit) {
			missed = append(missed, fmt.Sprintf("%s is %v, above %d", name, value, limit))
		}
	}
	checkLimit("save p99_ms", r.Save.P99, saveLimit.Milliseconds())
	checkLimit("stat p99_ms", r.Stat.P99, readLimit.Milliseconds())
	checkLimit("cached_read p99_ms", r.CachedRead.P99, readLimit.Milliseconds())
	checkLimit("mount_to_bucket p99_ms", r.MountToBucket.P99, visibilityLimit.Milliseconds())
	checkLimit("mount_to_bucket max_ms", r.MountToBucket.Max, bench.ConvergenceLimit.Milliseconds())
	checkLimit("bucket_to_mount p99_ms", r.BucketToMount.P99, visibilityLimit.Milliseconds()+r.FeedDelayMs)
	checkLimit("bucket_to_mount max_ms", r.BucketToMount.Max, bench.ConvergenceLimit.Milliseconds()+r.FeedDelayMs)
	// A backlog has an upward trend if it grows by a quarter, plus a quarter of a second of work.
	checkLimit("final visibility_trend_ms", float64(r.VisibilityTrendMs[1]),
		(5*r.VisibilityTrendMs[0]+time.Second.Milliseconds())/4)
	checkLimit("final queued_events_trend", float64(r.QueuedEventsTrend[1]),
		(5*r.QueuedEventsTrend[0]+int64(r.PutRate+r.SaveRate))/4)
	checkLimit("overrun_ms", float64(r.OverrunMs), time.Second.Milliseconds())
	checkLimit("violations", float64(r.Violations), 0)
	checkLimit("failed_operations", float64(r.FailedOperations), 0)
	checkLimit("dropped_actions", float64(r.DroppedActions), 0)
	return missed
}

func computeTrend(timeline []Second, getValue func(Second) int64) (medians [2]int64) {
	for index, quarter := range [][]Second{timeline[len(timeline)/4 : len(timeline)/2], timeline[len(timeline)*3/4:]} {
		var values []int64
		for _, second := range quarter {
			values = append(values, getValue(second))
		}
		if slices.Sort(values); len(values) > 0 {
			medians[index] = values[len(values)/2]
		}
	}
	return medians
}

func findLongestSlowPeriod(timeline []Second) (longest int) {
	current := 0
	for _, second := range timeline {
		if current++; 100*second.SlowSaves <= second.Saves && 100*second.SlowStats <= second.Stats {
			current = 0
		}
		longest = max(longest, current)
	}
	return longest
}
