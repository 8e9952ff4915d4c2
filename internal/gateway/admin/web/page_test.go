package web

import (
	"math"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChartLeavesGapsForUnknownPeriods(t *testing.T) {
	makePoint := func(seconds time.Duration, shards ...uint32) point {
		sample := &nodeSample{Shards: shards, Values: slices.Repeat([]float64{7}, int(seriesCount))}
		return point{seconds * time.Second, combineSamples([]*nodeSample{sample}, 2)}
	}
	points := []point{makePoint(5, 1, 2), makePoint(10, 1, 2), makePoint(15, 1), makePoint(20, 1, 2), makePoint(50, 1, 2)}
	expected := line{"imports", 7, "M5.0 -7.000h0L10.0 -7.000M20.0 -7.000h0M50.0 -7.000h0"}
	require.Equal(t, expected, buildChart(chartDefinitions[0], points, 51*time.Second).Lines[0])
	require.True(t, math.IsNaN(buildChart(chartDefinitions[0], points, 90*time.Second).Lines[0].Latest))
}

func TestLatencyQuantilesCoverAllGateways(t *testing.T) {
	bounds := []float64{0.001, 0.002, 0.004}
	values := combineSamples([]*nodeSample{
		{Shards: []uint32{1}, CallBounds: bounds, CallRates: []float64{2, 75, 75}},
		{Shards: []uint32{2}, CallBounds: bounds, CallRates: []float64{0, 23, 25}},
	}, 2)
	require.InDelta(t, 1.5, values[seriesMedianLatency], 0.001)
	require.InDelta(t, 3, values[seriesTailLatency], 0.001)
	require.True(t, math.IsNaN(estimateQuantile(0.5, bounds, []float64{0, 0, 0})))
}

func TestQuotedPathIsOneShellWord(t *testing.T) {
	const path = "it's a \"name\" with $HOME, `pwd`, * and \\ \n\x1b\u202e é"
	require.NotRegexp(t, `\pC`, quotePath(path))
	output, err := exec.Command("bash", "-c", "printf '[%s]' "+quotePath(path)).Output()
	require.NoError(t, err)
	require.Equal(t, "[/"+path+"]", string(output))
}

func TestNamesCannotChangeTheDirectionOfText(t *testing.T) {
	require.Equal(t, `scan\u202efdp.exe é`, escapeName("scan\u202efdp.exe é"))
}
