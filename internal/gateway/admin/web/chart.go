package web

import (
	"fmt"
	"math"
	"time"
)

type lineDefinition struct {
	label  string
	series series
}

type chartDefinition struct {
	id, title string
	lines     []lineDefinition
}

var chartDefinitions = []chartDefinition{
	{"throughput", "Throughput (per second)", []lineDefinition{
		{"imports", seriesImports}, {"exports", seriesExports}, {"calls", seriesCalls},
		{"failed calls", seriesFailedCalls},
	}},
	{"latency", "Mount call latency (ms)", []lineDefinition{
		{"median", seriesMedianLatency}, {"99th percentile", seriesTailLatency},
		{"99th percentile of transfers", seriesTransferLatency},
	}},
	{"lag", "Lag (seconds)", []lineDefinition{{"import", seriesImportLag}, {"export", seriesExportLag}}},
	{
		"backlog", "Backlog (keys)",
		[]lineDefinition{{"import", seriesImportBacklog}, {"export", seriesExportBacklog}, {"move", seriesMoveBacklog}},
	},
}

// chart is drawn in seconds and negated values, which ViewBox scales.
type chart struct {
	ID, Title, ViewBox string
	// Limit is the value at the top edge.
	Limit       float64
	MinuteCount int
	Lines       []line
}

type line struct {
	Label  string
	Latest float64
	// Path is the data of an SVG path. It has a gap for each period without a value.
	Path string
}

func buildChart(definition chartDefinition, points []point, now time.Duration) chart {
	origin := now.Truncate(24 * time.Hour) // browsers have single precision
	result, peak := chart{ID: definition.id, Title: definition.title, MinuteCount: 1}, 1.0
	for _, lineDefinition := range definition.lines {
		var path []byte
		previous, previousTime := math.NaN(), now
		for _, point := range points {
			value := point.Values[lineDefinition.series]
			if !math.IsNaN(value) {
				format := "L%.1f %.3f"
				if math.IsNaN(previous) || point.Time-previousTime > maxSampleAge {
					format = "M%.1f %.3fh0" // the empty segment makes a single point visible
				}
				path, peak = fmt.Appendf(path, format, (point.Time-origin).Seconds(), -value), max(peak, value)
			}
			previous, previousTime = value, point.Time
		}
		if now-previousTime > maxSampleAge {
			previous = math.NaN()
		}
		result.Lines = append(result.Lines, line{lineDefinition.label, previous, string(path)})
	}
	if len(points) > 0 {
		result.MinuteCount = min(int((now-points[0].Time)/time.Minute)+1, int(historySpan/time.Minute))
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(peak)))
	result.Limit = math.Ceil(peak/magnitude) * magnitude
	seconds := 60 * float64(result.MinuteCount)
	result.ViewBox = fmt.Sprintf("%.1f %g %g %g", (now-origin).Seconds()-seconds, -result.Limit, seconds, result.Limit)
	return result
}
