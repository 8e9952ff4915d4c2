package web

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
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
	seriesFailedCalls
	seriesTransferLatency
	seriesCount
)

// counters holds cumulative metrics of this process.
type counters struct {
	time                                 time.Duration
	imports, exports, calls, failedCalls float64
	// callCounts is a cumulative histogram of the calls that wait for no other host and no export.
	callBounds, callCounts []float64
	// transferCounts is callCounts for reads and writes of content, which are too few to show in its quantiles.
	transferCounts []float64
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
			case "duplexfs_mount_call_errors_total":
				result.failedCalls += metric.GetCounter().GetValue()
			case "duplexfs_mount_call_seconds":
				result.addCalls(metric.GetLabel()[0].GetValue(), metric.GetHistogram())
			}
		}
	}
	return result
}

// addCalls counts the calls above the greatest bound of histogram as if they had taken just that long.
func (c *counters) addCalls(method string, histogram *dto.Histogram) {
	var bounds, counts []float64
	for _, bucket := range histogram.GetBucket() {
		bounds, counts = append(bounds, bucket.GetUpperBound()), append(counts, float64(bucket.GetCumulativeCount()))
	}
	totalCount := float64(histogram.GetSampleCount())
	c.callBounds, counts = append(bounds, slices.Max(bounds)), append(counts, totalCount)
	c.calls += totalCount
	if !strings.Contains(method, "await") {
		c.callCounts = addElements(c.callCounts, counts)
	}
	if method == mountrpc.ReadExtent.Name || method == mountrpc.WriteChunk.Name {
		c.transferCounts = addElements(c.transferCounts, counts)
	}
}

// addElements adds values to sums, which it extends if necessary.
func addElements(sums, values []float64) []float64 {
	sums = append(sums, make([]float64, max(0, len(values)-len(sums)))...)
	for index, value := range values {
		sums[index] += value
	}
	return sums
}

func computeRates(previous, current []float64, seconds float64) (rates []float64) {
	for index, count := range previous {
		rates = append(rates, (current[index]-count)/seconds)
	}
	return rates
}

// makeSample describes this gateway between two readings of its counters.
func makeSample(ctx context.Context, syncer *reconcile.Service, previous, current *counters) *nodeSample {
	report, seconds := syncer.GetStatus(ctx), (current.time - previous.time).Seconds()
	total := report.SumShards()
	sample := &nodeSample{CallBounds: current.callBounds, Values: []float64{
		seriesImports:       (current.imports - previous.imports) / seconds,
		seriesExports:       (current.exports - previous.exports) / seconds,
		seriesCalls:         (current.calls - previous.calls) / seconds,
		seriesImportLag:     max(report.FeedLag, total.ImportLag).Seconds(),
		seriesExportLag:     total.ExportLag.Seconds(),
		seriesImportBacklog: float64(total.ImportBacklog),
		seriesExportBacklog: float64(total.ExportBacklog),
		seriesMoveBacklog:   float64(total.MoveBacklog),
		seriesFailedCalls:   (current.failedCalls - previous.failedCalls) / seconds,
	}}
	if !report.IsFeedLagKnown {
		sample.Values[seriesImportLag] = math.NaN()
	}
	sample.CallRates = computeRates(previous.callCounts, current.callCounts, seconds)
	sample.TransferRates = computeRates(previous.transferCounts, current.transferCounts, seconds)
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
	var callBounds, callRates, transferRates []float64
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
		callRates = addElements(callRates, sample.CallRates)
		transferRates = addElements(transferRates, sample.TransferRates)
		if len(sample.CallBounds) > len(callBounds) {
			callBounds = sample.CallBounds
		}
	}
	if len(shards) < shardCount {
		return slices.Repeat([]float64{math.NaN()}, len(values))
	}
	values[seriesMedianLatency] = 1000 * estimateQuantile(0.5, callBounds, callRates)
	values[seriesTailLatency] = 1000 * estimateQuantile(0.99, callBounds, callRates)
	values[seriesTransferLatency] = 1000 * estimateQuantile(0.99, callBounds, transferRates)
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
