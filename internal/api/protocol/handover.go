package protocol

import (
	"crypto/sha256"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple HandoverPlan WatchRequest StoredSave LockOffer
//msgp:replace statemachine.ShardID with:uint32

// HandoverSecret is random. A holder passes its lock on by sending it to the host of the next waiter.
type HandoverSecret [16]byte

// HandoverTag identifies a HandoverSecret without disclosing it.
type HandoverTag [16]byte

// ComputeTag returns the hash of s.
func (s HandoverSecret) ComputeTag() HandoverTag {
	digest := sha256.Sum256(s[:])
	return HandoverTag(digest[:])
}

// HandoverPlan says that an unlock will probably follow a save.
type HandoverPlan struct {
	Tag HandoverTag
	// Lock is the exclusive lock on the whole file. The gateway sets its Epoch.
	Lock model.Lock
	// Duration is how long after sending the save the host may send the secret.
	Duration time.Duration
	// Replaced, if not zero, is the Tag of an earlier plan whose secret the host has received or will never send.
	Replaced HandoverTag
}

// WatchRequest asks one replica to report when it has stored the save whose plan has the tag of Secret.
type WatchRequest struct {
	Shard  statemachine.ShardID
	Secret HandoverSecret
}

// StoredSave says that Replica has the entry with Term and Index on its disk.
type StoredSave struct {
	Replica uint64
	Term    uint64
	Index   uint64
	// Only the leader sets the remaining fields. Result is that of the save if a majority of Voters has the entry.
	Voters []uint64
	Result *FileReply
	// SuccessorAddress and SuccessorID are the HandoverAddress and the WaiterID of the next waiter, if there is one.
	SuccessorAddress string
	SuccessorID      uint64
}

// LockOffer grants a lock on condition that the waiter receives the secret of Tag.
type LockOffer struct {
	WaiterID uint64
	Tag      HandoverTag
	Grant    FileReply
}
