package replication

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const membershipSettleDelay = 2 * time.Second

func makeReplicaID(serial uint64, node NodeID) uint64 { return serial<<32 | node }

func getNodeID(replicaID uint64) NodeID { return replicaID & math.MaxUint32 }

func getSerial(replicaID uint64) uint64 { return replicaID >> 32 }

func validateNodes(nodes []NodeID) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(nodes) == 0 || len(distinct) < len(nodes) || distinct[0] == 0 || slices.Max(distinct) > math.MaxUint32 {
		return status.Errorf(status.InvalidArgument, "nodes %v must be one or more distinct ids from 1 to %d", nodes,
			uint32(math.MaxUint32))
	}
	return nil
}

func (m *membership) findNode(node NodeID) *member {
	for index := range m.Members {
		if getNodeID(m.Members[index].ID) == node {
			return &m.Members[index]
		}
	}
	return nil
}

func (m *membership) addMember(node NodeID, disk uint64, isLearner bool) (id uint64) {
	m.LastSerial++
	id = makeReplicaID(m.LastSerial, node)
	m.Members = append(slices.Clip(m.Members), member{id, disk, isLearner})
	return id
}

// isAtTarget reports whether the members are exactly the voters in Target.
func (m *membership) isAtTarget() bool {
	return len(m.Members) == len(m.Target) && !slices.ContainsFunc(m.Members, func(each member) bool {
		return each.IsLearner || !slices.Contains(m.Target, getNodeID(each.ID))
	})
}

func (m *membership) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false), Voters: m.listVoters(m.Outgoing)}
	if m.isJoint() {
		state.VotersOutgoing = m.listVoters(m.Incoming)
	}
	for _, each := range m.Members {
		if each.IsLearner {
			state.Learners = append(state.Learners, each.ID)
		}
	}
	return state
}

// SetReplicas sets the nodes that should hold group, which this node must lead. It returns once that
// target is committed. Whichever node leads then adds, promotes and removes replicas to reach it.
func (rt *Runtime) SetReplicas(ctx context.Context, group GroupID, nodes []NodeID) error {
	if err := validateNodes(nodes); err != nil {
		return err
	}
	for {
		isCommitted := false
		err := rt.callOnLeader(group, func(r *replica) error {
			next := r.membership
			if isCommitted = slices.Equal(next.Target, nodes); !isCommitted && r.canChangeMembership() && !next.isJoint() {
				next.Target = nodes
				r.proposeMembership(raftpb.ConfChangeUpdateNode, r.id, &next)
			}
			return nil
		})
		if err != nil || isCommitted {
			return err
		}
		if err := clock.Sleep(ctx, leasePollInterval); err != nil {
			return status.Errorf(status.Unavailable, "set the replicas of group %d: %v", group, err)
		}
	}
}

func (r *replica) canChangeMembership() bool {
	return r.leadership.isAnnounced && !r.leadership.isChangingMembership && r.leadership.transferTicks == 0
}

func (r *replica) proposeMembership(kind raftpb.ConfChangeType, id uint64, next *membership) {
	r.proposeChange(&raftpb.ConfChange{Type: &kind, NodeId: &id, Context: wire.Encode(next)})
}

func (r *replica) proposeChange(change raftpb.ConfChangeI) {
	err := r.raft.ProposeConfChange(change)
	// After a refusal the next tick tries again.
	r.leadership.isChangingMembership = err == nil
	r.markReady()
}

// reconcileMembership proposes the next change towards the target. It adds before it removes, or
// does both in a joint configuration, except for a replica whose disk is gone.
func (r *replica) reconcileMembership() {
	if r.membership.isAtTarget() && !slices.ContainsFunc(r.remotes, (*remoteReplica).isReplaced) ||
		!r.canChangeMembership() {
		return
	}
	next := r.membership
	if next.Outgoing == r.id {
		r.transferToAny()
		return
	}
	if next.isJoint() {
		r.proposeChange(next.makeJointExit())
		return
	}
	next.Members = slices.Clone(next.Members)
	for _, remote := range r.remotes {
		isTarget := slices.Contains(next.Target, remote.peer.node)
		if remote.isReplaced() || !isTarget && (remote.IsLearner || r.isSurplusVoter(remote.isLive())) {
			next.Members = slices.DeleteFunc(next.Members, func(each member) bool { return each.ID == remote.ID })
			r.proposeMembership(raftpb.ConfChangeRemoveNode, remote.ID, &next)
			return
		}
		if remote.IsLearner && r.isCaughtUp(remote) {
			if outgoing := next.findReplacedVoter(); outgoing != 0 {
				r.proposeChange(next.makeJointEntry(remote.ID, outgoing))
				return
			}
			next.findNode(remote.peer.node).IsLearner = false
			r.proposeMembership(raftpb.ConfChangeAddNode, remote.ID, &next)
			return
		}
	}
	for _, node := range next.Target {
		if next.findNode(node) != nil {
			continue
		}
		peer := r.runtime.getPeer(node)
		if peer.requireContact(leaderPingInterval); peer.isLive() {
			id := next.addMember(node, peer.disk, true)
			r.proposeMembership(raftpb.ConfChangeAddLearnerNode, id, &next)
			return
		}
	}
	if !slices.Contains(next.Target, r.runtime.config.NodeID) && r.isSurplusVoter(true) {
		r.transferToAny()
	}
}

// isSurplusVoter reports whether, without one voter, the group keeps its target size and a live quorum.
func (r *replica) isSurplusVoter(voterIsLive bool) bool {
	remainingCount, liveCount := 0, 1
	for _, remote := range r.remotes {
		if !remote.IsLearner {
			remainingCount++
			if remote.isLive() {
				liveCount++
			}
		}
	}
	if voterIsLive {
		liveCount--
	}
	return remainingCount >= len(r.membership.Target) && liveCount > remainingCount/2
}

func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, error) {
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		return change, proto.Unmarshal(entry.GetData(), change)
	}
	change := &raftpb.ConfChange{}
	err := proto.Unmarshal(entry.GetData(), change)
	return change.AsV2(), err
}

func (r *replica) applyMembershipChange(entry *raftpb.Entry) {
	change, err := decodeChange(entry)
	r.runtime.storage.exitOnError(err)
	kind, id := raftpb.ConfChangeRemoveNode, r.membership.Outgoing
	if !change.LeaveJoint() {
		kind, id = change.Changes[0].GetType(), change.Changes[0].GetNodeId()
	}
	r.raft.ApplyConfChange(change)
	r.setMembership(*kv.DecodeRecord[membership](change.Context))
	if kind == raftpb.ConfChangeRemoveNode && id != r.id {
		r.formerMembers = append(r.formerMembers, id)
	}
	// With the commit index on disk, a restart cannot return to a configuration whose members are deleted.
	r.saveHardState()
	if r.leadership != nil {
		r.leadership.isChangingMembership = false
		// Followers keep the old quorum until they learn of the commit.
		r.sendsProbes = true
		r.stepLocal(raftpb.MsgBeat)
		slog.Info("membership changed", "group", r.group, "change", kind.String(), "member", getNodeID(id),
			"target", r.membership.Target)
	}
}

func (r *replica) setMembership(next membership) {
	var remotes []*remoteReplica
	for _, each := range next.Members {
		if node := getNodeID(each.ID); node != r.runtime.config.NodeID {
			remote := r.findRemote(each.ID)
			if remote == nil {
				remote = &remoteReplica{peer: r.runtime.getPeer(node)}
			}
			remote.member = each
			remotes = append(remotes, remote)
		}
	}
	r.membership, r.remotes = next, remotes
	r.membershipIndex, r.membershipTime = r.dispatchedIndex, r.runtime.now
	r.publishLeaderLease()
}

// isMembershipSettled reports whether every live member has had time to learn the membership, and so
// no longer needs the vote of a former member.
func (r *replica) isMembershipSettled() bool {
	return r.leaderHint.Load() != 0 && r.runtime.now-r.membershipTime >= membershipSettleDelay
}

// notifyIfRemoved lets replica id delete its data if it is a former member.
func (r *replica) notifyIfRemoved(id uint64) {
	if r.isMembershipSettled() && r.findRemote(id) == nil && getSerial(id) <= r.membership.LastSerial {
		r.runtime.sendControl(r.group, msgRemoved, r.id, id, 0)
	}
}

func (r *replica) notifyFormerMembers() {
	for _, id := range r.formerMembers {
		r.runtime.getPeer(getNodeID(id)).requireContact(memberPingInterval)
		r.notifyIfRemoved(id)
	}
	if r.isMembershipSettled() {
		r.formerMembers = nil
	}
}
