package membership

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Topology Member Placement Revocation TopologyRequest NodeStateRequest ReplicaCountRequest LeaderHints
//msgp:replace NodeID with:uint64

// MemberState is the state that an operator has given a node.
type MemberState uint8

// The member states.
const (
	// StateActive nodes receive replicas.
	StateActive MemberState = iota
	// StateDraining nodes give their replicas to others.
	StateDraining
	// StateRemoved nodes are refused by every other node. Their ids are never reused.
	StateRemoved
)

// Topology is the membership and placement of a cluster. A published Topology is immutable.
type Topology struct {
	// Version increases with each change. 0 is the layout from which founders create the cluster.
	Version uint64
	// ReplicaCount is the number of replicas of each shard, given enough nodes.
	ReplicaCount int
	// Members is sorted by id, and includes removed nodes.
	Members []Member
	// Shards is indexed by machine.ShardID, so it starts with the system shard.
	Shards []Placement
	// Revocations is sorted by serial.
	Revocations []Revocation
	// Scope names what the cluster serves, such as a bucket. A node with another scope does not start.
	Scope string
	// ClusterVersion is read by GetClusterVersion. It never decreases.
	ClusterVersion int
	// Site is 0, or tells this cluster from the earlier ones with the same certificate authority. See GetFirstNodeID.
	Site uint64
}

// Member is one node.
type Member struct {
	ID      NodeID
	Address string
	Zone    string
	State   MemberState
	// IsDown is set once the node has not answered the controller for a few seconds.
	IsDown bool
	// IsLost is set once the node has been down for the repair delay. Its replicas are rebuilt elsewhere.
	IsLost bool
	// IsImpaired is set while the node asks not to lead shards.
	IsImpaired bool
	// IsDrained is set once a draining node holds no data that the cluster needs.
	IsDrained bool
	// IsSlow is set while the node answers its peers much later than other nodes do. It then leads no shard.
	IsSlow bool
	// IsDegraded is set while the node can lead shards, but asks to leave them to nodes without a fault.
	IsDegraded bool
	// HasCutLink is set, with IsImpaired, for the end of a cut link that must leave its shards even to impaired nodes.
	HasCutLink bool
	// IsDiskFull is set while the node lacks space. It then gets a replica only if no other node can take it.
	IsDiskFull bool
	// ReservedWeight is the number of average shards that the node leads fewer than the others, since cluster version 5.
	ReservedWeight int
}

// Placement is the location of one shard. Its lists are sorted.
type Placement struct {
	// Replicas is the set of nodes that should hold the shard.
	Replicas []NodeID
	// Voters is the set that held it at the leader's last report. It converges to Replicas.
	Voters []NodeID
	// Leader is the node that should lead the shard.
	Leader NodeID
	// ExtraWeight is the number of average shards by which the load of this one exceeds the average.
	ExtraWeight int
}

// Revocation refuses one certificate, or all certificates of a retired authority.
type Revocation struct {
	// Serial is a pki.Identity.Serial or a pki.Identity.Issuer.
	Serial string
	// NotAfter is the certificate's expiry in Unix seconds, after which the entry can be dropped.
	NotAfter int64
}

// TopologyRequest asks for a Topology that is newer than KnownVersion.
type TopologyRequest struct{ KnownVersion uint64 }

// NodeStateRequest changes the state of a member.
type NodeStateRequest struct {
	ID    NodeID
	State MemberState
}

// ReplicaCountRequest changes Topology.ReplicaCount.
type ReplicaCountRequest struct{ ReplicaCount int }

// LeaderHints has, for each shard, the leader that a node's replica follows, or 0.
type LeaderHints struct{ Leaders []NodeID }
