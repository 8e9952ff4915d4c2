package remote

import (
	"sync"
	"sync/atomic"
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
	nearSlotCount = 256
)

// roundTripEstimator tracks the latency of calls that never wait for a commit or the bucket, with the
// smoothing of RFC 6298.
type roundTripEstimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
	// nearUntil has times on clock.Now, by node id. One fast reply shows that a node is near, whereas mean rises with
	// the load. Nodes that share an element share the prediction.
	nearUntil [nearSlotCount]atomic.Int64
}

// recordReply notes the times, on clock.Now, of a call of any kind to node.
func (e *roundTripEstimator) recordReply(node membership.NodeID, sendTime, receiveTime time.Duration) {
	if receiveTime-sendTime < nearRoundTrip {
		e.nearUntil[node%nearSlotCount].Store(int64(receiveTime + nearLifetime))
	}
}

// isNear reports whether node has recently answered within nearRoundTrip.
func (e *roundTripEstimator) isNear(node membership.NodeID, now time.Duration) bool {
	return int64(now) < e.nearUntil[node%nearSlotCount].Load()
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
