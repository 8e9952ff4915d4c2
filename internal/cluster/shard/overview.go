package shard

import (
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Overview summarizes the nodes and shards of a cluster for operators.
type Overview struct {
	Nodes []NodeOverview `json:"nodes"`
	// ShardCount includes the system shard.
	ShardCount     int `json:"shards"`
	UnhealthyCount int `json:"unhealthy_shards"`
	ReplicaCount   int `json:"replicas_per_shard"`
}

// NodeOverview describes one node that is not removed.
type NodeOverview struct {
	ID      membership.NodeID `json:"id"`
	Address string            `json:"address"`
	Zone    string            `json:"zone"`
	// State is active, draining or drained.
	State string `json:"state"`
	// Health is up, impaired, down or lost.
	Health       string `json:"health"`
	ReplicaCount int    `json:"replicas"`
	LeaderCount  int    `json:"leaders"`
}

// FetchOverview asks every node directly, so it needs no quorum.
func FetchOverview(ctx context.Context, router *membership.Router) *Overview {
	topology, reports := router.Topology(), FetchReports(ctx, router)
	overview := &Overview{
		ShardCount:     len(topology.Shards),
		UnhealthyCount: CountUnhealthyShards(topology, reports),
		ReplicaCount:   min(topology.ReplicaCount, topology.CountActiveNodes()),
	}
	for _, id := range topology.ListNodes() {
		member := topology.GetMember(id)
		node := NodeOverview{ID: id, Address: member.Address, Zone: member.Zone, State: member.State.String(), Health: "down", ReplicaCount: topology.CountReplicas(id)}
		if member.IsDrained {
			node.State = "drained"
		}
		if report := reports[id]; report != nil {
			node.Health, node.LeaderCount = "up", len(report.Shards)
			if report.IsImpaired {
				node.Health = "impaired"
			}
		} else if member.IsLost {
			node.Health = "lost"
		}
		overview.Nodes = append(overview.Nodes, node)
	}
	return overview
}

// FetchReports returns the report of each node that answers.
func FetchReports(ctx context.Context, router *membership.Router) map[membership.NodeID]*placement.NodeReport {
	reports := map[membership.NodeID]*placement.NodeReport{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, id := range router.Topology().ListNodes() {
		group.Go(func() {
			if report, err := membership.CallNode(ctx, router, id, FetchReport, &wire.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[id] = report
			}
		})
	}
	group.Wait()
	return reports
}

// CountUnhealthyShards returns the number of shards that have no leader in reports, or a replica
// that is moving, down or behind.
func CountUnhealthyShards(topology *membership.Topology, reports map[membership.NodeID]*placement.NodeReport) int {
	planned := topology.Clone() // includes the moves that the controller is about to start
	placement.Plan(planned)
	isHealthy := map[statemachine.ShardID]bool{}
	for _, report := range reports {
		for _, shard := range report.Shards {
			if expected := planned.Shards[shard.Shard]; shard.IsHealthy && expected.IsSettled() && slices.Equal(shard.Voters, expected.Replicas) {
				isHealthy[shard.Shard] = true
			}
		}
	}
	return len(topology.Shards) - len(isHealthy)
}
