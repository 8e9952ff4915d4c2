package replication

import (
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const confirmationPollInterval = 500 * time.Microsecond

// ConfirmLeases returns once no leader lease of this node rests on a frame that it sent before the call. That takes
// one round trip, or leaderLeaseDuration without a quorum. Reads are then safe even if the clock has omitted a pause.
func (rt *Runtime) ConfirmLeases() {
	// Only a grant that echoes a later frame is valid at that time.
	expiry := clock.Now() + leaderLeaseDuration
	isConfirmed := func() bool {
		for _, r := range rt.getReplicas() {
			lease := r.leaderLease.Load()
			if lease != nil && !lease.isValid(expiry) {
				return false
			}
		}
		return true
	}
	if isConfirmed() {
		return
	}
	rt.postEvent(func() {
		for _, p := range rt.peers {
			p.needsPromptReply = p.needsReplies && p.openFrame()
		}
	})
	delay := confirmationPollInterval
	for !isConfirmed() && clock.Now() < expiry && clock.Sleep(rt.ctx, delay) == nil {
		delay = min(2*delay, leasePollInterval)
	}
}
