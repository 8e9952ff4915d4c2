package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
)

// assessHealthyCluster assesses a cluster with one data shard and a gateway in each of zones, after change.
func assessHealthyCluster(zones []string, change func(*Status, *membership.Topology)) *Status {
	topology := &membership.Topology{ReplicaCount: membership.DefaultReplicaCount, Shards: make([]membership.Placement, 2)}
	var replies []membership.Reply[nodeStatus]
	for index, zone := range zones {
		id := membership.NodeID(index + 1)
		topology.Members = append(topology.Members, membership.Member{ID: id, Zone: zone, State: membership.StateActive})
		topology.Shards[1].Voters = append(topology.Shards[1].Voters, id)
		report := &nodeStatus{Sync: reconcile.NodeStatus{IsBucketReachable: true}}
		replies = append(replies, membership.Reply[nodeStatus]{Node: id, Response: report})
	}
	replies[0].Response.Sync.Shards = []reconcile.ShardStatus{{Shard: 1}}
	report := &Status{Overview: &shard.Overview{IsHealthy: true}, IsBacklogKnown: true}
	change(report, topology)
	report.assessCluster(topology, replies)
	return report
}

func TestLostPageIsAPartialOutageThatDoesNotRepairItself(t *testing.T) {
	report := assessHealthyCluster([]string{""}, func(report *Status, _ *membership.Topology) {
		report.State.LostPage = "a page is lost"
		report.AddProblem(true, "a page is lost")
	})
	require.Equal(t, "partial outage", report.Condition)
	require.Equal(t, "unknown", report.InSync.Value)
	require.Len(t, report.Actions, 1)
	require.Contains(t, report.Actions[0], "duplexfs recover")
}

func TestOldDraftIsNotInSync(t *testing.T) {
	for seconds, expected := range map[float64]string{1: "yes", 20: "partly"} {
		report := assessHealthyCluster([]string{""}, func(report *Status, _ *membership.Topology) {
			report.drafts = []UnpublishedFile{{Path: "ledger", Seconds: seconds}}
		})
		require.Equal(t, expected, report.InSync.Value)
	}
}

func TestDrainThatLeavesNoToleranceIsDegraded(t *testing.T) {
	for gatewayCount, expected := range map[int]string{2: "healthy", 3: "degraded", 4: "healthy"} {
		report := assessHealthyCluster(make([]string, gatewayCount), func(_ *Status, topology *membership.Topology) {
			topology.Members[1].State, topology.Members[1].IsDrained = membership.StateDraining, true
		})
		require.Equal(t, expected, report.Condition, "%d gateways", gatewayCount)
	}
}

func TestZoneWithMostOfSevenGatewaysIsNamed(t *testing.T) {
	report := assessHealthyCluster([]string{"a", "a", "a", "a", "b", "b", "c"}, func(*Status, *membership.Topology) {})
	require.Len(t, report.Actions, 1)
	require.Contains(t, report.Actions[0], `["a"]`)
}
