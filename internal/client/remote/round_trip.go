package remote

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	// maxRoundTripSample keeps one stalled call from dominating the estimate.
	maxRoundTripSample = 250 * time.Millisecond
	// nearRoundTrip is the round trip below which predicting a lookup costs about as much time as it saves.
	// It includes the 0.35 ms for which a busy gateway leaves a request unread.
	nearRoundTrip = 900 * time.Microsecond
	nearLifetime  = time.Hour
)

// roundTripEstimator tracks the latency of calls that never wait for a commit or the bucket, with the
// smoothing of RFC 6298.
type roundTripEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	// nearUntil is on clock.Now. One fast reply shows that a node is near, whereas mean rises with the load.
	nearUntil map[membership.NodeID]time.Duration
}

// recordReply notes the times, on clock.Now, of a call of any kind to node.
func (e *roundTripEstimator) recordReply(node membership.NodeID, sendTime, receiveTime time.Duration) {
	if receiveTime-sendTime >= nearRoundTrip {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.nearUntil == nil {
		e.nearUntil = map[membership.NodeID]time.Duration{}
	}
	e.nearUntil[node] = receiveTime + nearLifetime
}

// isNear reports whether node has recently answered within nearRoundTrip.
func (e *roundTripEstimator) isNear(node membership.NodeID, now time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return now < e.nearUntil[node]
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
