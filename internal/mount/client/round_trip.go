package client

import (
	"sync"
	"time"
)

// maxRoundTripSample keeps one stalled call from dominating the estimate.
const maxRoundTripSample = 250 * time.Millisecond

// roundTripEstimator tracks the latency of calls that never wait for a commit or the bucket, with the
// smoothing of RFC 6298.
type roundTripEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	sample = min(sample, maxRoundTripSample)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/4
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// getEstimate returns the typical round trip, and one that few calls exceed. Both are 0 without a sample.
func (e *roundTripEstimator) getEstimate() (mean, upperBound time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.mean, e.mean + 4*e.deviation
}

// awaitClose reports whether done is closed within timeout.
func awaitClose(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	default:
	}
	if timeout <= 0 {
		return false
	}
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
