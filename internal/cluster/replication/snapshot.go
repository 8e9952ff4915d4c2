package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A transfer is: snapshotHeader, an empty record from the receiver, the data, and another empty
// record once the snapshot is installed. The receiver refuses by closing the connection.
const (
	maxOutgoingSnapshots = 4
	snapshotIdleTimeout  = 15 * time.Second
	snapshotRetryDelay   = 500 * time.Millisecond
)

var errSnapshotRefused = errors.New("the receiver refused it")

// idleStream closes its connection when no bytes move for snapshotIdleTimeout.
type idleStream struct {
	connection *connection
	timer      *time.Timer
}

func newIdleStream(c *connection) idleStream {
	return idleStream{c, time.AfterFunc(snapshotIdleTimeout, c.close)}
}

func (s idleStream) Read(data []byte) (int, error) {
	s.timer.Reset(snapshotIdleTimeout)
	return s.connection.reader.Read(data)
}

func (s idleStream) Write(data []byte) (int, error) {
	s.timer.Reset(snapshotIdleTimeout)
	return s.connection.stream.Write(data)
}

func (r *replica) startSnapshot(to, term uint64) {
	rt := r.runtime
	receiver := rt.getPeer(getNodeID(to))
	sent := receiver.makeHello(true)
	r.snapshotReceivers = append(r.snapshotReceivers, to)
	rt.goroutines.Go(func() {
		outcome := raft.SnapshotFinish
		if err := r.sendSnapshot(receiver, sent, &snapshotHeader{
			Group: uint32(r.group), Replica: to, LeaderTerm: term, Lineage: r.lineage,
		}); err != nil {
			if clock.Sleep(rt.ctx, snapshotRetryDelay) != nil {
				return
			}
			slog.Warn("cannot send a snapshot", "group", r.group, "peer", receiver.node, "error", err.Error())
			// The receiver may already have the entries. SnapshotFinish only makes Raft probe at the snapshot's index,
			// while after a failure it would send the same snapshot until the group gets another entry.
			if !errors.Is(err, errSnapshotRefused) {
				outcome = raft.SnapshotFailure
			}
		}
		rt.postEvent(func() {
			r.snapshotReceivers = slices.DeleteFunc(r.snapshotReceivers, func(id uint64) bool { return id == to })
			if r.leadership != nil && r.leadership.term == term {
				r.raft.ReportSnapshot(to, outcome)
			}
		})
	})
}

func (r *replica) sendSnapshot(receiver *peer, sent *hello, header *snapshotHeader) error {
	rt := r.runtime
	rt.snapshotSlots <- struct{}{}
	defer func() { <-rt.snapshotSlots }()
	if _, _, err := rt.getLeaderLease(r.group, header.LeaderTerm); err != nil {
		return err
	}
	c, err := rt.dialPeer(receiver, sent, func(*connection) {})
	if err != nil {
		return err
	}
	defer c.close()
	stream := newIdleStream(c)
	defer stream.timer.Stop()
	snapshot, err := r.partition.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()

	header.Index, header.Term = snapshot.Metadata.Index, snapshot.Metadata.Term
	header.Membership = kv.DecodeRecord[replicaRecord](snapshot.Metadata.Replica).Membership
	if err := c.writeRecord(header); err != nil {
		return err
	}
	if _, err := readRecord[wire.Empty](c); err != nil {
		return fmt.Errorf("%w: %w", errSnapshotRefused, err)
	}
	if err := snapshot.Stream(stream); err != nil {
		return err
	}
	_, err = readRecord[wire.Empty](c)
	return err
}

func (rt *Runtime) receiveSnapshot(c *connection) error {
	stream := newIdleStream(c)
	defer stream.timer.Stop()
	header, err := readRecord[snapshotHeader](c)
	if err != nil {
		return err
	}
	group := GroupID(header.Group)
	record := &replicaRecord{
		ID: header.Replica, Membership: header.Membership, Version: rt.config.clusterVersion, Lineage: header.Lineage,
	}
	err = rt.callOnLoop(func() error {
		if rt.busy[group] {
			return fmt.Errorf("group %d is being received or deleted", group)
		}
		if err := rt.validateSnapshot(header); err != nil {
			return err
		}
		rt.busy[group], record.Disk = true, rt.identity.Disk
		return nil
	})
	if err != nil {
		return err
	}
	defer rt.postEvent(func() { delete(rt.busy, group) })
	if err := c.writeRecord(&wire.Empty{}); err != nil {
		return err
	}
	metadata := state.Metadata{Index: header.Index, Term: header.Term, Replica: wire.Encode(record)}
	staged, err := rt.storage.state.StageSnapshot(header.Group, metadata, stream)
	if err != nil {
		return err
	}
	defer staged.Discard()
	if err := rt.installSnapshot(header, newStoredReplica(group, metadata), staged); err != nil {
		return err
	}
	return c.writeRecord(&wire.Empty{})
}

// validateSnapshot applies Raft's conditions for replacing a log by a snapshot.
func (rt *Runtime) validateSnapshot(header *snapshotHeader) error {
	rt.processReadyReplicas()
	self := header.Membership.findNode(rt.config.NodeID)
	if self == nil || self.ID != header.Replica || self.Disk != rt.identity.Disk {
		return errors.New("the snapshot does not list this disk as a member")
	}
	saved := getRegister[hardState](rt.storage.log, registerHardState|uint64(header.Group))
	if saved != nil && (saved.Replica > header.Replica || saved.Replica == header.Replica && saved.IsRemoved) {
		return errors.New("the snapshot is for a removed replica")
	}
	r := rt.getReplicas()[GroupID(header.Group)]
	if r == nil || r.id != header.Replica {
		return nil
	}
	isNeeded := header.Index > r.hardState.Commit && !r.log.hasEntry(header.Index, header.Term)
	if header.Lineage != r.lineage {
		isNeeded = header.Index >= r.log.baseIndex
	}
	if !r.isVerified() || header.LeaderTerm < r.hardState.Term || !isNeeded {
		return errors.New("the replica does not need the snapshot")
	}
	return nil
}

// installSnapshot replaces the replica. The old one keeps its log entries until the new state is durable.
func (rt *Runtime) installSnapshot(header *snapshotHeader, stored *storedReplica, staged *state.StagedSnapshot) error {
	var old *replica
	logSynced := make(chan struct{})
	err := rt.callOnLoop(func() error {
		if err := rt.validateSnapshot(header); err != nil {
			return err
		}
		if old = rt.getReplicas()[stored.group]; old != nil {
			old.stop()
			old.checkpointIndex = min(old.checkpointIndex, header.Index)
		}
		rt.runWhenDurable(func() { close(logSynced) })
		return nil
	})
	if err != nil {
		return err
	}
	// The new replica treats the entries that it takes over as durable.
	select {
	case <-logSynced:
	case <-rt.ctx.Done():
		return errClosed
	}
	if old != nil {
		old.partition.Close()
		<-old.applier.exited
	}
	rt.storage.exitOnError(staged.Install())
	snapshotCount.Inc()
	slog.Info("installed a snapshot", "node", rt.config.NodeID, "group", stored.group, "index", header.Index)
	return rt.callOnLoop(func() error {
		switch {
		case stored.record.Disk != rt.identity.Disk:
			rt.retireReplica(stored.group, stored.record)
		case old != nil && old.id == header.Replica:
			stored.hardState = old.hardState
			if old.log.hasEntry(header.Index, header.Term) {
				// Only the lineage changes. The entries after the snapshot may have been acknowledged.
				stored.entries = &entryLog{baseIndex: old.log.baseIndex, baseTerm: old.log.baseTerm, slots: old.log.slots}
			}
			started := rt.startReplica(stored)
			started.support, started.verification = old.support, old.verification
		default:
			rt.startReplica(stored)
		}
		return nil
	})
}
