package statemachine

import (
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Suspension
//msgp:ignore SuspensionChanged

const (
	tableSuspension = 0x0f // Suspension

	clearBatchLength = 10_000
)

// Suspension is the record of a shard that `duplexfs recover` has taken out of service. Its leader
// runs no worker, delivers no message and answers no call.
type Suspension struct {
	// IsBehind means that the shard continues from a minority of its replicas. LastCommandTime is then
	// that of the last command that they had, in Unix nanoseconds, or 0 if that is unknown.
	IsBehind        bool
	LastCommandTime int64
	// IsClearing means that ClearShard has begun.
	IsClearing bool
	// StartTime is that of the first Suspend, in Unix nanoseconds. It is 0 in cluster version 4.
	StartTime int64
}

// SuspensionChanged is the event emitted when a suspension begins or ends.
type SuspensionChanged struct{}

// Suspend and Resume begin and end a suspension. Both are idempotent.
var (
	Suspend = NewCommand[Suspension, Suspension](700, "shard.suspend")
	Resume  = NewCommand[wire.Empty, wire.Empty](701, "shard.resume")
)

// RegisterSuspension adds Suspend and Resume to registry.
func RegisterSuspension(registry *Registry) {
	Suspend.Handle(registry, func(txn *Txn, request *Suspension) (*Suspension, error) {
		stored := GetSuspension(txn)
		if stored == nil {
			stored = &Suspension{}
			txn.Emit(SuspensionChanged{})
		}
		if stored.StartTime == 0 && txn.ClusterVersion >= 5 {
			stored.StartTime = txn.Time
		}
		if !stored.IsBehind {
			stored.IsBehind, stored.LastCommandTime = request.IsBehind, request.LastCommandTime
		}
		kv.SetRecord(txn, []byte{tableSuspension}, stored)
		return stored, nil
	})
	Resume.Handle(registry, func(txn *Txn, _ *wire.Empty) (*wire.Empty, error) {
		if GetSuspension(txn) != nil {
			txn.Delete([]byte{tableSuspension})
			txn.Emit(SuspensionChanged{})
		}
		return nil, nil
	})
}

// GetSuspension returns nil for a shard in service.
func GetSuspension(reader kv.Reader) *Suspension {
	return kv.GetRecord[Suspension](reader, []byte{tableSuspension})
}

// GetHighestSequence returns the highest number of a message that the shard has sent or received.
func GetHighestSequence(reader kv.Reader) (highest uint64) {
	reader.Scan([]byte{tableSent}, []byte{tableReceived + 1}, func(_, value []byte) bool {
		highest = max(highest, binary.BigEndian.Uint64(value))
		return true
	})
	return highest
}

// ClearShard deletes a batch of the keys of a suspended shard, from start on and outside keptTables.
// It returns the start of the next batch. After the last one it returns nil, and every mailbox
// continues after lastSequence.
func ClearShard(txn *Txn, start []byte, lastSequence uint64, keptTables ...byte) (next []byte, err error) {
	suspension := GetSuspension(txn)
	if suspension == nil {
		return nil, status.Errorf(status.Stale, "shard %d is not suspended", txn.Shard)
	}
	// The page index is among the first rows, so the evicted rows go with it.
	resident := txn.paged.writer
	var keys [][]byte
	for isAtKeptTable := true; isAtKeptTable; {
		isAtKeptTable = false
		resident.Scan(start, nil, func(key, _ []byte) bool {
			if len(keys) == clearBatchLength {
				next = slices.Clone(key)
			} else if isAtKeptTable = slices.Contains(keptTables, key[0]); isAtKeptTable {
				start = []byte{key[0] + 1}
			} else {
				keys = append(keys, slices.Clone(key))
			}
			return next == nil && !isAtKeptTable
		})
	}
	for _, key := range keys {
		resident.Delete(key)
	}
	suspension.IsClearing = true
	kv.SetRecord(txn, []byte{tableSuspension}, suspension)
	for shard := 1; shard <= txn.ShardCount && next == nil; shard++ {
		for _, table := range []byte{tableSent, tableReceived, tableTrimmed} {
			kv.SetUint64(txn, kv.MakeKey(table, uint64(shard)), lastSequence)
		}
	}
	return next, nil
}
