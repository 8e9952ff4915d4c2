package scenario

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
)

const (
	// The gateways have recovered once every later second has a stat p99 of at most recoveredLatency, or of
	// recoveredFactor times the worst one before the surge.
	recoveredLatency = 100 * time.Millisecond
	recoveredFactor  = 2
	electionMetric   = "duplexfs_raft_elections_won_total"
	campaignMetric   = "duplexfs_raft_campaigns_total"
	eventMetric      = "duplexfs_events_processed_total"
)

// SurgeReport holds the figures of RunSurge. The rates are per second, and count what ended during the surge.
type SurgeReport struct {
	*OverloadReport
	Goodput     float64            `json:"surge_file_operations_per_second"`
	ActionRates map[string]float64 `json:"surge_actions_per_second"`
	EventRate   float64            `json:"surge_events_per_second"`
	// LowestHostShare is the goodput of the host with the least, divided by the mean.
	LowestHostShare float64 `json:"lowest_host_share"`
	// ElectionCount includes transfers of leadership. CampaignCount is 0 unless a leader has lapsed.
	ElectionCount int `json:"elections"`
	CampaignCount int `json:"campaigns"`
	// RecoverySeconds is nil if the gateways have not recovered by the end of the run.
	RecoverySeconds *int `json:"recovery_seconds"`
}

// surgeMeter counts the actions of hosts. It is safe for concurrent use.
type surgeMeter struct {
	start, end time.Duration

	mutex          sync.Mutex
	actionCounts   map[string]int64
	hostCallCounts []int64
	// statLatencies is indexed by the second of the scheduled start.
	statLatencies []bench.Histogram
}

// RunSurge is RunOverload with the load multiplied from a sixth to two thirds of its duration.
func RunSurge(
	ctx context.Context, config claims.Config, coreCount int, fileFactor, objectFactor float64,
) (*SurgeReport, error) {
	if config.Duration < 6*time.Second {
		return nil, errors.New("a surge needs a --duration of at least 6s")
	}
	meter := &surgeMeter{
		start: config.Duration / 6, end: config.Duration * 2 / 3, actionCounts: map[string]int64{},
		hostCallCounts: make([]int64, max(config.InProcessHostCount, len(config.Cluster.Mounts), 1)),
		statLatencies:  make([]bench.Histogram, (config.Duration-1)/time.Second+1),
	}
	config.Surge = &claims.Surge{
		Start: meter.start, End: meter.end, FileFactor: fileFactor, ObjectFactor: objectFactor,
		ObserveAction: meter.recordAction,
	}
	report := &SurgeReport{}
	config.DuringLoad = func(ctx context.Context) error {
		startTime := time.Now()
		var samples []map[string]float64
		for _, offset := range []time.Duration{meter.start, meter.end, config.Duration} {
			_ = clock.Sleep(ctx, offset-time.Since(startTime))
			sample, err := bench.SumMetrics(config.Cluster.Gateways)
			if err != nil {
				return err
			}
			samples = append(samples, sample)
		}
		report.EventRate = meter.computeRate(int64(samples[1][eventMetric] - samples[0][eventMetric]))
		report.ElectionCount = int(samples[2][electionMetric] - samples[0][electionMetric])
		report.CampaignCount = int(samples[2][campaignMetric] - samples[0][campaignMetric])
		return nil
	}
	var err error
	report.OverloadReport, err = RunOverload(ctx, config, coreCount)
	if err != nil {
		return nil, err
	}
	meter.fillReport(report)
	return report, nil
}

func (m *surgeMeter) recordAction(action claims.FinishedAction) {
	if action.Name == "stat" {
		m.statLatencies[action.Offset/time.Second].Record(action.Latency)
	}
	if end := action.Offset + action.Latency; end < m.start || end >= m.end {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.actionCounts[action.Name]++
	m.hostCallCounts[action.HostIndex] += action.CallCount
}

func (m *surgeMeter) computeRate(count int64) float64 {
	return bench.ComputeRatio(count, (m.end - m.start).Seconds())
}

func (m *surgeMeter) fillReport(report *SurgeReport) {
	var callCount int64
	for _, count := range m.hostCallCounts {
		callCount += count
	}
	report.Goodput, report.ActionRates = m.computeRate(callCount), map[string]float64{}
	for name, count := range m.actionCounts {
		report.ActionRates[name] = m.computeRate(count)
	}
	meanCount := float64(max(callCount, 1)) / float64(len(m.hostCallCounts))
	report.LowestHostShare = bench.ComputeRatio(slices.Min(m.hostCallCounts), meanCount)
	report.RecoverySeconds = m.findRecoveryTime()
}

func (m *surgeMeter) findRecoveryTime() *int {
	limitMs := float64(recoveredLatency.Milliseconds())
	// The caches are cold in the first half of the time before the surge.
	for second := m.start / time.Second / 2; second < m.start/time.Second; second++ {
		limitMs = max(limitMs, recoveredFactor*m.statLatencies[second].Summarize().P99)
	}
	firstSecond, second := int(m.end/time.Second), len(m.statLatencies)
	for ; second > firstSecond; second-- {
		latency := m.statLatencies[second-1].Summarize()
		if latency.Count == 0 || latency.P99 > limitMs {
			break
		}
	}
	if second == len(m.statLatencies) {
		return nil
	}
	return new(second - firstSecond)
}
