package placement

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PollRequest NodeReport ShardReport PeerLatency
//msgp:replace statemachine.ShardID with:uint32

// PollRequest is the controller's heartbeat.
type PollRequest struct {
	// Topology is nil if the node has reported the current version.
	Topology *membership.Topology
}

// NodeReport is a node's reply to the controller.
type NodeReport struct {
	TopologyVersion uint64
	IsImpaired      bool
	// UndrainedCount is the number of items, other than replicas, that the node must still hand over.
	UndrainedCount int
	// Shards lists the shards that the node leads.
	Shards    []ShardReport
	Latencies []PeerLatency
	// IsSlow is the node's copy of its membership.Member.IsSlow.
	IsSlow bool
	// Unreachable lists the nodes that are up, and to which the node has failed to connect for a few seconds.
	Unreachable []uint64
	// IsDiskSlowAgain is replication.Runtime.IsDiskSlowAgain.
	IsDiskSlowAgain bool
	IsDegraded      bool
	IsDiskFull      bool
}

// PeerLatency is the average round trip from the reporting node to Node.
type PeerLatency struct {
	Node      uint64
	RoundTrip time.Duration
}

// ShardReport is a leader's view of its shard.
type ShardReport struct {
	Shard statemachine.ShardID
	Term  uint64
	// Voters and Target, to which the voters converge, are sorted.
	Voters []uint64
	Target []uint64
	// IsHealthy is set if the voters equal the target, and all are live and caught up.
	IsHealthy bool
	// Current lists the voters that are live and caught up.
	Current []uint64
	// Applied is the index of the last entry in the leader's state.
	Applied uint64
	// WorkCount is replication.GroupStatus.WorkCount. It is comparable within one Term.
	WorkCount uint64
}
