package locks

import "duplexfs.dev/duplexfs/internal/api/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Record WaiterBacklog LockPage LockPageContent

// Record holds the locks of one inode, on the shard of its entry.
//
// Invariant: no two held locks conflict, and the ranges of one owner do not overlap.
type Record struct {
	File model.FileRef
	// Held lists the held locks, unless there are Pages.
	Held []model.Lock
	// Waiters is a waiterQueue, which Backlog continues.
	Waiters []byte `msg:",zerocopy"`
	// Pages divides many held locks into runs, in the order of their Start.
	Pages []LockPage
	// Destination, if not 0, is the directory to which an unfinished rename has sent a copy of the set.
	Destination model.InodeID
	Backlog     WaiterBacklog
	// Separated lists the former hard links of the inode on which these locks are also in force.
	Separated []model.FileRef
}

// WaiterBacklog describes the consecutive pages of a long queue. All but the last are full.
type WaiterBacklog struct {
	FirstPage   uint64
	WaiterCount int
	// HasFlocks and HasRangeLocks stay set until the backlog is empty.
	HasFlocks     bool
	HasRangeLocks bool
}

// LockPage describes one stored LockPageContent. Its locks lie within [Start, End).
type LockPage struct {
	ID    uint64
	Start uint64
	End   uint64
	Count int
}

// LockPageContent is a run of held locks.
type LockPageContent struct{ Locks []model.Lock }
