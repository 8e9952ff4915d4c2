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
func (rt *Runtime) Bootstrap(ctx context.Context, layout map[GroupID][]NodeID) error {
	for group, nodes := range layout {
		if err := validateNodes(nodes); err != nil {
			return fmt.Errorf("layout of group %d: %w", group, err)
		}
	}
	rt.postEvent(func() {
		rt.layout = layout
		rt.tickFounding()
	})
	select {
	case <-rt.founded:
		return nil
	case <-rt.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return fmt.Errorf("wait for every initial node to start: %w", ctx.Err())
	}
}

func (rt *Runtime) tickFounding() {
	if rt.founding != nil || len(rt.layout) == 0 {
		return
	}
	disks := map[NodeID]uint64{}
	for _, nodes := range rt.layout {
		for _, node := range nodes {
			disks[node] = rt.identity.Disk
			if node != rt.config.NodeID {
				peer := rt.getPeer(node)
				peer.requireContact(memberPingInterval)
				disks[node] = peer.disk
			}
		}
	}
	if slices.Min(slices.Collect(maps.Keys(disks))) != rt.config.NodeID ||
		slices.Contains(slices.Collect(maps.Values(disks)), 0) {
		return
	}
	record := &founding{ClusterID: newRandomID()}
	for group, nodes := range rt.layout {
		initial := membership{Target: nodes}
		for _, node := range nodes {
			initial.addMember(node, disks[node], false)
		}
		record.Groups = append(record.Groups, foundingGroup{uint32(group), initial})
	}
	rt.adoptFounding(record)
}

// adoptFounding joins the cluster of record, and creates the initial replicas that it assigns to this disk.
func (rt *Runtime) adoptFounding(record *founding) {
	var created []*storedReplica
	for _, initial := range record.Groups {
		if self := initial.Membership.findNode(rt.config.NodeID); self != nil && self.Disk == rt.identity.Disk {
			created = append(created, rt.createEmptyReplica(GroupID(initial.Group), initial.Membership))
		}
	}
	if rt.storage.state.Sync(rt.ctx) != nil {
		return
	}
	rt.founding = record
	rt.storage.log.SetRegister(registerFounding, wire.Encode(record))
	for _, stored := range created {
		replica := rt.startReplica(stored)
		if replica.membership.Target[0] != rt.config.NodeID {
			replica.electionTime = rt.now + initialElectionDelay
		}
	}
	close(rt.founded)
}
