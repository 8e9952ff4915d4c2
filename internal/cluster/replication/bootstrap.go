package replication

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// initialElectionDelay lets the first node of each group win its first election.
const initialElectionDelay = 2 * time.Second

// Bootstrap returns once this node belongs to a cluster. If no node in layout does, the one with
// the lowest id founds a cluster with its own layout: the voters of each group, initial leader first.
//
// Bootstrap is safe to call at every start. Founding needs an answer from every node in layout, so a
// node that has lost its disk learns the existing cluster instead.
func (h *Host) Bootstrap(ctx context.Context, layout map[GroupID][]NodeID) error {
	for group, nodes := range layout {
		if err := validateNodes(nodes); err != nil {
			return fmt.Errorf("layout of group %d: %w", group, err)
		}
	}
	h.postEvent(func() {
		h.layout = layout
		h.tickFounding()
	})
	select {
	case <-h.founded:
		return nil
	case <-h.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return fmt.Errorf("wait for every initial node to start: %w", ctx.Err())
	}
}

func (h *Host) tickFounding() {
	if h.founding != nil || len(h.layout) == 0 {
		return
	}
	disks := map[NodeID]uint64{}
	for _, nodes := range h.layout {
		for _, node := range nodes {
			disks[node] = h.identity.Disk
			if node != h.config.NodeID {
				peer := h.getPeer(node)
				peer.requireContact(memberPingInterval)
				disks[node] = peer.disk
			}
		}
	}
	if slices.Min(slices.Collect(maps.Keys(disks))) != h.config.NodeID || slices.Contains(slices.Collect(maps.Values(disks)), 0) {
		return
	}
	record := &founding{ClusterID: newRandomID()}
	for group, nodes := range h.layout {
		initial := membership{Target: nodes}
		for _, node := range nodes {
			initial.addMember(node, disks[node], false)
		}
		record.Groups = append(record.Groups, foundingGroup{uint32(group), initial})
	}
	h.adoptFounding(record)
}

// adoptFounding joins the cluster of record, and creates the initial replicas that it assigns to this disk.
func (h *Host) adoptFounding(record *founding) {
	var created []*storedReplica
	for _, initial := range record.Groups {
		if self := initial.Membership.findNode(h.config.NodeID); self != nil && self.Disk == h.identity.Disk {
			created = append(created, h.createEmptyReplica(GroupID(initial.Group), initial.Membership))
		}
	}
	if h.storage.state.Sync(h.ctx) != nil {
		return
	}
	h.founding = record
	h.storage.log.SetRegister(registerFounding, wire.Encode(record))
	for _, stored := range created {
		replica := h.startReplica(stored)
		if replica.membership.Target[0] != h.config.NodeID {
			replica.electionTime = h.now + initialElectionDelay
		}
	}
	close(h.founded)
}
