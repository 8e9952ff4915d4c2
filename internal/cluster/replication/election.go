package replication

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// supportDuration is how long after a leader's last frame its followers refuse other candidates.
	supportDuration = 600 * time.Millisecond
	// electionStagger separates the first attempts of the followers of one leader. It exceeds a round trip.
	electionStagger = 15 * time.Millisecond
	// successorLead is the number of staggers by which the others follow the node of Config.FindSuccessor.
	successorLead = 3
	// A pre-vote needs no sync, so it is repeated sooner than a vote.
	preVoteRetryDelay  = 60 * time.Millisecond
	electionRetryDelay = 150 * time.Millisecond
	maxElectionBackoff = 4
	// leaderCheckTicks is the period at which a follower asks whether its leader still leads.
	leaderCheckTicks = 50
)

// support is a follower's promise not to vote while the node of its leader keeps sending frames.
// Any frame renews it for all groups, so an idle group needs no heartbeats.
type support struct {
	peer         *peer
	leader, term uint64
	// epoch is peer.supportEpoch at the promise. It changes when the frames stop for supportDuration.
	epoch       uint64
	incarnation uint64
}

func (s *support) isActive() bool {
	return s.peer != nil && s.peer.supportEpoch == s.epoch && s.peer.wasHeardRecently()
}

func (r *replica) supportLeader(sender *peer, message *raftpb.Message) {
	if term := message.GetTerm(); term >= max(r.hardState.Term, r.support.term) {
		r.support = support{sender, message.GetFrom(), term, sender.supportEpoch, sender.incarnation}
		r.electionTime, r.failedElections = 0, 0
		r.leaderHint.Store(sender.node)
	}
}

// releaseSupport ends the promise if its leader sent message, which states that the lease is over.
func (r *replica) releaseSupport(message *raftpb.Message) {
	if r.support.leader == message.GetFrom() && r.support.term <= message.GetTerm() {
		r.support.peer = nil
	}
}

func (r *replica) checkLeader() {
	r.runtime.sendControl(r.group, msgCheckLeader, r.id, r.support.leader, r.support.term)
}

// admitVoteRequest reports whether a vote for request would break no lease and lose no entry.
func (r *replica) admitVoteRequest(request *raftpb.Message) bool {
	runtime := r.runtime
	switch {
	case !r.mayElect(logPosition{request.GetLogTerm(), request.GetIndex()}):
		return false
	case len(request.Context) > 0:
		// This is a transfer: the leader of the previous term has revoked its lease.
		if request.GetTerm() > r.support.term {
			r.support.peer = nil
		}
	case r.leadership != nil:
		return false
	case r.support.isActive():
		r.checkLeader()
		return false
	case runtime.now-runtime.startTime < supportDuration:
		// The previous run of this process may have made a promise.
		return false
	}
	if request.GetType() == raftpb.MsgVote && request.GetTerm() > r.hardState.Term {
		r.electionTime = runtime.now + supportDuration/2
	}
	return true
}

func (r *replica) tickFollower() {
	runtime := r.runtime
	for _, remote := range r.remotes {
		remote.peer.requireContact(memberPingInterval)
		if remote.voteTerm == r.hardState.Term && !r.support.isActive() {
			remote.peer.requireContact(leaderPingInterval)
		}
	}
	r.queryPositions()
	if r.support.isActive() {
		// Support follows the leader's node, so it would outlast a replica that was deleted while it led.
		if r.support.incarnation != r.support.peer.incarnation || r.findRemote(r.support.leader) == nil ||
			runtime.tickCount%leaderCheckTicks == 0 {
			r.checkLeader()
		}
	}
	r.scheduleElection()
}

// scheduleElection campaigns if that is due. If the promise ends or the election is due before the
// next tick, it runs again at that time: nodes tick in phase, so elections on ticks would split the vote.
func (r *replica) scheduleElection() {
	runtime := r.runtime
	due := runtime.startTime + supportDuration
	if r.support.isActive() {
		due = r.support.peer.lastHeardTime + supportDuration
	} else if r.leaderHint.Store(0); runtime.now >= due {
		if r.electionTime == 0 {
			r.electionTime = runtime.now + r.getElectionDelay()
		}
		if r.electionTime <= runtime.now {
			r.startElection()
		}
		due = r.electionTime
	}
	if due < runtime.now+tickInterval && !r.hasElectionTimer {
		r.hasElectionTimer = true
		time.AfterFunc(due-runtime.now, func() {
			runtime.postEvent(func() {
				r.hasElectionTimer = false
				if r.processReady(); !r.stopped && r.leadership == nil {
					r.scheduleElection()
				}
			})
		})
	}
}

// getSuccessorOffset rotates the order of candidateCount successors, which spreads the groups of one
// node. Their ids differ by the node count, so the remainder of the id would often be the same for all.
func getSuccessorOffset(group GroupID, candidateCount int) int {
	return int(rand.NewPCG(uint64(group), 0).Uint64() % uint64(candidateCount))
}

// getElectionRank returns the position of r among the members other than its last leader.
func (r *replica) getElectionRank() int {
	rank, candidateCount := 0, 1
	for _, remote := range r.remotes {
		if remote.ID == r.support.leader {
			continue
		}
		if candidateCount++; remote.ID < r.id {
			rank++
		}
	}
	return (rank + getSuccessorOffset(r.group, candidateCount)) % candidateCount
}

func (r *replica) getElectionDelay() time.Duration {
	rank, config := r.getElectionRank(), &r.runtime.config
	if config.FindSuccessor != nil {
		if successor := config.FindSuccessor(r.group); successor == config.NodeID {
			rank = 0
		} else if successor != 0 {
			rank += successorLead
		}
	}
	delay := time.Duration(1+rank)*electionStagger + r.runtime.stalls.getGracePeriod()
	// A leader whose frames have resumed after a gap is about to ask for a new promise.
	isLeaderBack := r.support.peer != nil && r.support.peer.wasHeardRecently()
	if isLeaderBack || r.runtime.isDiskSlow() || r.hasApplyBacklog() {
		delay += supportDuration / 2
	}
	return delay
}

func (r *replica) startElection() {
	status := r.raft.BasicStatus()
	lostTerm := status.GetTerm()
	if status.RaftState == raft.StateCandidate {
		// Votes wait for syncs, so slow disks need longer rounds.
		r.failedElections = min(r.failedElections+1, maxElectionBackoff)
		lostTerm--
	}
	r.postponeElection(preVoteRetryDelay)
	r.releaseFollowers(lostTerm)
	if !r.runtime.isWriteStalled() && r.mayElect(r.getLastPosition()) {
		campaignCount.Inc()
		r.stepLocal(raftpb.MsgHup)
	}
}

func (r *replica) postponeElection(delay time.Duration) {
	delay <<= r.failedElections
	r.electionTime = max(r.electionTime, r.runtime.now+delay+rand.N(delay))
}

// releaseFollowers ends the promises made to this replica up to term. It also asks whether this replica is still a
// member.
func (r *replica) releaseFollowers(term uint64) {
	for _, remote := range r.remotes {
		r.runtime.sendControl(r.group, msgNotLeader, r.id, remote.ID, term)
	}
}

// stepLocal triggers an action that Raft would otherwise take on its own timer.
func (r *replica) stepLocal(kind raftpb.MessageType) {
	r.stepRaft(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread)})
}
