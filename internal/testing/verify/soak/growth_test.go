package soak

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingGrowthIsAFinding(t *testing.T) {
	for name, test := range map[string]struct {
		goroutines    [periodCount]float64
		restartPeriod int
		expected      string
	}{
		"noise": {goroutines: [...]float64{90, 100, 120, 100, 110, 100, 115, 120}},
		"fault": {goroutines: [...]float64{100, 100, 100, 100, 100, 100, 100, 1900}},
		"step": {
			goroutines: [...]float64{100, 1900, 1900, 1900, 1900, 1900, 1900, 1900},
			expected:   "goroutines of gateway g grew by 1800",
		},
		"leak": {
			goroutines: [...]float64{100, 120, 140, 160, 180, 200, 220, 240}, expected: "goroutines of gateway g grew by 120",
		},
		"early restart": {restartPeriod: 1},
		"late restart":  {restartPeriod: 5, expected: "no gateway ran"},
	} {
		t.Run(name, func(t *testing.T) {
			gateway, mount := &process{kind: "gateway", name: "g"}, &process{kind: "mount"}
			var startTime float64
			for period, count := range test.goroutines {
				if period == test.restartPeriod {
					startTime++
				}
				gateway.addSample(period, map[string]float64{"go_goroutines": count, "process_start_time_seconds": startTime})
				mount.addSample(period, nil)
			}
			var report Report
			if report.checkGrowth([]*process{gateway, mount}, 0); test.expected == "" {
				require.Empty(t, report.Findings)
				return
			}
			require.Len(t, report.Findings, 1)
			require.Contains(t, report.Findings[0], test.expected)
		})
	}
}
