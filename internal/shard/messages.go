package shard

import (
	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/machine"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple executeRequest executeResponse nodeRecord
//msgp:replace machine.ShardID with:uint32
//msgp:replace machine.OperationID with:uint16

type executeRequest struct {
	Shard   machine.ShardID
	ID      machine.OperationID
	Payload []byte `msg:",zerocopy"`
}

type executeResponse struct {
	Payload []byte `msg:",zerocopy"`
}

// nodeRecord is the content of the topology file.
type nodeRecord struct {
	NodeID   uint64
	Topology *cluster.Topology
}
