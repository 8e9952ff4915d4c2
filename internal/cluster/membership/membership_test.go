package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// newLayout places one data shard and the system shard on a node for each address. Node 1 leads.
func newLayout(addresses ...string) *Topology {
	layout := &Topology{ReplicaCount: len(addresses)}
	for index, address := range addresses {
		layout.AddMember(Member{ID: NodeID(index + 1), Address: address})
	}
	placement := Placement{Replicas: layout.ListNodes(), Voters: layout.ListNodes(), Leader: 1}
	layout.Shards = []Placement{placement, placement}
	return layout.Clone()
}

type systemShard struct {
	*statemachine.Simulator
	t *testing.T
}

func foundCluster(t *testing.T) systemShard {
	registry := statemachine.NewRegistry()
	Register(registry)
	shard := systemShard{statemachine.NewSimulator(registry, 1), t}
	runCommand(shard, status.Unavailable, RegisterNode, &Member{ID: 1})
	runCommand(shard, status.OK, ReplaceTopology, newLayout("first", "second"))
	return shard
}

// runCommand returns the stored Topology, and requires that a failed command has not changed it.
func runCommand[Request any](
	shard systemShard, expected status.Code, command statemachine.Command[Request, Topology], request *Request,
) *Topology {
	shard.t.Helper()
	before := LoadTopology(shard.States[statemachine.SystemShard])
	_, err := command.Call(shard.t.Context(), shard, statemachine.SystemShard, request)
	require.Equal(shard.t, expected, status.GetCode(err), "%v", err)
	after := LoadTopology(shard.States[statemachine.SystemShard])
	if err != nil {
		require.Equal(shard.t, before, after)
	}
	return after
}

func TestStalePlanDoesNotOverwriteAnOperatorsChange(t *testing.T) {
	shard := foundCluster(t)
	stale := runCommand(shard, status.OK, SetReplicaCount, &ReplicaCountRequest{3})
	current := runCommand(shard, status.OK, SetReplicaCount, &ReplicaCountRequest{5})
	require.Equal(t, current, runCommand(shard, status.OK, ReplaceTopology, stale))
	runCommand(shard, status.InvalidArgument, SetReplicaCount, &ReplicaCountRequest{0})
	runCommand(shard, status.InvalidArgument, SetReplicaCount, &ReplicaCountRequest{MaxReplicaCount + 1})
}

func TestRegistrationChangesOnlyAddressAndZone(t *testing.T) {
	shard := foundCluster(t)
	runCommand(shard, status.OK, RegisterNode, &Member{ID: 9})
	runCommand(shard, status.OK, RegisterNode, &Member{ID: 4, State: StateRemoved})
	runCommand(shard, status.OK, SetNodeState, &NodeStateRequest{4, StateDraining})
	topology := runCommand(shard, status.OK, RegisterNode, &Member{ID: 4, Address: "moved", Zone: "west", IsDrained: true})
	require.Equal(t, []NodeID{1, 2, 4, 9}, topology.ListNodes())
	require.Equal(t, &Member{ID: 4, Address: "moved", Zone: "west", State: StateDraining}, topology.GetMember(4))
}

func TestOnlyADrainedNodeIsRemovedAndItNeverReturns(t *testing.T) {
	shard := foundCluster(t)
	runCommand(shard, status.NotFound, SetNodeState, &NodeStateRequest{3, StateDraining})
	runCommand(shard, status.InvalidArgument, SetNodeState, &NodeStateRequest{2, StateRemoved + 1})
	topology := runCommand(shard, status.OK, SetNodeState, &NodeStateRequest{2, StateDraining})
	runCommand(shard, status.InvalidArgument, SetNodeState, &NodeStateRequest{1, StateDraining}) // the last active node
	runCommand(shard, status.NotEmpty, SetNodeState, &NodeStateRequest{2, StateRemoved})

	topology.GetMember(2).IsDrained = true
	runCommand(shard, status.OK, ReplaceTopology, topology)
	for range 2 {
		topology = runCommand(shard, status.OK, SetNodeState, &NodeStateRequest{2, StateRemoved})
	}
	runCommand(shard, status.Fenced, SetNodeState, &NodeStateRequest{2, StateActive})
	runCommand(shard, status.Fenced, RegisterNode, &Member{ID: 2})
	require.Equal(t, status.Fenced, status.GetCode(topology.AuthorizePeer(pki.Identity{NodeID: 2})))
	require.NoError(t, topology.AuthorizePeer(pki.Identity{NodeID: 1}))
}

func TestRevocationRefusesACertificateOrItsIssuer(t *testing.T) {
	topology := newLayout("first")
	for _, serial := range []string{"c", "a", "c"} {
		topology.AddRevocation(Revocation{Serial: serial})
	}
	require.Len(t, topology.Revocations, 2)
	require.Equal(t, status.PermissionDenied,
		status.GetCode(topology.AuthorizePeer(pki.Identity{Serial: "a", Issuer: "d"})))
	require.Equal(t, status.PermissionDenied,
		status.GetCode(topology.AuthorizePeer(pki.Identity{Serial: "b", Issuer: "c"})))
	require.NoError(t, topology.AuthorizePeer(pki.Identity{Serial: "b", Issuer: "d"}))
}

func TestMalformedTopologyIsInvalid(t *testing.T) {
	require.NoError(t, newLayout("first", "second").Validate(1))
	for name, damage := range map[string]func(*Topology){
		"shard count":   func(topology *Topology) { topology.Shards = topology.Shards[:1] },
		"replica count": func(topology *Topology) { topology.ReplicaCount = 0 },
		"duplicate id":  func(topology *Topology) { topology.Members[1].ID = 1 },
		"zero id":       func(topology *Topology) { topology.Members[0].ID = 0 },
		"member state":  func(topology *Topology) { topology.Members[0].State = StateRemoved + 1 },
		"no replica":    func(topology *Topology) { topology.Shards[1].Replicas = nil },
		"unknown voter": func(topology *Topology) { topology.Shards[1].Voters = []NodeID{7} },
	} {
		topology := newLayout("first", "second")
		damage(topology)
		require.Equal(t, status.InvalidArgument, status.GetCode(topology.Validate(1)), name)
	}
}

func TestNewMemberThatLeavesNoSafePlacementIsRefused(t *testing.T) {
	for zones, isRefused := range map[string]bool{
		"aaaabc": false, "aaaaabbc": false, "aaaaaab": false, "abcdefghijklmnop": false, "aaaaaabca": false,
		"aaaabca": false, "aaaaabca": true, "aaaaaabc": true, "abcdefghijklmnopq": true,
	} {
		topology, last := &Topology{ReplicaCount: DefaultReplicaCount}, len(zones)-1
		for index, zone := range zones[:last] {
			topology.AddMember(Member{ID: NodeID(index + 1), Zone: string(zone)})
		}
		err := topology.checkZoneOfNewMember(&Member{ID: NodeID(len(zones)), Zone: zones[last:]})
		require.Equal(t, isRefused, err != nil, "zones %q: %v", zones, err)
	}
}
