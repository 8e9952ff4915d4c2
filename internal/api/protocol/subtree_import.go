package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ImportRequest ImportReply

// ImportRequest starts or continues the import of the subtree of Directory, which a rename needs.
type ImportRequest struct{ Directory model.InodeID }

// ImportReply describes that import after at most half a second.
type ImportReply struct {
	IsDone bool
	// StepCount changes with each progress. It starts again under a new leader.
	StepCount uint64
}

// GetShard implements Routed.
func (r *ImportRequest) GetShard() statemachine.ShardID { return r.Directory.Home() }
