package membership

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// MaxReplicaCount limits Topology.ReplicaCount.
const MaxReplicaCount = 15

var topologyKey = []byte{0x10}

// The operations of the system shard. Each returns the resulting Topology, and is idempotent.
var (
	// ReadTopology returns a Topology with version 0 until the cluster is founded.
	ReadTopology = statemachine.NewQuery[wire.Empty, Topology](20, "cluster.read_topology")
	// ReplaceTopology stores the request if its Version is current, and otherwise changes nothing.
	ReplaceTopology = statemachine.NewCommand[Topology, Topology](21, "cluster.replace_topology")
	// ForceTopology stores the request under a version that no lost replica of the system shard can have reached.
	ForceTopology = statemachine.NewCommand[Topology, Topology](702, "cluster.force_topology")
	// RegisterNode adds a member, or updates its address and zone. A removed id gives status.Fenced, and a new
	// member whose zone is unsafe status.InvalidArgument.
	RegisterNode = statemachine.NewCommand[Member, Topology](22, "cluster.register_node")
	// SetNodeState drains, reactivates or removes a member. Only a drained or down node can be removed.
	SetNodeState = statemachine.NewCommand[NodeStateRequest, Topology](23, "cluster.set_node_state")
	// SetReplicaCount changes the number of replicas of every shard.
	SetReplicaCount = statemachine.NewCommand[ReplicaCountRequest, Topology](24, "cluster.set_replica_count")
)

// Register adds the membership operations to registry.
func Register(registry *statemachine.Registry) {
	ReadTopology.Handle(registry, func(view *statemachine.View, _ *wire.Empty) (*Topology, error) {
		return LoadTopology(view), nil
	})
	ReplaceTopology.Handle(registry, replaceTopology)
	ForceTopology.Handle(registry, forceTopology)
	RegisterNode.Handle(registry, func(txn *statemachine.Txn, member *Member) (*Topology, error) {
		return UpdateTopology(txn, func(topology *Topology) (err error) {
			if topology.GetMember(member.ID) == nil && txn.ClusterVersion >= 4 {
				err = topology.checkZoneOfNewMember(member)
			}
			if err != nil {
				return err
			}
			return registerNode(topology, member)
		})
	})
	SetNodeState.Handle(registry, newUpdateHandler((*Topology).SetNodeState))
	SetReplicaCount.Handle(registry, newUpdateHandler(setReplicaCount))
}

// LoadTopology returns a copy of the Topology in the state of the system shard.
func LoadTopology(reader kv.Reader) *Topology {
	if topology := kv.GetRecord[Topology](reader, topologyKey); topology != nil {
		return topology
	}
	return &Topology{}
}

// UpdateTopology stores the changes that update makes, unless it fails. It emits the new *Topology.
func UpdateTopology(txn *statemachine.Txn, update func(*Topology) error) (*Topology, error) {
	topology := LoadTopology(txn)
	if topology.Version == 0 {
		return nil, status.Errorf(status.Unavailable, "the cluster is not founded yet")
	}
	if err := update(topology); err != nil {
		return nil, err
	}
	storeTopology(txn, topology)
	return topology, nil
}

func storeTopology(txn *statemachine.Txn, topology *Topology) {
	topology.Version++
	kv.SetRecord(txn, topologyKey, topology)
	txn.Emit(topology)
}

func newUpdateHandler[Request any](
	update func(*Topology, *Request) error,
) func(*statemachine.Txn, *Request) (*Topology, error) {
	return func(txn *statemachine.Txn, request *Request) (*Topology, error) {
		return UpdateTopology(txn, func(topology *Topology) error { return update(topology, request) })
	}
}

func replaceTopology(txn *statemachine.Txn, proposed *Topology) (*Topology, error) {
	if current := LoadTopology(txn); current.Version != proposed.Version {
		return current, nil
	}
	storeTopology(txn, proposed)
	return proposed, nil
}

func forceTopology(txn *statemachine.Txn, forced *Topology) (*Topology, error) {
	const versionGap = 1 << 32
	current := LoadTopology(txn)
	if current.Version > forced.Version+versionGap { // a repetition
		return current, nil
	}
	for _, revocation := range current.Revocations {
		forced.AddRevocation(revocation)
	}
	forced.ClusterVersion = max(forced.ClusterVersion, current.ClusterVersion)
	forced.Version = max(forced.Version, current.Version) + versionGap
	storeTopology(txn, forced)
	return forced, nil
}

func registerNode(topology *Topology, request *Member) error {
	switch member := topology.GetMember(request.ID); {
	case member == nil:
		topology.AddMember(Member{ID: request.ID, Address: request.Address, Zone: request.Zone})
	case member.State == StateRemoved:
		return newRemovedError(member.ID)
	default:
		member.Address, member.Zone = request.Address, request.Zone
	}
	return nil
}

// SetNodeState applies the command of the same name to t.
func (t *Topology) SetNodeState(request *NodeStateRequest) error {
	member := t.GetMember(request.ID)
	switch {
	case member == nil:
		return status.Errorf(status.NotFound, "node %d is not a member of the cluster", request.ID)
	case request.State > StateRemoved:
		return status.Errorf(status.InvalidArgument, "unknown member state %d", uint8(request.State))
	case member.State == request.State:
		return nil
	case member.State == StateRemoved:
		return newRemovedError(member.ID)
	case member.State == StateActive && t.CountActiveNodes() == 1:
		return status.Errorf(status.InvalidArgument, "node %d is the last active node", member.ID)
	case request.State == StateRemoved && !member.IsDrained && !member.IsDown:
		return status.Errorf(status.NotEmpty, "node %d is running and is not drained", member.ID)
	}
	member.State, member.IsDrained = request.State, false
	return nil
}

func setReplicaCount(topology *Topology, request *ReplicaCountRequest) error {
	if request.ReplicaCount < 1 || request.ReplicaCount > MaxReplicaCount {
		return status.Errorf(status.InvalidArgument, "replica count %d is not between 1 and %d", request.ReplicaCount,
			MaxReplicaCount)
	}
	topology.ReplicaCount = request.ReplicaCount
	return nil
}
