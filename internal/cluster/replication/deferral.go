package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A commit needs only a quorum. A leader sends an entry at once to as many followers as that takes.
// The others receive entries at the next tick. The ticks of all nodes are aligned, so those batches share
// their syncs. A failed follower delays a commit by at most commitTimeout.
const (
	// commitTimeout is the age at which an uncommitted entry is sent to every follower.
	commitTimeout = 12 * time.Millisecond
	// latencyClass is the difference in latency that changes the order of two followers.
	latencyClass = 25 * time.Millisecond
)

// rankRemotes orders the followers by how early they get entries. All groups prefer the next nodes in
// the order of ids, so they share frames, and every node is preferred equally often.
func (r *replica) rankRemotes() {
	getCost := func(remote *remoteReplica) uint64 {
		class := uint64(remote.peer.latency.average / latencyClass)
		if remote.IsLearner || remote.peer.isDiskSlow || remote.commitIndex == 0 || !remote.isLive() {
			class = 1 << 16
		}
		return class<<32 | uint64(uint32(remote.peer.node-r.runtime.config.NodeID))
	}
	ranked := slices.Clone(r.remotes)
	slices.SortFunc(ranked, func(a, b *remoteReplica) int { return cmp.Compare(getCost(a), getCost(b)) })
	for rank, remote := range ranked {
		remote.rank = rank
	}
}

// allowDeferral applies to the appends of this round. Where the network dominates the time of a
// commit, an entry that a host awaits goes to one more follower, so that it need not wait for the slowest.
func (r *replica) allowDeferral(proposals []*Proposal) {
	count := (len(r.remotes) + 1) / 2
	isNearby := !slices.ContainsFunc(r.remotes, func(remote *remoteReplica) bool {
		return remote.rank < count && r.runtime.now > remote.peer.latency.nearbyUntil
	})
	isAwaited := func(proposal *Proposal) bool { return proposal.priority != PriorityBackground }
	if !isNearby && slices.ContainsFunc(proposals, isAwaited) {
		count++
	}
	r.immediateCount = max(r.immediateCount, count)
}

// sendInOrder sends or defers message. It never overtakes a deferred message for remote.
func (r *replica) sendInOrder(remote *remoteReplica, message *raftpb.Message) {
	p := remote.peer
	if r.immediateCount > 0 && remote.rank >= r.immediateCount && !r.sendsProbes {
		remote.deferredBatch = p.sentBatchCount + 1
		p.deferMessage(r.group, message)
		return
	}
	remote.sendDeferred()
	p.sendMessage(r.group, message)
}

func (p *peer) deferMessage(group GroupID, message *raftpb.Message) {
	if p.deferred = appendMessage(p.deferred, group, message); len(p.deferred) >= flushFrameBytes {
		p.sendDeferred()
	}
	p.runtime.startDeferralTimer(commitTimeout)
}

func (rt *Runtime) startDeferralTimer(delay time.Duration) {
	if !rt.hasDeferralTimer {
		rt.hasDeferralTimer = true
		time.AfterFunc(delay, func() { rt.postEvent(rt.sendOverdueEntries) })
	}
}

// sendOverdueEntries ends the deferral for each group that has not committed an entry within commitTimeout.
func (rt *Runtime) sendOverdueEntries() {
	rt.hasDeferralTimer = false
	var delays []time.Duration
	for _, r := range rt.getReplicas() {
		if r.leadership == nil || len(r.leadership.proposed) == 0 {
			continue
		}
		if remaining := r.leadership.proposed[0][0].appendTime + commitTimeout - rt.now; remaining > 0 {
			delays = append(delays, remaining)
			continue
		}
		for _, remote := range r.remotes {
			remote.sendDeferred()
		}
	}
	if len(delays) > 0 {
		rt.startDeferralTimer(slices.Min(delays))
	}
}

// sendDeferred sends the peer's deferred batch if that has a message for r.
func (r *remoteReplica) sendDeferred() {
	if r.deferredBatch > r.peer.sentBatchCount {
		r.peer.sendDeferred()
	}
}

func (p *peer) sendDeferred() {
	if len(p.deferred) > 0 && p.openFrame() {
		if p.frame = append(p.frame, p.deferred...); len(p.frame) >= flushFrameBytes {
			p.flushFrame()
		}
	}
	if p.deferred = p.deferred[:0]; cap(p.deferred) > 2*maxMessageBytes {
		p.deferred = nil
	}
	p.sentBatchCount++
}
