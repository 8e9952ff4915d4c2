package soak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// relativeTolerance and absoluteTolerances bound Trend.Growth.
	relativeTolerance = 0.25
	// diskBytesPerWrite covers the entry and the key record of a new file. The workload keeps adding files.
	diskBytesPerWrite = 512
)

var absoluteTolerances = map[string]float64{
	memoryResource: 32, heapResource: 16, diskResource: 128, goroutineResource: 32, descriptorResource: 8,
}

// Trend is the use of one resource by one process.
type Trend struct {
	Process string `json:"process"`
	// Minimums holds the smallest sample of each eighth of the run. A fault raises the use for a while; a leak raises its
	// minimum.
	Minimums [periodCount]float64 `json:"minimums"`
	// Growth is the minimum of the last quarter less that of the second, because caches fill during the first.
	// Goroutines are no cache, so their growth counts from the first.
	Growth    float64 `json:"growth"`
	Tolerance float64 `json:"tolerance"`
}

// computeTrend returns false unless the process has run since the first quarter, and has answered in each later period.
func (p *process) computeTrend(resource string, writeCount float64) (Trend, bool) {
	trend := Trend{Process: p.name}
	for period, samples := range p.samplesByResource[resource] {
		if len(samples) > 0 {
			trend.Minimums[period] = math.Round(slices.Min(samples))
		} else if period > 0 {
			return trend, false
		}
	}
	early := slices.Min(trend.Minimums[periodCount/4 : periodCount/2])
	if resource == goroutineResource {
		early = min(early, cmp.Or(trend.Minimums[0], trend.Minimums[1]))
	}
	trend.Growth = slices.Min(trend.Minimums[periodCount*3/4:]) - early
	trend.Tolerance = math.Round(max(early, 0)*relativeTolerance + absoluteTolerances[resource])
	if resource == diskResource {
		trend.Tolerance += math.Round(writeCount / 2 * diskBytesPerWrite / bytesPerMiB)
	}
	return trend, true
}

// checkGrowth fills Resources. writeCount is the number of saves and PUTs of the whole run.
func (r *Report) checkGrowth(processes []*process, writeCount float64) {
	r.Resources = map[string]map[string]Trend{"gateway": {}, "mount": {}}
	for _, process := range processes {
		for resource := range process.samplesByResource {
			worst, exists := r.Resources[process.kind][resource]
			if trend, isComplete := process.computeTrend(resource, writeCount); isComplete &&
				(!exists || trend.Growth-trend.Tolerance > worst.Growth-worst.Tolerance) {
				r.Resources[process.kind][resource] = trend
			}
		}
	}
	for kind, trends := range r.Resources {
		if len(trends) == 0 {
			r.addFinding(fmt.Errorf(
				"no %s ran and served its metrics from the first quarter to the end, so a leak cannot be ruled out", kind))
		}
		for resource, trend := range trends {
			if trend.Growth > trend.Tolerance {
				r.addFinding(fmt.Errorf("%s of %s %s grew by %v, expected at most %v", resource, kind, trend.Process, trend.Growth,
					trend.Tolerance))
			}
		}
	}
}
