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

func (h *Host) restoreReplicas(recovered []*storedReplica) {
	for _, stored := range recovered {
		switch {
		case stored.hardState.IsRemoved:
			h.deleteReplica(stored.group, stored.record.ID)
		case stored.record.Disk != h.identity.Disk:
			h.retireReplica(stored.group, stored.record)
		case h.founding != nil:
			stored.upgradeRecord(h.config.clusterVersion)
			h.startReplica(stored)
		}
	}
}

func (h *Host) startReplica(stored *storedReplica) *replica {
	applied := stored.metadata
	r := &replica{
		host:              h,
		group:             stored.group,
		id:                stored.record.ID,
		disk:              stored.record.Disk,
		lineage:           stored.record.Lineage,
		partition:         h.storage.state.OpenPartition(uint32(stored.group), applied),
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
		h.appendReset(r.group)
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
	h.storage.exitOnError(err)
	r.applier = newApplier(r)
	h.goroutines.Go(r.applier.run)

	replicas := maps.Clone(h.getReplicas())
	replicas[r.group] = r
	h.replicas.Store(&replicas)
	replicaCount.Set(float64(len(replicas)))
	delete(h.retired, r.group)
	r.markReady()
	return r
}

// stop ends the replica's part in its group. Its entries stay in the log while it is in Host.replicas.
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

func (h *Host) unloadReplica(r *replica) {
	r.stop()
	r.partition.Close()
	replicas := maps.Clone(h.getReplicas())
	delete(replicas, r.group)
	h.replicas.Store(&replicas)
	replicaCount.Set(float64(len(replicas)))
}

// retireReplica keeps the applied state of a replica that is not loaded, and releases its entries.
func (h *Host) retireReplica(group GroupID, record *replicaRecord) {
	h.retired[group] = record
	h.appendReset(group)
	h.saveHardState(group, &hardState{Replica: record.ID})
}

// deleteReplica deletes the data of replica id, which is not loaded, once its removal is durable.
func (h *Host) deleteReplica(group GroupID, id uint64) {
	slog.Info("deleting a removed replica", "node", h.config.NodeID, "group", group)
	delete(h.retired, group)
	h.busy[group] = true
	h.saveHardState(group, &hardState{Replica: id, IsRemoved: true})
	h.runWhenDurable(func() {
		h.goroutines.Go(func() {
			h.storage.exitOnError(h.storage.state.DeletePartition(uint32(group)))
			h.postEvent(func() { delete(h.busy, group) })
		})
	})
}

// handleRemoval reacts to a leader's statement that replica id is no longer a member.
func (h *Host) handleRemoval(group GroupID, id uint64) {
	if h.busy[group] {
		return
	}
	if r := h.getReplicas()[group]; r != nil && r.id == id {
		h.unloadReplica(r)
	} else if record := h.retired[group]; record == nil || record.ID != id {
		return
	}
	h.deleteReplica(group, id)
}

func (h *Host) tickRetired() {
	if h.tickCount%retiredProbeTicks != 0 {
		return
	}
	for group, record := range h.retired {
		for _, other := range record.Membership.Members {
			if getNodeID(other.ID) != h.config.NodeID {
				h.sendControl(group, msgNotLeader, record.ID, other.ID, 0)
			}
		}
	}
}
