package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple DeleteBound DeleteBoundUpdate

const tableDeleteBound = 0x60 // DeleteBound

// DeleteBound limits the deletes that a shard has acknowledged and has no tombstone for. The event of a later write
// can be imported without a request, however late it arrives. Its times are Unix nanoseconds on the store's clock.
type DeleteBound struct {
	// Time covers the reclaimed tombstones, and the deletes that the terms before Term have skipped.
	Time int64
	// SkipTime covers the deletes that the leader of Term has skipped. That leader knows their keys.
	SkipTime int64
	Term     uint64
}

// DeleteBoundUpdate raises the fields of a DeleteBound.
type DeleteBoundUpdate struct {
	Bound DeleteBound
	// StoreTime is the present. It becomes the Time of a shard that has no DeleteBound yet.
	StoreTime int64
}

// RaiseDeleteBound needs cluster version 5.
var RaiseDeleteBound = statemachine.NewCommand[DeleteBoundUpdate, wire.Empty](1102, "namespace.raise_delete_bound")

// GetTime returns the bound for the leader of term.
func (b *DeleteBound) GetTime(term uint64) int64 {
	if term == b.Term {
		return b.Time
	}
	return max(b.Time, b.SkipTime)
}

func loadDeleteBound(reader kv.Reader) *DeleteBound {
	return kv.GetRecord[DeleteBound](reader, []byte{tableDeleteBound})
}

func raiseDeleteBound(txn *statemachine.Txn, update *DeleteBoundUpdate) (*wire.Empty, error) {
	next, previous := update.Bound, loadDeleteBound(txn)
	if previous == nil {
		previous = &DeleteBound{Time: update.StoreTime}
	}
	next.Time, next.SkipTime = max(next.Time, previous.GetTime(next.Term)), max(next.SkipTime, previous.SkipTime)
	kv.SetRecord(txn, []byte{tableDeleteBound}, &next)
	return nil, nil
}
