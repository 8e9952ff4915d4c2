package replication

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// Priority says how long a proposal may wait on a busy node, to share a round with others.
type Priority uint8

// The priorities.
const (
	// PriorityUrgent starts a round at once. It is for a command whose latency bounds the throughput of its client.
	PriorityUrgent Priority = iota
	// PriorityForeground waits until ForegroundInterval after the previous round.
	PriorityForeground
	// PriorityBackground waits until backgroundInterval after the previous round.
	PriorityBackground
)

const (
	// ForegroundInterval is the time between the rounds of a busy node.
	ForegroundInterval = 4 * time.Millisecond
	backgroundInterval = 8 * time.Millisecond
	// A node that has joined the round of a peer waits joinSlack longer, so that the peer also starts the next one.
	joinSlack = time.Millisecond
	// fullRoundCount commands pay for a round, so they start one at once.
	fullRoundCount = 16
	// pacingThreshold is the number of commands in one tick from which a node paces. Only commands
	// that overlap with other work count, so one sequential client is never delayed.
	pacingThreshold = 40
)

var pacingIntervals = [...]time.Duration{PriorityForeground: ForegroundInterval, PriorityBackground: backgroundInterval}

// pacer decides when queued proposals enter the log. The frames, the sync and the wake-ups of one round cost far
// more CPU time than a command does, so a busy node holds the proposals of all its groups until the first is due.
type pacer struct {
	mutex sync.Mutex
	// replicas lists those with queued proposals.
	replicas    []*replica
	queuedCount int
	// interval is the shortest of the queued proposals.
	interval time.Duration
	// roundTime is the start of the last round with proposals plus any joinSlack, or 0 if the node was not busy then.
	roundTime time.Duration
	// Invariant: while proposals are queued, timer or a wake-up starts a round by roundTime + interval.
	timer *time.Timer

	// The remaining fields belong to the loop.
	commandCount int
	isBusy       bool
	// hasReceivedEntries applies to the current round.
	hasReceivedEntries bool
}

func (rt *Runtime) scheduleProposal(r *replica, isFirstOfReplica bool, priority Priority) {
	p, interval := &rt.pacer, pacingIntervals[priority]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isFirstOfReplica {
		p.replicas = append(p.replicas, r)
	}
	p.queuedCount++
	if p.queuedCount == fullRoundCount {
		interval = 0
	}
	if p.queuedCount > 1 && interval >= p.interval {
		return
	}
	p.interval = interval
	remaining := p.roundTime + interval - clock.Now()
	if interval > 0 && remaining > 0 {
		p.timer.Reset(remaining)
	} else {
		sendWakeup(rt.events.wake)
	}
}

// submitDueProposals ends an interval early if the entries of another leader need a sync anyway. That aligns the
// rounds of the nodes, which then share syncs.
func (rt *Runtime) submitDueProposals() {
	p := &rt.pacer
	hasReceivedEntries := p.hasReceivedEntries
	p.hasReceivedEntries = false
	p.mutex.Lock()
	remaining := p.roundTime + p.interval - rt.now
	isJoining := hasReceivedEntries && remaining <= p.interval/2+joinSlack
	if p.queuedCount == 0 || p.interval > 0 && remaining > 0 && !isJoining {
		p.mutex.Unlock()
		return
	}
	replicas := p.replicas
	p.replicas, p.queuedCount, p.roundTime = nil, 0, 0
	if p.isBusy && isJoining {
		p.roundTime = rt.now + joinSlack
	} else if p.isBusy {
		p.roundTime = rt.now
	}
	p.timer.Stop()
	p.mutex.Unlock()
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
