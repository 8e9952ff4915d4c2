package web

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	sampleInterval = 5 * time.Second
	maxSampleCount = 120
)

var historyMethod = rpc.NewMethod[wire.Empty, samples](510, "admin.history")

// history holds this process's recent values of the charted metrics.
type history struct{ latest atomic.Pointer[samples] }

func (h *history) serveSamples(context.Context, *rpc.Conn, *wire.Empty) (*samples, error) {
	return h.latest.Load(), nil
}

func (h *history) recordSamples(ctx context.Context) {
	recorded := &samples{}
	previous, previousTime := readMetrics(), clock.Now()
	for clock.Sleep(ctx, sampleInterval) == nil {
		current, now := readMetrics(), clock.Now()
		next := &samples{map[string][]float64{}}
		for _, chart := range chartDefinitions {
			for _, line := range chart.lines {
				value, older := current[line.metric], recorded.Values[line.metric]
				if chart.isRate {
					value = (value - previous[line.metric]) / (now - previousTime).Seconds()
				}
				next.Values[line.metric] = append([]float64{value}, older[:min(len(older), maxSampleCount-1)]...)
			}
		}
		h.latest.Store(next)
		recorded, previous, previousTime = next, current, now
	}
}

// readMetrics returns each metric summed over its labels. The value of a histogram is its count.
func readMetrics() map[string]float64 {
	families, _ := prometheus.DefaultGatherer.Gather() // after an error it returns the intact metrics
	values := make(map[string]float64, len(families))
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			values[family.GetName()] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return values
}
