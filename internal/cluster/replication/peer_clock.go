package replication

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// The samples of a peer cover at least 16 s.
	clockSampleInterval = 2 * time.Millisecond
	maxClockSampleCount = 8192
)

// clockSample says that a peer's boot clock had reached peerTime when this node's showed localTime.
type clockSample struct{ peerTime, localTime time.Duration }

// peerClocks holds recent samples of each peer, oldest first. It is safe for concurrent use.
type peerClocks struct {
	mutex   sync.Mutex
	samples map[NodeID][]clockSample
}

func (p *peer) sampleClock(sendTime time.Duration) {
	if p.runtime.now-p.lastSampleTime >= clockSampleInterval {
		p.lastSampleTime = clock.Now() // Runtime.now can precede the frame's arrival.
		p.runtime.clocks.addSample(p.node, clockSample{sendTime, p.lastSampleTime})
	}
}

func (c *peerClocks) addSample(node NodeID, sample clockSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples == nil {
		c.samples = map[NodeID][]clockSample{}
	}
	samples := c.samples[node]
	if count := len(samples); count > 0 && sample.peerTime < samples[count-1].peerTime { // the peer has rebooted
		samples = nil
	}
	c.samples[node] = append(samples[max(0, len(samples)+1-maxClockSampleCount):], sample)
}

func (c *peerClocks) findLowerBound(node NodeID, localTime time.Duration) (bound time.Duration) {
	c.mutex.Lock()
	samples := c.samples[node] // addSample never overwrites an element.
	c.mutex.Unlock()
	for _, sample := range samples {
		// As for leases, the rates of two clocks may differ by 10%.
		elapsed := localTime - sample.localTime
		bound = max(bound, sample.peerTime+elapsed-elapsed.Abs()/9)
	}
	return bound
}

// BoundPeerClock returns a time that the boot clock of node had reached when this node's showed
// localTime, or 0. Its error is about the latency of a frame.
func (rt *Runtime) BoundPeerClock(node NodeID, localTime time.Duration) time.Duration {
	return rt.clocks.findLowerBound(node, localTime)
}
