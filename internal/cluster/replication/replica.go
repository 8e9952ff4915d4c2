package replication

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// replica is this node's member of one group.
type replica struct {
	runtime   *Runtime
	group     GroupID
	id        uint64
	disk      uint64
	lineage   uint64
	partition *state.Partition
	applier   *applier
	proposals proposalQueue
	// leaderLease is nil unless the replica leads.
	leaderLease atomic.Pointer[leaderLease]
	leaderHint  atomic.Uint64
	workCount   atomic.Uint64

	// The remaining fields belong to the loop.
	raft       *raft.RawNode
	log        *entryLog
	hardState  hardState
	membership membership
	remotes    []*remoteReplica
	// Invariant: checkpointIndex <= dispatchedIndex <= the last durable index.
	checkpointIndex, dispatchedIndex uint64
	// acknowledgedIndex is what Raft counts as applied. It trails dispatchedIndex while the applier lags.
	acknowledgedIndex uint64
	// membershipIndex is at least the index of the last membership change.
	membershipIndex uint64
	membershipTime  time.Duration
	// formerMembers lists the removed replicas that this one has not notified yet.
	formerMembers []uint64
	leadership    *leadership
	support       support
	verification  verification
	watches       []*entryWatch
	// snapshotReceivers has the replica id of each snapshot that is being sent.
	snapshotReceivers []uint64
	// electionTime is when to campaign, or 0 if no election is scheduled.
	electionTime     time.Duration
	hasElectionTimer bool
	failedElections  int
	// sendsProbes lets appends without entries through in this round. Otherwise they would only
	// carry the commit index, which the next append or heartbeat does at no cost.
	sendsProbes bool
	// immediateCount is the number of followers whose appends of this round are not deferred, or 0 for all.
	immediateCount int
	isReady        bool
	stopped        bool
}

// remoteReplica is another member of the group.
type remoteReplica struct {
	member
	peer *peer
	// supportEpoch and commitIndex come from its last heartbeat response in this node's term as leader.
	// commitIndex is 0 while it has an apply backlog.
	supportEpoch, commitIndex uint64
	// maxCommitIndex is the highest commitIndex that it has reported.
	maxCommitIndex uint64
	// voteTerm is the last term in which it voted for this replica.
	voteTerm uint64
	// rank is set by rankRemotes. deferredBatch numbers the peer's last deferred batch with a message for it.
	rank          int
	deferredBatch uint64
}

// isReplaced reports whether the node now runs on a disk that does not hold this replica.
func (r *remoteReplica) isReplaced() bool { return r.peer.disk != 0 && r.peer.disk != r.Disk }

func (r *remoteReplica) isLive() bool { return r.peer.isLive() && !r.isReplaced() }

func (r *replica) findRemote(id uint64) *remoteReplica {
	for _, remote := range r.remotes {
		if remote.ID == id {
			return remote
		}
	}
	return nil
}

func (r *replica) getRecord() *replicaRecord {
	return &replicaRecord{r.id, r.disk, r.membership, r.runtime.config.clusterVersion, r.lineage}
}

// markReady schedules processReady for this round.
func (r *replica) markReady() {
	if !r.isReady {
		r.isReady = true
		r.runtime.readyReplicas = append(r.runtime.readyReplicas, r)
	}
}

func (r *replica) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a removed member, which is safe to drop.
	_ = r.raft.Step(message)
	r.markReady()
}

// processReady passes the output of Raft to the log, the applier and the peers.
func (r *replica) processReady() {
	for !r.stopped && r.raft.HasReady() {
		ready := r.raft.Ready()
		// The lease must end before a vote for another candidate leaves this node.
		if ready.SoftState != nil || ready.HardState != nil && ready.GetTerm() != r.hardState.Term {
			r.updateLeadership()
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.appendToLog(message)
			case raftpb.MsgStorageApply:
				r.dispatchCommitted(message)
			default:
				r.sendMessage(message)
			}
		}
	}
	r.isReady, r.sendsProbes, r.immediateCount = false, false, 0
}

func (r *replica) appendToLog(request *raftpb.Message) {
	mustSave := len(request.Entries) > 0
	for _, entry := range request.Entries {
		r.log.appendEntry(entry)
	}
	if state := &r.hardState; request.Term != nil {
		mustSave = mustSave || state.Term != request.GetTerm() || state.Vote != request.GetVote()
		state.Term, state.Vote, state.Commit = request.GetTerm(), request.GetVote(), request.GetCommit()
	}
	if mustSave {
		r.saveHardState()
		r.notifyWatches(request.Entries)
	}
	if writer := &r.runtime.writer; len(request.Responses) > 0 {
		writer.openResponses = append(writer.openResponses, deferredResponses{replica: r, messages: request.Responses})
	}
}

func (r *replica) saveHardState() {
	r.hardState.LastIndex = r.log.getLastIndex()
	r.runtime.saveHardState(r.group, &r.hardState)
}

func (rt *Runtime) saveHardState(group GroupID, state *hardState) {
	rt.storage.log.SetRegister(registerHardState|uint64(group), wire.Encode(state))
	rt.writer.raftSequence = rt.storage.log.GetOpenSequence()
}

func (r *replica) deliverResponses(messages []*raftpb.Message) {
	if r.stopped {
		return
	}
	for _, message := range messages {
		if message.GetTo() == r.id {
			r.stepRaft(message)
		} else {
			r.sendMessage(message)
		}
	}
}

func (r *replica) sendMessage(message *raftpb.Message) {
	to := message.GetTo()
	peer := r.runtime.getPeer(getNodeID(to))
	switch message.GetType() {
	case raftpb.MsgSnap:
		r.startSnapshot(to, message.GetTerm())
		return
	case raftpb.MsgVote:
		r.postponeElection(electionRetryDelay)
	case raftpb.MsgTimeoutNow:
		r.revokeLeaderLease(peer.node)
	case raftpb.MsgHeartbeat:
		message.RejectHint = &r.lineage
		r.sendWriteSets()
	case raftpb.MsgApp:
		message.RejectHint = &r.lineage
		if peer.outbound == nil {
			r.raft.ReportUnreachable(to)
		}
		if len(message.Entries) == 0 && !r.sendsProbes {
			return
		}
		r.sendWriteSets()
		if remote := r.findRemote(to); remote != nil {
			r.sendInOrder(remote, message)
			return
		}
	}
	peer.sendMessage(r.group, message)
}

func (r *replica) tick() {
	if r.leadership != nil {
		r.tickLeader()
	} else {
		r.tickFollower()
	}
	r.notifyFormerMembers()
	r.log.expirePrefetched(r.runtime.now)
	r.applier.tick()
}
