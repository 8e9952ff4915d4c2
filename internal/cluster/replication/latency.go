package replication

import "time"

const (
	// latencyTimeConstant is that of the moving average. One sample has at most a quarter of its
	// weight and counts as at most maxLatencySample, so a single pause soon decays.
	latencyTimeConstant = 1500 * time.Millisecond
	maxLatencySample    = 250 * time.Millisecond
	nearbyRoundTrip     = 300 * time.Microsecond
	nearbyLifetime      = time.Second
	maxLatencyAge       = 2 * memberPingInterval

	// minStall is the lateness of a tick that getTickDelay can explain.
	minStall       = tickInterval / 2
	maxGracePeriod = 600 * time.Millisecond
	// graceDecay is subtracted at each tick, so the longest grace period lasts for 30 s.
	graceDecay = 2 * time.Millisecond
)

// latencyMeter measures the round trip from this node's loop to a peer's and back, from the frames
// that pass anyway. It includes the time for which a frame waits for a paused peer.
type latencyMeter struct {
	// echoOffset is the send time minus the arrival time of the first frame since takeEcho.
	echoOffset time.Duration
	hasEcho    bool
	// tickMaximum is the longest round trip since finishTick, or 0.
	tickMaximum         time.Duration
	average, updateTime time.Duration
	// nearbyUntil is nearbyLifetime after the last round trip below nearbyRoundTrip.
	nearbyUntil time.Duration
}

func (m *latencyMeter) recordFrame(header frameHeader, now time.Duration) {
	if !m.hasEcho {
		m.echoOffset, m.hasEcho = header.sendTime-now, true
	}
	if header.latencyEcho != 0 {
		m.tickMaximum = max(m.tickMaximum, now-header.latencyEcho, 1)
		if now-header.latencyEcho < nearbyRoundTrip {
			m.nearbyUntil = now + nearbyLifetime
		}
	}
}

// takeEcho returns the send time of the oldest unanswered frame plus the time since its arrival, or 0.
func (m *latencyMeter) takeEcho(now time.Duration) time.Duration {
	if !m.hasEcho {
		return 0
	}
	m.hasEcho = false
	return now + m.echoOffset
}

func (m *latencyMeter) finishTick(now time.Duration) {
	if m.tickMaximum > 0 {
		weight := min(now-m.updateTime, latencyTimeConstant/4)
		m.average += (min(m.tickMaximum, maxLatencySample) - m.average) * weight / latencyTimeConstant
		m.tickMaximum, m.updateTime = 0, now
	}
}

// GetPeerLatencies returns the average round trip to each peer that has answered recently.
func (rt *Runtime) GetPeerLatencies() map[NodeID]time.Duration {
	latencies := map[NodeID]time.Duration{}
	// A closed runtime has no peers.
	_ = rt.callOnLoop(func() error {
		for node, peer := range rt.peers {
			if rt.now-peer.latency.updateTime < maxLatencyAge {
				latencies[node] = peer.latency.average
			}
		}
		return nil
	})
	return latencies
}

// stallMeter measures how late the loop's own ticks are. A node that is short of CPU cannot tell a
// failed peer from a delayed one, so it waits longer before it campaigns or steps down.
type stallMeter struct{ tickTime, gracePeriod time.Duration }

func (m *stallMeter) recordTick(now time.Duration) {
	if m.tickTime != 0 {
		stall := now - m.tickTime - tickInterval - minStall
		m.gracePeriod = min(max(m.gracePeriod-graceDecay, 4*stall, 0), maxGracePeriod)
	}
	m.tickTime = now
}

func (m *stallMeter) getGracePeriod() time.Duration { return m.gracePeriod }
