package replication

import (
	"context"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// forcedGap exceeds the terms and the replica serials that a lost majority can have used unseen.
const forcedGap = 1 << 20

// LogEnd describes the log of one replica.
type LogEnd struct {
	Group       GroupID
	Replica     uint64
	Term, Index uint64
	// Voters are replica ids.
	Voters []uint64
	// LastCommand is nil if the log no longer has a command.
	LastCommand []byte
}

// ListLogEnds describes each replica of this node.
func (rt *Runtime) ListLogEnds() (ends []LogEnd, err error) {
	err = rt.callOnLoop(func() error {
		rt.processReadyReplicas()
		for _, r := range rt.getReplicas() {
			last := r.getLastPosition()
			ends = append(ends, LogEnd{r.group, r.id, last.term, last.index, r.membership.listVoters(0), r.findLastCommand()})
		}
		return nil
	})
	return ends, err
}

func (r *replica) findLastCommand() []byte {
	reader := r.runtime.storage.log.NewReader()
	defer reader.Close()
	for _, slot := range slices.Backward(r.log.slots) {
		entry := slot.cached
		if entry == nil {
			var err error
			entry, err = readEntry(&reader, slot.location)
			r.runtime.storage.exitOnError(err)
		}
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			commands := slices.Collect(splitCommands(entry.Data))
			return commands[len(commands)-1]
		}
	}
	return nil
}

// ForceSoleVoter commits the whole log of this node's replica of group, then command unless that is
// nil, and then the removal of every other member. A node without a replica starts an empty one.
// The group loses what only the others had, and they must never form a quorum again.
func (rt *Runtime) ForceSoleVoter(ctx context.Context, group GroupID, command []byte) error {
	slog.Warn("a group continues from a minority", "audit", true, "node", rt.config.NodeID, "group", group)
	entry := &raftpb.Entry{Type: raftpb.EntryNormal.Enum()}
	if command != nil {
		entry.Data = appendCommand(nil, command)
	}
	for isDone := false; !isDone; {
		err := rt.callOnLoop(func() error {
			r, err := rt.getOrCreateReplica(group)
			if err != nil {
				return err
			}
			// The end of the log can change the membership, so each step waits until the log is dispatched.
			if r.processReady(); entry == nil && r.dispatchedIndex == r.log.getLastIndex() {
				entry = r.makeForcedChange()
				isDone = entry == nil
			}
			if isDone = isDone || r.leadership != nil && entry == nil; !isDone && entry != nil {
				r.forceEntry(entry)
				entry = nil
			}
			return nil
		})
		if err == nil && !isDone {
			err = clock.Sleep(ctx, leasePollInterval)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forceEntry appends and commits entry as if the leader of a much later term had sent it.
func (r *replica) forceEntry(entry *raftpb.Entry) {
	last, term := r.getLastPosition(), r.hardState.Term+forcedGap
	entry.Term, entry.Index = &term, new(last.index+1)
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &r.id, To: &r.id, Term: &term,
		LogTerm: &last.term, Index: &last.index, Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
	})
	r.support.peer = nil
}

// makeForcedChange returns the next membership change that leaves r as the sole voter, or nil.
func (r *replica) makeForcedChange() *raftpb.Entry {
	if r.membership.isJoint() && r.leadership == nil {
		return r.makeChangeEntry(r.membership.makeJointExit())
	}
	node := r.runtime.config.NodeID
	next := membership{
		Target: []NodeID{node}, Members: []member{{ID: r.id, Disk: r.disk}}, LastSerial: r.membership.LastSerial + forcedGap,
	}
	change, remaining := &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &r.id}, r.remotes
	if self := r.membership.findNode(node); self != nil && !self.IsLearner {
		if len(remaining) == 0 || r.leadership != nil {
			return nil
		}
		change.Type, change.NodeId, remaining = raftpb.ConfChangeRemoveNode.Enum(), new(remaining[0].ID), remaining[1:]
	}
	for _, remote := range remaining {
		next.Members = append(next.Members, remote.member)
	}
	change.Context = wire.Encode(&next)
	return r.makeChangeEntry(change)
}

func (r *replica) makeChangeEntry(change raftpb.ConfChangeI) *raftpb.Entry {
	kind, data, err := raftpb.MarshalConfChange(change)
	r.runtime.storage.exitOnError(err)
	return &raftpb.Entry{Type: &kind, Data: data}
}

func (rt *Runtime) getOrCreateReplica(group GroupID) (*replica, error) {
	r := rt.getReplicas()[group]
	if rt.busy[group] || rt.founding == nil || rt.retired[group] != nil {
		return nil, status.Errorf(status.Unavailable, "node %d cannot hold a replica of group %d now",
			rt.config.NodeID, group)
	}
	if r != nil {
		return r, nil
	}
	initial := membership{Target: []NodeID{rt.config.NodeID}, LastSerial: forcedGap}
	initial.addMember(rt.config.NodeID, rt.identity.Disk, false)
	stored := rt.createEmptyReplica(group, initial)
	if err := rt.storage.state.Sync(rt.ctx); err != nil {
		return nil, err
	}
	return rt.startReplica(stored), nil
}

// createEmptyReplica stores this node's member of initial. The caller syncs the state.
func (rt *Runtime) createEmptyReplica(group GroupID, initial membership) *storedReplica {
	self := initial.findNode(rt.config.NodeID)
	record := &replicaRecord{ID: self.ID, Disk: self.Disk, Membership: initial, Version: rt.config.clusterVersion}
	stored := newStoredReplica(group, state.Metadata{Index: 1, Term: 1, Replica: wire.Encode(record)})
	partition := rt.storage.state.OpenPartition(uint32(group), stored.metadata)
	partition.Flush()
	partition.Close()
	return stored
}
