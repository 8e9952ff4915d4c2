package statemachine

import (
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableDirtyIDs = 0x06 // set, log index: the ids that one entry has added, 8 bytes each

	dirtyIDBytes = 8
	// maxDrainedIDs bounds the time for which one DrainDirtySets blocks the queries of its shard.
	maxDrainedIDs = 1024
)

// DrainDirtySets empties the dirty sets of a shard, or emits DirtySetChanged if ids remain. The leader
// proposes it before each flush of lazy messages.
var DrainDirtySets = NewCommand[wire.Empty, wire.Empty](1120, "mailbox.drain_dirty_sets")

// DirtySetChanged is the event emitted when a shard needs DrainDirtySets.
type DirtySetChanged struct{}

// DirtySet durably collects the ids of records whose newest state other shards need, within the delay of a lazy
// message. A message costs three row writes. The ids of one log entry share one row, and those of one drain share
// the messages that the set's handler sends. Its value is a stored number that is unique among the sets.
type DirtySet uint8

// Handle registers drain, which must be deterministic. It receives distinct ids in ascending order.
func (s DirtySet) Handle(registry *Registry, drain func(txn *Txn, ids []uint64)) {
	registry.drainers[s] = drain
}

// Add inserts id.
func (s DirtySet) Add(txn *Txn, id uint64) {
	key := binary.BigEndian.AppendUint64([]byte{tableDirtyIDs, byte(s)}, txn.Index)
	ids := txn.Get(key)
	if ids == nil {
		txn.Emit(DirtySetChanged{})
	} else if binary.BigEndian.Uint64(ids[len(ids)-dirtyIDBytes:]) == id {
		return
	}
	extended := append(txn.AvailableBuffer(), ids...)
	txn.Set(key, binary.BigEndian.AppendUint64(extended, id))
}

// HasDirtyIDs reports whether DrainDirtySets has work.
func HasDirtyIDs(reader kv.Reader) (found bool) {
	kv.ScanPrefix(reader, []byte{tableDirtyIDs}, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (r *Registry) drainDirtySets(txn *Txn, _ *wire.Empty) (*wire.Empty, error) {
	var keys [][]byte
	var sets []DirtySet
	idsBySet, idCount := map[DirtySet][]uint64{}, 0
	kv.ScanPrefix(txn, []byte{tableDirtyIDs}, func(key, value []byte) bool {
		if idCount >= maxDrainedIDs {
			txn.Emit(DirtySetChanged{})
			return false
		}
		set := DirtySet(key[1])
		keys, sets = append(keys, slices.Clone(key)), append(sets, set)
		for id := range slices.Chunk(value, dirtyIDBytes) {
			idsBySet[set] = append(idsBySet[set], binary.BigEndian.Uint64(id))
			idCount++
		}
		return true
	})
	for _, key := range keys {
		txn.Delete(key)
	}
	for _, set := range slices.Compact(sets) {
		slices.Sort(idsBySet[set])
		r.drainers[set](txn, slices.Compact(idsBySet[set]))
	}
	return nil, nil
}
