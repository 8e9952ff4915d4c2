package protocol

import (
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FileProgress ProgressReport
//msgp:replace statemachine.ShardID with:uint32

// MaxProgressFiles is the most files in one ProgressReport.
const MaxProgressFiles = 1024

// NoModifyTime is the ModifyTime of a FileProgress that does not advance the mtime.
const NoModifyTime = math.MinInt64

// FileProgress says that a handle had unsaved changes to revision Base at ModifyTime.
type FileProgress struct {
	File       model.FileRef
	Base       model.Revision
	ModifyTime int64
}

// ProgressReport lists files of one shard. As a reply, it has the new locations of those that were renamed.
type ProgressReport struct {
	Shard statemachine.ShardID
	Files []FileProgress
}

func (r *ProgressReport) GetShard() statemachine.ShardID { return r.Shard }
