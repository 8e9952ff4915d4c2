package replication

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// logPosition identifies an entry of a group's log.
type logPosition struct{ term, index uint64 }

func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// verification is a replica's proof that it is current. A restarted replica may run on an old copy of
// its disk, so it ignores Raft messages until it has the log position of every other member, or of a
// leader with a valid lease. No timeout replaces these answers. Each follows a hello, whose witnesses
// would have retired the disk if the sender remembered a lost write.
//
// Invariant: once isComplete, a log that reaches leaderCommit or, without it, all of positions has
// every entry that was committed before the restart.
type verification struct {
	isComplete bool
	// positions holds the latest answer of each node.
	positions    map[NodeID]logPosition
	leaderCommit *logPosition
}

// VouchForDisk states that the disk is not an old copy, so that its replicas take part without
// verification until the process ends.
func (rt *Runtime) VouchForDisk() error {
	return rt.callOnLoop(func() error {
		rt.isDiskTrusted = true
		return nil
	})
}

func (r *replica) isVerified() bool {
	proof := &r.verification
	// The delay lets a candidate notice the restart; see recordVote.
	proof.isComplete = proof.isComplete || r.runtime.isDiskTrusted ||
		len(r.listAwaited(logPosition{term: math.MaxUint64})) == 0 && len(r.listAwaitedWitnesses()) == 0 ||
		proof.leaderCommit != nil && r.runtime.now-r.runtime.startTime >= supportDuration
	return proof.isComplete
}

// mayElect reports whether the replica may vote for a candidate, including itself, whose log ends at last.
func (r *replica) mayElect(last logPosition) bool {
	switch proof := &r.verification; {
	case r.runtime.isDiskTrusted || !r.isVerified():
		return r.runtime.isDiskTrusted
	case proof.leaderCommit != nil:
		return !last.isBefore(*proof.leaderCommit)
	default:
		return !slices.ContainsFunc(r.remotes, func(remote *remoteReplica) bool {
			return last.isBefore(proof.positions[remote.peer.node])
		})
	}
}

// listAwaited returns the members that have not answered, or whose log ends after last.
func (r *replica) listAwaited(last logPosition) []*remoteReplica {
	return slices.DeleteFunc(slices.Clone(r.remotes), func(remote *remoteReplica) bool {
		position, hasAnswered := r.verification.positions[remote.peer.node]
		return hasAnswered && !last.isBefore(position)
	})
}

// listAwaitedWitnesses returns the nodes that can know of members that a sole replica lacks, and have sent no hello.
func (r *replica) listAwaitedWitnesses() []NodeID {
	if len(r.remotes) > 0 || r.verification.isComplete {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.runtime.config.Witnesses), func(node NodeID) bool {
		return r.runtime.getPeer(node).disk != 0
	})
}

// isMissingVoter reports whether node is a later voter of a group whose replica knows no other member. This proves
// that the disk is old even if node, whose own disk can be new, has no witness of it.
func (rt *Runtime) isMissingVoter(node NodeID) bool {
	for group, r := range rt.getReplicas() {
		if len(r.remotes) == 0 && !r.verification.isComplete && !rt.isDiskTrusted &&
			slices.Contains(rt.config.LaterVoters[group], node) {
			return true
		}
	}
	return false
}

func (r *replica) getPosition(index uint64) logPosition {
	term, _ := r.log.Term(index) // the log always has its commit index and its last index
	return logPosition{term, index}
}

func (r *replica) getLastPosition() logPosition { return r.getPosition(r.log.getLastIndex()) }

// queryPositions also asks again for a longer log, because its holder can lose it before it is elected.
func (r *replica) queryPositions() {
	if last := r.getLastPosition(); !r.mayElect(last) {
		for _, remote := range r.listAwaited(last) {
			r.runtime.sendControl(r.group, msgQueryPosition, r.id, remote.ID, 0)
		}
		for _, node := range r.listAwaitedWitnesses() {
			r.runtime.getPeer(node).requireContact(memberPingInterval)
		}
	}
}

// makePositionAnswer answers query for r, which is nil if the node has no replica of the group.
func makePositionAnswer(r *replica, query *raftpb.Message) *raftpb.Message {
	answer := &raftpb.Message{Type: msgLastPosition.Enum(), From: query.To, To: query.From}
	if r == nil {
		return answer
	}
	r.processReady()
	position := r.getLastPosition()
	if lease := r.leaderLease.Load(); lease != nil && r.leadership.isAnnounced && lease.isValid(r.runtime.now) {
		answer.Type, position = msgCommitPosition.Enum(), r.getPosition(r.hardState.Commit)
	} else if self := r.membership.findNode(r.runtime.config.NodeID); r.dispatchedIndex == r.hardState.Commit &&
		(self == nil || self.IsLearner) {
		// This replica cannot be elected, so no candidate might ever reach its uncommitted entries.
		position = r.getPosition(r.hardState.Commit)
	}
	answer.Term, answer.LogTerm, answer.Index = new(r.hardState.Term), &position.term, &position.index
	return answer
}

func (r *replica) recordPosition(sender *peer, answer *raftpb.Message) {
	proof, position := &r.verification, logPosition{answer.GetLogTerm(), answer.GetIndex()}
	if r.mayElect(r.getLastPosition()) {
		return
	}
	if proof.positions == nil {
		proof.positions = map[NodeID]logPosition{}
	}
	if proof.positions[sender.node] = position; answer.GetType() == msgCommitPosition && proof.leaderCommit == nil {
		proof.leaderCommit = &position
	}
	if answer.GetTerm() > r.hardState.Term {
		// A follower takes only the term from this message. It then refuses the leaders of terms that it may have seen end.
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread), Term: answer.Term})
	}
}

// recordVote reports whether a candidate may count the vote of voter in term. It may not while it has no
// contact with an earlier voter, which could have restarted without its vote and rejoined the previous leader.
func (r *replica) recordVote(voter *remoteReplica, term uint64) bool {
	if slices.ContainsFunc(r.remotes, func(other *remoteReplica) bool {
		return other.voteTerm == term && !other.isLive()
	}) {
		return false
	}
	voter.voteTerm = term
	return true
}
