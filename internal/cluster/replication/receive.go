package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Control messages travel like Raft messages, but never reach Raft.
const (
	// msgNotLeader states that the sender does not lead, and never again will, in any term up to Term.
	msgNotLeader raftpb.MessageType = 100 + iota
	// msgCheckLeader asks for msgNotLeader if the receiver, which has led in Term, no longer does.
	msgCheckLeader
	// msgRemoved states that the receiver is no longer a member.
	msgRemoved
	// msgQueryPosition asks for msgCommitPosition if the receiver holds a lease, and otherwise for msgLastPosition.
	msgQueryPosition
	// msgLastPosition has the sender's Term, and the LogTerm and Index of its last entry.
	msgLastPosition
	// msgCommitPosition has the sender's Term, and the LogTerm and Index of the group's last committed entry.
	msgCommitPosition
	// msgRequestSnapshot states that the sender has another lineage than the leader of Term.
	msgRequestSnapshot
	// msgWriteSets has a batch of write sets as its Context.
	msgWriteSets
)

// heartbeatContextBytes is the size of a heartbeat response's context: support epoch u64 | commit index u64.
const heartbeatContextBytes = 16

func (rt *Runtime) sendControl(group GroupID, kind raftpb.MessageType, from, to, term uint64) {
	rt.getPeer(getNodeID(to)).sendMessage(group, &raftpb.Message{Type: &kind, From: &from, To: &to, Term: &term})
}

func (rt *Runtime) receiveMessage(sender *peer, group GroupID, message *raftpb.Message) {
	from, to, term := message.GetFrom(), message.GetTo(), message.GetTerm()
	r := rt.getReplicas()[group]
	exists := r != nil && r.id == to
	switch kind := message.GetType(); {
	case kind == msgRemoved:
		rt.handleRemoval(group, to)
	case kind == msgCheckLeader:
		if !exists || r.leadership == nil || r.leadership.term != term {
			rt.sendControl(group, msgNotLeader, to, from, term)
		}
	case kind == msgNotLeader && r != nil:
		r.releaseSupport(message)
		r.notifyIfRemoved(from)
	case kind == msgQueryPosition:
		sender.sendMessage(group, makePositionAnswer(r, message))
	case exists && r.stopped:
	case exists && (kind == msgLastPosition || kind == msgCommitPosition):
		r.recordPosition(sender, message)
	case exists && r.isVerified():
		r.receiveMessage(sender, message)
	case exists:
		// The leader may have been elected after its answer, or be missing from this replica's membership.
		if kind == raftpb.MsgHeartbeat {
			rt.sendControl(group, msgQueryPosition, to, from, 0)
		}
	// A replica that does not exist yet answers like an empty log, so that its leader sends a snapshot.
	case kind == raftpb.MsgHeartbeat:
		rt.sendControl(group, raftpb.MsgHeartbeatResp, to, from, term)
	case kind == raftpb.MsgApp:
		sender.sendMessage(group, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: message.To, To: message.From, Term: message.Term, Index: message.Index,
			Reject: new(true),
		})
	}
}

func (r *replica) receiveMessage(sender *peer, message *raftpb.Message) {
	remote := r.findRemote(message.GetFrom())
	if remote != nil && remote.isReplaced() {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		r.supportLeader(sender, message)
		if r.runtime.writer.isBacklogged || !r.admitAppend(message) {
			return
		}
		if len(message.Entries) > 0 {
			r.runtime.pacer.hasReceivedEntries = true
		}
	case raftpb.MsgAppResp:
		r.sendsProbes = r.sendsProbes || message.GetReject()
	case raftpb.MsgHeartbeat:
		// A leader sends no commit index beyond what this replica has acknowledged.
		if r.processReady(); message.GetCommit() > r.log.getLastIndex() {
			r.runtime.retireDisk(sender.node)
			return
		}
		r.supportLeader(sender, message)
		message.Context = make([]byte, heartbeatContextBytes)
		binary.LittleEndian.PutUint64(message.Context, sender.supportEpoch)
		if !r.sharesLineage(message) {
			r.runtime.sendControl(r.group, msgRequestSnapshot, r.id, message.GetFrom(), message.GetTerm())
		} else if !r.hasApplyBacklog() {
			binary.LittleEndian.PutUint64(message.Context[8:], message.GetCommit())
		}
	case raftpb.MsgHeartbeatResp:
		if remote != nil && len(message.Context) == heartbeatContextBytes && r.leadership != nil &&
			r.leadership.term == message.GetTerm() {
			r.recordSupport(remote, binary.LittleEndian.Uint64(message.Context))
			remote.commitIndex = binary.LittleEndian.Uint64(message.Context[8:])
			remote.maxCommitIndex = max(remote.maxCommitIndex, remote.commitIndex)
		}
		message.Context, r.sendsProbes = nil, true
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.admitVoteRequest(message) {
			return
		}
	case raftpb.MsgTimeoutNow:
		r.releaseSupport(message)
		r.electionTime = r.runtime.now + supportDuration
	case raftpb.MsgVoteResp:
		if remote != nil && !message.GetReject() && !r.recordVote(remote, message.GetTerm()) {
			return
		}
	case raftpb.MsgPreVoteResp:
	case msgWriteSets:
		if r.sharesLineage(message) {
			r.applier.writeSets.addBatch(message.Context)
		}
		return
	case msgRequestSnapshot:
		if remote != nil && !slices.Contains(r.snapshotReceivers, remote.ID) {
			r.startSnapshot(remote.ID, message.GetTerm())
		}
		return
	default:
		return
	}
	r.stepRaft(message)
}
