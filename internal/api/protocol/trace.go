package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple TraceRequest TraceReply FileTrace
//msgp:replace statemachine.ShardID with:uint32

const (
	// MaxTraceLength is the most files in one TraceRequest.
	MaxTraceLength = 1024
	// PinsPerGeneration is the least lifetime of a forwarding record, in pin intervals.
	PinsPerGeneration = 5
)

// TraceRequest asks one shard where open files have gone.
type TraceRequest struct {
	Shard statemachine.ShardID
	Files []model.FileRef
	// Epoch, if not 0, also renews all locks and queued requests of that lease on Shard.
	Epoch model.LeaseEpoch
	// AwaitsBucket delays the reply while Shard accepts no change, because it has no contact with the bucket.
	AwaitsBucket bool
}

func (r *TraceRequest) GetShard() statemachine.ShardID { return r.Shard }

// TraceReply has one FileTrace for each file.
type TraceReply struct{ Traces []FileTrace }

// FileTrace names the directory to which a file went, or 0 if it did not move.
type FileTrace struct {
	Directory model.InodeID
	// IsUndecided means that the rename has not finished, and can fail.
	IsUndecided bool
	// IsAbsent means that the shard has neither locks of the inode nor its entry at the given location.
	IsAbsent bool
	// IsUnlinked means that a file program has removed the last name of the inode.
	IsUnlinked bool
}
