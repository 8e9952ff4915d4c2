package web

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// series identifies one line of a chart.
type series int

const (
	seriesImports series = iota
	seriesExports
	seriesCalls
	seriesMedianLatency
	seriesTailLatency
	seriesImportLag
	seriesExportLag
	seriesImportBacklog
	seriesExportBacklog
	seriesMoveBacklog
	seriesCount
)

// counters holds cumulative metrics of this process.
type counters struct {
	time                    time.Duration
	imports, exports, calls float64
	// callCounts is a cumulative histogram of the calls that wait for no other host and no export.
	callBounds, callCounts []float64
}

func readCounters() *counters {
	result := &counters{time: clock.Now()}
	families, _ := prometheus.DefaultGatherer.Gather() // after an error it returns the intact metrics
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch family.GetName() {
			case "duplexfs_imports_total":
				result.imports += metric.GetCounter().GetValue()
			case "duplexfs_exports_total":
				result.exports += metric.GetCounter().GetValue()
			case "duplexfs_mount_call_seconds":
				histogram := metric.GetHistogram()
				if result.calls += float64(histogram.GetSampleCount()); strings.Contains(metric.GetLabel()[0].GetValue(), "await") {
					continue
				}
				for index, bucket := range histogram.GetBucket() {
					if index == len(result.callCounts) {
						result.callBounds, result.callCounts = append(result.callBounds, bucket.GetUpperBound()), append(result.callCounts, 0)
					}
					result.callCounts[index] += float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return result
}

// makeSample describes this gateway between two readings of its counters.
func makeSample(ctx context.Context, syncer *reconcile.Service, previous, current *counters) *nodeSample {
	report, seconds := syncer.GetStatus(ctx), (current.time - previous.time).Seconds()
	total := report.SumShards()
	sample := &nodeSample{CallBounds: current.callBounds, Values: []float64{
		seriesImports:       (current.imports - previous.imports) / seconds,
		seriesExports:       (current.exports - previous.exports) / seconds,
		seriesCalls:         (current.calls - previous.calls) / seconds,
		seriesImportLag:     report.FeedLag.Seconds(),
		seriesExportLag:     total.ExportLag.Seconds(),
		seriesImportBacklog: float64(total.ImportBacklog),
		seriesExportBacklog: float64(total.ExportBacklog),
		seriesMoveBacklog:   float64(total.MoveBacklog),
	}}
	if !report.IsFeedLagKnown {
		sample.Values[seriesImportLag] = math.NaN()
	}
	for index, count := range previous.callCounts {
		sample.CallRates = append(sample.CallRates, (current.callCounts[index]-count)/seconds)
	}
	for _, shard := range report.Shards {
		if shard.IsLagKnown {
			sample.Shards = append(sample.Shards, uint32(shard.Shard))
		}
	}
	return sample
}

// combineSamples returns the values of the cluster. All are unknown unless samples cover every shard.
func combineSamples(samples []*nodeSample, shardCount int) []float64 {
	values, shards := make([]float64, seriesCount), map[uint32]bool{}
	var callBounds, callRates []float64
	for _, sample := range samples {
		for _, shard := range sample.Shards {
			shards[shard] = true
		}
		for index, value := range sample.Values {
			if series(index) == seriesImportLag || series(index) == seriesExportLag {
				values[index] = max(values[index], value)
			} else {
				values[index] += value
			}
		}
		for index, rate := range sample.CallRates {
			if index == len(callRates) {
				callBounds, callRates = sample.CallBounds, append(callRates, 0)
			}
			callRates[index] += rate
		}
	}
	if len(shards) < shardCount {
		return slices.Repeat([]float64{math.NaN()}, len(values))
	}
	values[seriesMedianLatency] = 1000 * estimateQuantile(0.5, callBounds, callRates)
	values[seriesTailLatency] = 1000 * estimateQuantile(0.99, callBounds, callRates)
	return values
}

// estimateQuantile interpolates in a cumulative histogram. It returns NaN for an empty one.
func estimateQuantile(quantile float64, bounds, counts []float64) float64 {
	var lowerBound, lowerCount float64
	for index, count := range counts {
		if rank := quantile * counts[len(counts)-1]; count > 0 && count >= rank {
			return lowerBound + (bounds[index]-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bounds[index], count
	}
	return math.NaN()
}
