package admin

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple recoveryRequest recoveryReply RecoveredSave
//msgp:replace statemachine.ShardID with:uint32

// recoveryStep is one step of Client.Recover on one shard. Each can be repeated.
type recoveryStep uint8

const (
	stepSuspend recoveryStep = iota
	stepExport
	stepListDeletes
	stepDelete
	stepClear
	stepResume
	stepAnnotate
)

type recoveryRequest struct {
	Shard statemachine.ShardID
	Step  recoveryStep
	// Cursor is that of the previous reply.
	Cursor       []byte
	CounterFloor uint64
	Obsolete     []model.ObjectRef
}

type recoveryReply struct {
	// Cursor is empty once the step is complete.
	Cursor         []byte
	Suspension     statemachine.Suspension
	HighestCounter uint64
	LastChangeTime int64
	Saves          []RecoveredSave
	// Obsolete lists the versions whose files were deleted or renamed.
	Obsolete []model.ObjectRef
}

// RecoveredSave is a save that a surviving replica had and the bucket lacked.
type RecoveredSave struct {
	Key string `json:"key"`
	// ConflictKey is set if the key has a version that the replica does not know.
	ConflictKey string `json:"conflict_key,omitempty"`
	// LossCause is set if the bytes of the save no longer exist.
	LossCause string `json:"loss_cause,omitempty"`
}
