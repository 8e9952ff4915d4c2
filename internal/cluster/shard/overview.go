package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	reportTimeout      = 3 * time.Second
	healthCheckTimeout = 20 * time.Second
)

// Overview summarizes the nodes and shards of a cluster for operators.
type Overview struct {
	IsHealthy bool `json:"healthy"`
	// Problems has one sentence for each reason why the cluster is not healthy.
	Problems []string       `json:"problems"`
	Nodes    []NodeOverview `json:"nodes"`
	// ShardCount includes the system shard.
	ShardCount     int `json:"shards"`
	UnhealthyCount int `json:"unhealthy_shards"`
	// ReplicaCount is the target, or the voter count of the shard that is furthest below it.
	ReplicaCount int `json:"replicas_per_shard"`
	// ClusterVersion is the one in which the nodes act.
	ClusterVersion int            `json:"cluster_version"`
	Hosts          []HostOverview `json:"connected_hosts"`
	// HasCutLink is set if Problems names two running nodes that cannot connect.
	HasCutLink bool `json:"-"`
}

// NodeOverview describes one node that is not removed.
type NodeOverview struct {
	ID      membership.NodeID `json:"id"`
	Address string            `json:"address"`
	Zone    string            `json:"zone"`
	// State is active, draining or drained.
	State string `json:"state"`
	// Health is up, impaired, slow, degraded, incompatible, down or lost.
	Health       string `json:"health"`
	ReplicaCount int    `json:"replicas"`
	LeaderCount  int    `json:"leaders"`
	// SoftwareVersion and ClusterVersion are absent if the node does not answer.
	SoftwareVersion string `json:"release,omitempty"`
	ClusterVersion  int    `json:"cluster_version,omitempty"`
	activeVersion   int
	// IsStorageStalled is set if Overview.Problems says that the node's disk is blocked.
	IsStorageStalled bool `json:"-"`
	// HasExpiredCertificate is set if the node runs, and either end of the connection to it finds the other's certificate
	// expired.
	HasExpiredCertificate bool `json:"-"`
}

// FetchOverview asks every node directly, so it needs no quorum. The cluster is healthy if every node
// is (see Node.listProblems), and every shard has a leader and no replica that is moving.
func FetchOverview(ctx context.Context, router *membership.Router) *Overview {
	topology := router.Topology()
	reports, leaders := fetchReports(ctx, router, topology.ListNodes())
	var reachable []membership.NodeID
	for _, report := range reports {
		if report.Err == nil {
			reachable = append(reachable, report.Node)
		}
	}
	checks := membership.CallNodes(ctx, router, reachable, healthCheckTimeout, checkHealthMethod,
		&healthRequest{Leaders: leaders, Running: reachable})
	overview := &Overview{
		IsHealthy:      true,
		Problems:       []string{},
		ClusterVersion: topology.GetClusterVersion(),
		Hosts:          []HostOverview{},
		ShardCount:     len(topology.Shards),
		UnhealthyCount: countUnhealthyShards(topology, leaders),
		ReplicaCount:   topology.GetTargetReplicaCount(),
	}
	for _, shard := range leaders {
		overview.ReplicaCount = min(overview.ReplicaCount, len(shard.Voters))
	}
	for _, report := range reports {
		member := topology.GetMember(report.Node)
		node := NodeOverview{
			ID: member.ID, Address: member.Address, Zone: member.Zone, State: member.State.String(),
			ReplicaCount: topology.CountReplicas(member.ID),
		}
		if member.IsDrained {
			node.State = "drained"
		}
		if report.Err == nil {
			overview.addReachableNode(node, member, report.Response, checks[slices.Index(reachable, node.ID)])
			for _, peer := range report.Response.Unreachable {
				overview.AddProblem(slices.Contains(reachable, peer), "gateway %d cannot connect to gateway %d", node.ID, peer)
				overview.HasCutLink = overview.HasCutLink || slices.Contains(reachable, peer)
			}
		} else {
			overview.addUnreachableNode(node, member, overview.ReplicaCount < topology.GetTargetReplicaCount(), report.Err)
		}
	}
	leaderlessCount := len(topology.Shards) - len(leaders)
	overview.AddProblem(leaderlessCount > 0, "shards without a leader: %d", leaderlessCount)
	overview.AddProblem(overview.UnhealthyCount > leaderlessCount,
		"shards with a replica that is down, behind or moving: %d", overview.UnhealthyCount-leaderlessCount)
	return overview
}

// AddProblem makes the cluster unhealthy if isPresent.
func (o *Overview) AddProblem(isPresent bool, format string, arguments ...any) {
	if isPresent {
		o.IsHealthy, o.Problems = false, append(o.Problems, fmt.Sprintf(format, arguments...))
	}
}

func (o *Overview) addReachableNode(
	node NodeOverview, member *membership.Member, report *placement.NodeReport, check membership.Reply[nodeHealth],
) {
	health := check.Response
	if check.Err != nil {
		health = &nodeHealth{Problems: []string{"its health is unknown: " + check.Err.Error()}}
	}
	node.Health, node.LeaderCount = "up", len(report.Shards)
	node.SoftwareVersion, node.ClusterVersion = health.SoftwareVersion, health.ClusterVersion
	node.activeVersion, o.Hosts = health.ActiveVersion, sortHosts(append(o.Hosts, health.Hosts...))
	node.IsStorageStalled = slices.Contains(health.Problems, errStorageStalled.Error())
	if report.IsImpaired || report.IsDegraded || member.IsImpaired {
		node.Health = "impaired"
	}
	for _, problem := range health.Problems {
		node.Health = "degraded"
		o.AddProblem(true, "gateway %d: %s", node.ID, problem)
	}
	if report.IsSlow {
		node.Health = "slow"
		o.AddProblem(true,
			"gateway %d is slow: it answers its peers, or writes to its disk, much later than the others do", node.ID)
	}
	o.Nodes = append(o.Nodes, node)
}

func (o *Overview) addUnreachableNode(node NodeOverview, member *membership.Member, lacksReplicas bool, err error) {
	if status.Is(err, status.Unsupported) {
		node.Health = "incompatible"
		o.AddProblem(true, "gateway %d runs another cluster version: %v", node.ID, err)
	} else {
		if node.Health = "down"; member.IsLost {
			node.Health = "lost"
		}
		// Once its replicas are rebuilt elsewhere, no data depends on the node.
		o.AddProblem(node.ReplicaCount > 0 ||
			lacksReplicas && member.State == membership.StateActive, "gateway %d does not answer", node.ID)
		node.HasExpiredCertificate = rpc.IsClockRefusal(err)
		o.AddProblem(node.HasExpiredCertificate &&
			node.ReplicaCount > 0, "gateway %d runs, but its certificate has expired or a clock is wrong: %v", node.ID, err)
	}
	o.Nodes = append(o.Nodes, node)
}

// FormatHealth returns "healthy", or "degraded" with each problem.
func (o *Overview) FormatHealth() string {
	if o.IsHealthy {
		return "healthy"
	}
	return "degraded: " + strings.Join(o.Problems, "; ")
}

// FormatVersion returns the release and the cluster version.
func (n NodeOverview) FormatVersion() string {
	if n.ClusterVersion == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%s (cluster %d)", n.SoftwareVersion, n.ClusterVersion)
}

// fetchReports returns the reply of each node, and the report of each shard's newest leader.
func fetchReports(
	ctx context.Context, router *membership.Router, nodes []membership.NodeID,
) ([]membership.Reply[placement.NodeReport], []placement.ShardReport) {
	replies := membership.CallNodes(ctx, router, nodes, reportTimeout, fetchReportMethod, &wire.Empty{})
	leaders := map[statemachine.ShardID]placement.ShardReport{}
	for _, reply := range replies {
		if reply.Err != nil {
			continue
		}
		for _, report := range reply.Response.Shards {
			if report.Term > leaders[report.Shard].Term {
				leaders[report.Shard] = report
			}
		}
	}
	return replies, slices.Collect(maps.Values(leaders))
}

// countUnhealthyShards returns the number of shards that have no leader, or a replica that is missing, moving, down or
// behind.
func countUnhealthyShards(topology *membership.Topology, leaders []placement.ShardReport) int {
	planned := topology.Clone() // includes the moves that the controller is about to start
	placement.Plan(planned)
	count := len(topology.Shards)
	for _, shard := range leaders {
		if expected := planned.Shards[shard.Shard]; shard.IsHealthy && expected.IsSettled() &&
			slices.Equal(shard.Voters, expected.Replicas) &&
			len(shard.Voters) >= topology.GetTargetReplicaCount() {
			count--
		}
	}
	return count
}
