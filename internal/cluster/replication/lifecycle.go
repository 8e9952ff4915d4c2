package replication

import (
	"io"
	"log"
	"log/slog"
	"maps"

	"go.etcd.io/raft/v3"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	maxInflightBytes    = 8 << 20
	maxUncommittedBytes = 64 << 20
	// retiredProbeTicks is the period at which a retired replica asks whether it has been replaced.
	retiredProbeTicks = 20
)

// raftLogger discards Raft's routine output. Its assertions still panic with their message.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (rt *Runtime) restoreReplicas(recovered []*storedReplica) {
	for _, stored := range recovered {
		switch {
		case stored.hardState.IsRemoved:
			rt.deleteReplica(stored.group, stored.record.ID)
		case stored.record.Disk != rt.identity.Disk:
			rt.retireReplica(stored.group, stored.record)
		case rt.founding != nil:
			stored.upgradeRecord(rt.config.clusterVersion)
			rt.startReplica(stored)
		}
	}
}

func (rt *Runtime) startReplica(stored *storedReplica) *replica {
	applied := stored.metadata
	r := &replica{
		runtime:           rt,
		group:             stored.group,
		id:                stored.record.ID,
		disk:              stored.record.Disk,
		lineage:           stored.record.Lineage,
		partition:         rt.storage.state.OpenPartition(uint32(stored.group), applied),
		log:               stored.entries,
		hardState:         stored.hardState,
		checkpointIndex:   applied.Index,
		dispatchedIndex:   applied.Index,
		acknowledgedIndex: applied.Index,
	}
	r.hardState.Replica = r.id
	r.hardState.Commit = max(r.hardState.Commit, applied.Index)
	if r.hardState.Term < applied.Term {
		r.hardState.Term, r.hardState.Vote = applied.Term, 0
	}
	if r.log == nil {
		r.log = &entryLog{baseIndex: applied.Index, baseTerm: applied.Term}
		rt.appendReset(r.group)
		r.saveHardState()
	}
	r.log.replica = r
	r.setMembership(stored.record.Membership)

	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.id,
		// Only leaders tick, so ElectionTick is merely the timeout of a leadership transfer.
		ElectionTick:              transferTimeoutTicks,
		HeartbeatTick:             1,
		Storage:                   r.log,
		Applied:                   applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyQueueBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		// leadership.isChangingMembership admits one change at a time.
		DisableConfChangeValidation: true,
		Logger:                      raftLogger,
	})
	rt.storage.exitOnError(err)
	r.applier = newApplier(r)
	rt.goroutines.Go(r.applier.run)

	replicas := maps.Clone(rt.getReplicas())
	replicas[r.group] = r
	rt.replicas.Store(&replicas)
	replicaCount.Set(float64(len(replicas)))
	delete(rt.retired, r.group)
	r.markReady()
	return r
}

// stop ends the replica's part in its group. Its entries stay in the log while it is in Runtime.replicas.
func (r *replica) stop() {
	if r.stopped {
		return
	}
	r.stopped = true
	r.endLeadership()
	r.leaderHint.Store(0)
	r.proposeQueued()
	r.applier.enqueue(applyTask{kind: taskExit})
	r.applier.wakeIfQueued()
}

func (rt *Runtime) unloadReplica(r *replica) {
	r.stop()
	r.partition.Close()
	replicas := maps.Clone(rt.getReplicas())
	delete(replicas, r.group)
	rt.replicas.Store(&replicas)
	replicaCount.Set(float64(len(replicas)))
}

// retireReplica keeps the applied state of a replica that is not loaded, and releases its entries.
func (rt *Runtime) retireReplica(group GroupID, record *replicaRecord) {
	rt.retired[group] = record
	rt.appendReset(group)
	rt.saveHardState(group, &hardState{Replica: record.ID})
}

// deleteReplica deletes the data of replica id, which is not loaded, once its removal is durable.
func (rt *Runtime) deleteReplica(group GroupID, id uint64) {
	slog.Info("deleting a removed replica", "node", rt.config.NodeID, "group", group)
	delete(rt.retired, group)
	rt.busy[group] = true
	rt.saveHardState(group, &hardState{Replica: id, IsRemoved: true})
	rt.runWhenDurable(func() {
		rt.goroutines.Go(func() {
			rt.storage.exitOnError(rt.storage.state.DeletePartition(uint32(group)))
			rt.postEvent(func() { delete(rt.busy, group) })
		})
	})
}

// handleRemoval reacts to a leader's statement that replica id is no longer a member.
func (rt *Runtime) handleRemoval(group GroupID, id uint64) {
	if rt.busy[group] {
		return
	}
	if r := rt.getReplicas()[group]; r != nil && r.id == id {
		rt.unloadReplica(r)
	} else if record := rt.retired[group]; record == nil || record.ID != id {
		return
	}
	rt.deleteReplica(group, id)
}

func (rt *Runtime) tickRetired() {
	if rt.tickCount%retiredProbeTicks != 0 {
		return
	}
	for group, record := range rt.retired {
		for _, other := range record.Membership.Members {
			if getNodeID(other.ID) != rt.config.NodeID {
				rt.sendControl(group, msgNotLeader, record.ID, other.ID, 0)
			}
		}
	}
}
