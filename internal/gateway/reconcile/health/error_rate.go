package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	probesPerRound = 8
	// maxFailedRoundCount is the number of consecutive rounds with a majority of failed probes at which most requests
	// count as failing.
	maxFailedRoundCount = 5
)

// AreMostRequestsFailing reports whether over half of the recent requests got a server error or no response, whatever
// their keys.
func (m *Monitor) AreMostRequestsFailing() bool { return m.areMostRequestsFailing.Load() }

// monitorErrorRate covers the faults whose occasional answers keep the contact with the bucket. It starts
// to probe when most of the gateway's own requests fail. Only a round without any failure ends the impairment.
func (m *Monitor) monitorErrorRate(ctx context.Context) {
	for failedRoundCount := 0; clock.Sleep(ctx, transferProbeInterval) == nil; {
		if m.bucket.TakeFailureBalance() <= 0 && failedRoundCount == 0 {
			continue
		}
		switch failures := m.sendProbeRound(ctx); {
		case len(failures) > probesPerRound/2:
			if failedRoundCount++; failedRoundCount == maxFailedRoundCount {
				slog.Warn("most requests to the bucket are failing", "error", failures[0])
			}
		case len(failures) == 0 || failedRoundCount < maxFailedRoundCount:
			failedRoundCount = 0
		}
		m.areMostRequestsFailing.Store(failedRoundCount >= maxFailedRoundCount)
	}
}

func (m *Monitor) sendProbeRound(ctx context.Context) (failures []error) {
	ctx, cancel := context.WithTimeout(ctx, transferProbeTimeout)
	defer cancel()
	results := make([]error, probesPerRound)
	var probes sync.WaitGroup
	for index := range results {
		probes.Go(func() { results[index] = m.bucket.ProbeAvailability(ctx) })
	}
	probes.Wait()
	return slices.DeleteFunc(results, func(err error) bool { return err == nil })
}
