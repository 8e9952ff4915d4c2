package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LockActivity LockActivityList Handover

// LockActivity counts the lock requests and moved locks that a shard has received from a lease. It is
// also the event emitted for each of them.
type LockActivity struct {
	Lease LeaseRecord
	Count uint64
}

// LockActivityList is the response of ListLockActivity.
type LockActivityList struct{ Activities []LockActivity }

// Handover is the response of PlanHandover. Epoch is 0 if no waiter may proceed yet.
type Handover struct {
	Host     string
	Epoch    model.LeaseEpoch
	WaiterID uint64
	Grant    protocol.FileReply
}
