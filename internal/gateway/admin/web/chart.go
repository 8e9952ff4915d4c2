package web

import (
	"fmt"
	"math"
	"time"
)

// The size of a chart's coordinate system, as in page.html.
const chartWidth, chartHeight = 300, 100

type lineDefinition struct{ label, metric string }

type chartDefinition struct {
	title  string
	isRate bool
	// combine merges the values of two gateways.
	combine func(left, right float64) float64
	lines   []lineDefinition
}

func addValues(left, right float64) float64 { return left + right }

var chartDefinitions = []chartDefinition{
	{"Throughput (per second)", true, addValues, []lineDefinition{
		{"imports", "duplexfs_imports_total"}, {"exports", "duplexfs_exports_total"}, {"mount calls", "duplexfs_mount_call_seconds"},
	}},
	{"Lag (seconds)", false, math.Max, []lineDefinition{
		{"import", "duplexfs_feed_lag_seconds"}, {"export", "duplexfs_export_lag_seconds"},
	}},
	{"Backlog (keys)", false, addValues, []lineDefinition{
		{"import", "duplexfs_import_backlog_keys"}, {"export", "duplexfs_export_backlog_keys"}, {"move", "duplexfs_move_backlog_keys"},
	}},
}

type chart struct {
	Title string
	// NeedsAllShards is set if the values mean nothing while a shard does not report.
	NeedsAllShards bool
	// Limit is the value at the top edge, and Span the time between the left and the right edge.
	Limit float64
	Span  time.Duration
	Lines []line
}

type line struct {
	Label  string
	Latest float64
	// Points is the attribute of an SVG polyline.
	Points string
}

// buildChart aligns the gateways' samples by age, so that their clocks do not matter. An element of nodes may be nil.
func buildChart(definition chartDefinition, nodes []*samples) chart {
	series := make([][]float64, len(definition.lines))
	peak, sampleCount := 1.0, 2
	for lineIndex, lineDefinition := range definition.lines {
		values := []float64{0}
		for _, node := range nodes {
			if node == nil {
				continue
			}
			for age, value := range node.Values[lineDefinition.metric] {
				if age == len(values) {
					values = append(values, 0)
				}
				values[age] = definition.combine(values[age], value)
				peak = max(peak, values[age])
			}
		}
		series[lineIndex], sampleCount = values, max(sampleCount, len(values))
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(peak)))
	result := chart{
		Title: definition.title, NeedsAllShards: !definition.isRate,
		Limit: math.Ceil(peak/magnitude) * magnitude, Span: time.Duration(sampleCount-1) * sampleInterval,
	}
	for lineIndex, values := range series {
		var points []byte
		for age, value := range values {
			points = fmt.Appendf(points, "%.1f,%.1f ", chartWidth*(1-float64(age)/float64(sampleCount-1)), chartHeight*(1-value/result.Limit))
		}
		result.Lines = append(result.Lines, line{definition.lines[lineIndex].label, values[0], string(points)})
	}
	return result
}
