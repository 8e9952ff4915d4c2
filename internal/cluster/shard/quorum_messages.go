package shard

import (
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Survivor survivorList
//msgp:replace statemachine.ShardID with:uint32

// Survivor is a replica on a node that answers. Replica is 0 for one that has yet to be created.
type Survivor struct {
	Shard       statemachine.ShardID
	Node        uint64
	Replica     uint64
	Term, Index uint64
	Voters      []uint64
	// LastCommandTime is as in statemachine.Suspension.
	LastCommandTime int64
}

type survivorList struct {
	Topology  *membership.Topology
	Survivors []Survivor
}
