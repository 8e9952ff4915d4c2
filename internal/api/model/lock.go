package model

import "math"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Lock

// LockMode is the mode of a lock request.
type LockMode uint8

// The lock modes.
const (
	LockNone LockMode = iota // unlock
	LockShared
	LockExclusive
)

// LockEnd is the End of a lock that reaches beyond every byte.
const LockEnd = math.MaxUint64

// Lock is a lock on the bytes [Start, End).
type Lock struct {
	Epoch LeaseEpoch
	// Owner is the kernel's lock owner: a process or an open file description.
	Owner uint64
	// Flock selects the flock(2) lock space, which is independent of byte-range locks.
	Flock bool
	Mode  LockMode
	Start uint64
	End   uint64
	PID   uint32
}

// IsEntire reports whether l gives every byte mode.
func (l *Lock) IsEntire(mode LockMode) bool {
	return l.Mode == mode && l.Start == 0 && l.End == LockEnd
}
