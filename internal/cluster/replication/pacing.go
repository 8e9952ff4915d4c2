package replication

import (
	"sync"
	"time"
)

const (
	pacingInterval = 8 * time.Millisecond
	// fullRoundCount commands pay for a round, so they start one at once.
	fullRoundCount = 16
	// pacingThreshold is the number of commands in one tick from which a node paces. Only commands
	// that overlap with other work count, so one sequential client is never delayed.
	pacingThreshold = 40
)

// pacer decides when queued proposals enter the log. The frames, the sync and the wake-ups of one
// round cost far more CPU time than a command does, so a busy node starts only one round of
// paced proposals in each pacingInterval. An urgent proposal starts a round at once, for all of them.
type pacer struct {
	mutex sync.Mutex
	// replicas lists those with queued proposals.
	replicas    []*replica
	hasUrgent   bool
	queuedCount int
	// isHolding is set while timer is certain to wake the loop.
	isHolding bool

	// The remaining fields belong to the loop.
	timer        *time.Timer
	releaseTime  time.Duration
	commandCount int
	isBusy       bool
}

func (rt *Runtime) scheduleProposal(r *replica, isFirstOfReplica, isUrgent bool) {
	p := &rt.pacer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isFirstOfReplica {
		p.replicas = append(p.replicas, r)
	}
	p.queuedCount++
	isUrgent = isUrgent || p.queuedCount == fullRoundCount
	if p.hasUrgent = p.hasUrgent || isUrgent; isUrgent || !p.isHolding {
		sendWakeup(rt.events.wake)
	}
}

// submitDueProposals ends an interval early if a sync is due anyway. That aligns the rounds of the nodes, which then share syncs.
func (rt *Runtime) submitDueProposals() {
	p := &rt.pacer
	remaining := p.releaseTime - rt.now
	isDue := remaining <= 0 || remaining <= pacingInterval/2 && len(rt.readyReplicas) > 0
	p.mutex.Lock()
	if !isDue && !p.hasUrgent {
		p.mutex.Unlock()
		return
	}
	replicas := p.replicas
	p.replicas, p.queuedCount, p.hasUrgent, p.isHolding = nil, 0, false, p.isBusy && len(replicas) > 0
	p.mutex.Unlock()
	if p.releaseTime = 0; p.isHolding {
		p.releaseTime = rt.now + pacingInterval
		p.timer.Reset(pacingInterval)
	}
	for _, replica := range replicas {
		replica.proposeQueued()
	}
}

func (rt *Runtime) countCommands(count int) {
	if count > 1 || rt.writer.isWriting || len(rt.readyReplicas) > 0 {
		rt.pacer.commandCount += count
	}
}

func (p *pacer) tick() {
	p.isBusy, p.commandCount = p.commandCount >= pacingThreshold, 0
}
