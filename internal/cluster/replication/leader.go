package replication

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// These limits count ticks, so a process that wakes from a pause gets time to renew its leases.
	maxTicksWithoutLease = 3
	transferTimeoutTicks = 10
	maxDegradedTicks     = 15
	// A follower counts as behind after between one and two times lagTicks. Load alone delays it by several ticks.
	lagTicks = 20
)

// leadership is the state of one term in which a replica leads.
type leadership struct {
	term uint64
	// isAnnounced is set once the first entry of the term has gone to the applier.
	isAnnounced          bool
	isChangingMembership bool
	isLeaseRevoked       bool
	ticksWithoutLease    int
	transferTicks        int
	degradedTicks        int
	// previousTickIndex is dispatchedIndex at the previous tick. A follower that has reached it is caught up.
	previousTickIndex uint64
	// lagIndexes has dispatchedIndex at the last two multiples of lagTicks, the older one first.
	lagIndexes [2]uint64
	// proposed holds the proposals of each command entry that is not committed yet, in log order.
	proposed [][]*Proposal
}

func (r *replica) updateLeadership() {
	current := r.raft.BasicStatus()
	isLeader := current.RaftState == raft.StateLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != current.GetTerm()) {
		r.endLeadership()
	}
	if !isLeader || r.leadership != nil {
		return
	}
	slog.Debug("elected", "node", r.runtime.config.NodeID, "group", r.group, "term", current.GetTerm())
	electionCount.Inc()
	leaderCount.Inc()
	r.leadership = &leadership{
		term: current.GetTerm(), previousTickIndex: r.dispatchedIndex,
		lagIndexes: [2]uint64{r.dispatchedIndex, r.dispatchedIndex},
	}
	r.support.peer, r.electionTime, r.failedElections = nil, 0, 0
	for _, remote := range r.remotes {
		remote.supportEpoch, remote.commitIndex = 0, 0
	}
	r.leaderHint.Store(r.runtime.config.NodeID)
	r.publishLeaderLease()
	r.stepLocal(raftpb.MsgBeat)
}

func (r *replica) endLeadership() {
	ended := r.leadership
	if ended == nil {
		return
	}
	leaderCount.Dec()
	r.leadership = nil
	r.leaderLease.Store(nil)
	r.leaderHint.CompareAndSwap(r.runtime.config.NodeID, 0)
	err := status.Errorf(status.Unavailable, "the leader of group %d changed before the command committed", r.group)
	for _, proposals := range ended.proposed {
		failProposals(proposals, err)
	}
	if ended.isAnnounced {
		r.applier.enqueue(applyTask{kind: taskEndTerm, term: ended.term})
		r.applier.wakeIfQueued()
	}
}

func (r *replica) tickLeader() {
	current := r.leadership
	needsHeartbeat := current.transferTicks > 0
	for _, remote := range r.remotes {
		remote.peer.requireContact(leaderPingInterval)
		isSettled := remote.commitIndex == r.log.getLastIndex() && remote.supportEpoch == remote.peer.grant.Load().epoch
		needsHeartbeat = needsHeartbeat || !isSettled && remote.isLive()
	}
	if lease := r.leaderLease.Load(); lease != nil && lease.isValid(r.runtime.now) {
		current.ticksWithoutLease = 0
	} else if current.ticksWithoutLease++; current.ticksWithoutLease > maxTicksWithoutLease+
		int(r.runtime.stalls.getGracePeriod()/tickInterval) {
		// The first check clears the activity of every follower, so the second one steps down.
		r.stepLocal(raftpb.MsgCheckQuorum)
		r.stepLocal(raftpb.MsgCheckQuorum)
		r.processReady()
		r.releaseFollowers(current.term)
		return
	}
	if needsHeartbeat {
		current.transferTicks = max(0, current.transferTicks-1)
		r.raft.Tick()
		r.markReady()
	}
	r.rankRemotes()
	r.transferIfDiskIsSlow()
	r.reconcileMembership()
	r.log.evictThrough(current.previousTickIndex)
	current.previousTickIndex = r.dispatchedIndex
	if r.runtime.tickCount%lagTicks == 0 {
		current.lagIndexes = [2]uint64{current.lagIndexes[1], r.dispatchedIndex}
	}
}

// transferIfDiskIsSlow hands over if the local disk holds up entries that the followers have
// committed: at once for a stalled write or impaired storage, and otherwise when that is so on most ticks.
func (r *replica) transferIfDiskIsSlow() {
	runtime, current := r.runtime, r.leadership
	if runtime.IsStorageImpaired() {
		r.transferToAny()
	} else if r.hardState.Commit == r.dispatchedIndex || !runtime.isWriteStalled() && !runtime.isWriteDegraded() {
		current.degradedTicks = max(0, current.degradedTicks-1)
	} else if current.degradedTicks++; current.degradedTicks > maxDegradedTicks || runtime.isWriteStalled() {
		if current.degradedTicks > maxDegradedTicks {
			runtime.storageHealth.recordDegradation(runtime.now)
		}
		current.degradedTicks = 0
		runtime.writer.slowUntil = runtime.now + slowDiskPenalty
		r.transferToAny()
	}
}

// isCaughtUp reports whether remote is live and lags by at most one tick. The replica must lead.
func (r *replica) isCaughtUp(remote *remoteReplica) bool {
	return r.hasReachedIndex(remote, r.leadership.previousTickIndex)
}

// hasReachedIndex reports whether remote is live and has stored the entry at index. The replica must lead.
func (r *replica) hasReachedIndex(remote *remoteReplica, index uint64) (hasReached bool) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == remote.ID {
			hasReached = progress.Match >= index
		}
	})
	return hasReached && remote.isLive()
}

func (r *replica) canLead(remote *remoteReplica) bool {
	return !remote.IsLearner && !remote.peer.isDiskSlow && remote.commitIndex != 0 && r.isCaughtUp(remote)
}

func (r *replica) startTransfer(remote *remoteReplica) {
	if r.leadership.transferTicks == 0 {
		r.leadership.transferTicks = transferTimeoutTicks
		r.raft.TransferLeader(remote.ID)
		r.markReady()
	}
}

// transferToAny prefers a different successor for each group, which spreads the groups of one node.
func (r *replica) transferToAny() {
	for offset := range r.remotes {
		remote := r.remotes[(getSuccessorOffset(r.group, len(r.remotes))+offset)%len(r.remotes)]
		if slices.Contains(r.membership.Target, remote.peer.node) && r.canLead(remote) {
			r.startTransfer(remote)
			return
		}
	}
}

// TransferLeader starts to hand the leadership of group to node. It returns status.NotLeader unless
// this node leads, and status.Unavailable unless node is a caught-up voter with a healthy disk.
func (rt *Runtime) TransferLeader(group GroupID, node NodeID) error {
	return rt.callOnLeader(group, func(r *replica) error {
		if node == rt.config.NodeID {
			return nil
		}
		for _, remote := range r.remotes {
			if remote.peer.node == node && r.canLead(remote) {
				r.startTransfer(remote)
				return nil
			}
		}
		return status.Errorf(status.Unavailable, "node %d is not a healthy voter of group %d", node, group)
	})
}

func (rt *Runtime) callOnLeader(group GroupID, event func(*replica) error) error {
	return rt.callOnLoop(func() error {
		rt.processReadyReplicas()
		if r := rt.getReplicas()[group]; r != nil && r.leadership != nil {
			return event(r)
		}
		return rt.newNotLeaderError(group)
	})
}

// GetLeader returns the node that most likely leads group, or 0.
func (rt *Runtime) GetLeader(group GroupID) NodeID {
	if r := rt.getReplicas()[group]; r != nil {
		return r.leaderHint.Load()
	}
	return 0
}

func (rt *Runtime) newNotLeaderError(group GroupID) error {
	message := fmt.Sprintf("node %d does not lead group %d", rt.config.NodeID, group)
	return &status.Error{Code: status.NotLeader, Message: message, Detail: rt.GetLeader(group)}
}
