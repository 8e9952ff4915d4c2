package shard

import (
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple addressedDelivery deliverRequest executeRequest executeResponse nodeRecord healthRequest nodeHealth
//msgp:vartuple HostOverview
//msgp:replace membership.NodeID with:uint64
//msgp:replace statemachine.ShardID with:uint32
//msgp:replace statemachine.OperationID with:uint16

type executeRequest struct {
	Shard   statemachine.ShardID
	ID      statemachine.OperationID
	Payload []byte `msg:",zerocopy"`
}

type executeResponse struct {
	Payload []byte `msg:",zerocopy"`
}

type addressedDelivery struct {
	Target   statemachine.ShardID
	Delivery statemachine.Delivery
}

type deliverRequest struct{ Deliveries []addressedDelivery }

// nodeRecord is the content of the topology file.
type nodeRecord struct {
	NodeID   uint64
	Topology *membership.Topology
}

type healthRequest struct {
	Leaders []placement.ShardReport
	// IsDataOnly limits the problems to those of Node.listMissingData.
	IsDataOnly bool
	// Running lists the nodes that have answered the caller.
	Running []membership.NodeID
}

type nodeHealth struct {
	SoftwareVersion string
	ClusterVersion  int
	Problems        []string
	// ActiveVersion is version.GetActive.
	ActiveVersion int
	Hosts         []HostOverview
}

// HostOverview describes the build of one or more mounts of a connected host.
type HostOverview struct {
	Name            string `json:"name"`
	SoftwareVersion string `json:"release"`
	ClusterVersion  int    `json:"cluster_version"`
}
