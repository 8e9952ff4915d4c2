package chunkref

import (
	"encoding/binary"
	"encoding/hex"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// PinInterval is how often the user of an unreferenced chunk must pin it.
const PinInterval = 20 * time.Second

const (
	tableRecords         = 0x20 // id: record
	tableRetainsSent     = 0x21 // target shard: count
	tableRetainsReceived = 0x22 // source shard: count
)

// The operations that package chunk calls.
var (
	// Create adds an unreferenced record. Bytes that stay without a record are garbage.
	Create = statemachine.NewCommand[Ref, wire.Empty](100, "chunk.create")
	// Collect deletes unreferenced records that are not held. It fails with status.Stale while a retain message that
	// its barrier counts is undelivered.
	Collect = statemachine.NewCommand[CollectRequest, wire.Empty](101, "chunk.collect")
	// FindCollected returns those chunks of the request that have no record.
	FindCollected = statemachine.NewQuery[RefList, RefList](102, "chunk.find_collected")
	// GetRetainCounts returns one shard's part of CollectRequest.Barrier.
	GetRetainCounts = statemachine.NewQuery[wire.Empty, RetainCounts](103, "chunk.get_retain_counts")

	retainMessage  = statemachine.NewMessage[retainRequest](104, "chunk.retain")
	releaseMessage = statemachine.NewMessage[Ref](105, "chunk.release")
)

// Register adds the operations of this package to registry.
func Register(registry *statemachine.Registry) {
	Create.Handle(registry, createRecord)
	CreateHeld.Handle(registry, createHeldRecords)
	ChangeHolds.Handle(registry, changeHolds)
	Collect.Handle(registry, collectRecords)
	FindCollected.Handle(registry, findCollected)
	GetRetainCounts.Handle(registry, getRetainCounts)
	retainMessage.Handle(registry, func(txn *statemachine.Txn, request *retainRequest) {
		kv.Increment(txn, kv.MakeKey(tableRetainsReceived, uint64(request.Source)))
		addReferences(txn, request.ID, 1)
	})
	releaseMessage.Handle(registry, func(txn *statemachine.Txn, ref *Ref) { addReferences(txn, ref.ID, -1) })
}

// String returns id in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Check validates a ref that a client supplied. It returns status.InvalidArgument for a malformed
// ref, and status.DataLoss if the chunk belongs to this shard and has no record of that size.
func Check(txn *statemachine.Txn, ref Ref) error {
	if err := ref.Validate(txn.ShardCount); err != nil || ref.Shard != txn.Shard {
		return err
	}
	return CheckRecord(txn, ref)
}

// CheckRecord returns status.DataLoss unless reader, which is the state of ref.Shard, has the record of ref.
func CheckRecord(reader kv.Reader, ref Ref) error {
	if stored := kv.GetRecord[record](reader, makeRecordKey(ref.ID)); stored == nil || stored.Size != ref.Size {
		return status.Errorf(status.DataLoss, "chunk %s of %d bytes does not exist", ref.ID, ref.Size)
	}
	return nil
}

// Validate returns status.InvalidArgument if the shard or the size of ref is out of range.
func (ref Ref) Validate(shardCount int) error {
	if ref.Shard < 1 || int(ref.Shard) > shardCount || ref.Size < 1 || ref.Size > MaxSize {
		return status.Errorf(status.InvalidArgument,
			"chunk has shard %d and size %d, expected shard 1 to %d and size 1 to %d",
			ref.Shard, ref.Size, shardCount, MaxSize)
	}
	return nil
}

// Retain adds a reference to a chunk of any shard. A chunk of another shard must have been confirmed
// (see chunk.Store.Confirm), or be referenced by this shard.
// A record that moves to another shard takes its references along, without Retain or Release.
func Retain(txn *statemachine.Txn, ref Ref) {
	if ref.Shard == txn.Shard {
		addReferences(txn, ref.ID, 1)
		return
	}
	kv.Increment(txn, kv.MakeKey(tableRetainsSent, uint64(ref.Shard)))
	retainMessage.SendLazily(txn, ref.Shard, &retainRequest{txn.Shard, ref.ID})
}

// Release removes a reference to a chunk of any shard.
func Release(txn *statemachine.Txn, ref Ref) {
	if ref.Shard == txn.Shard {
		addReferences(txn, ref.ID, -1)
		return
	}
	releaseMessage.SendLazily(txn, ref.Shard, &ref)
}

// Usage describes what needs a chunk.
type Usage struct {
	ReferenceCount int64
	// IsHeld is set if the chunk was written, and an open handle may still save it.
	IsHeld bool
	// HasHolders includes a write in progress, and holds that have expired.
	HasHolders, WasReferenced bool
}

// Scan visits the records whose ids are at least start, in order, until visit returns false.
func Scan(view *statemachine.View, start ID, visit func(Ref, Usage) bool) {
	view.Scan(makeRecordKey(start), []byte{tableRecords + 1}, func(key, value []byte) bool {
		stored := kv.DecodeRecord[record](value)
		return visit(Ref{view.Shard, ID(key[1:]), stored.Size}, Usage{
			stored.ReferenceCount, stored.IsWritten && stored.isHeld(), len(stored.Holders) > 0, stored.WasReferenced,
		})
	})
}

func makeRecordKey(id ID) []byte { return append(kv.MakeKey(tableRecords), id[:]...) }

func addReferences(txn *statemachine.Txn, id ID, delta int64) {
	key := makeRecordKey(id)
	if stored := kv.GetRecord[record](txn, key); stored != nil {
		stored.ReferenceCount += delta
		stored.WasReferenced = stored.WasReferenced || txn.ClusterVersion >= 5
		kv.SetRecord(txn, key, stored)
	}
}

func createRecord(txn *statemachine.Txn, ref *Ref) (*wire.Empty, error) {
	if key := makeRecordKey(ref.ID); txn.Get(key) == nil {
		kv.SetRecord(txn, key, &record{Size: ref.Size})
	}
	return nil, nil
}

func collectRecords(txn *statemachine.Txn, request *CollectRequest) (*wire.Empty, error) {
	for _, sent := range request.Barrier {
		received := kv.GetUint64(txn, kv.MakeKey(tableRetainsReceived, uint64(sent.Source)))
		if sent.Target == txn.Shard && received < sent.Count {
			return nil, status.Errorf(status.Stale, "%d retain messages from shard %d are undelivered",
				sent.Count-received, sent.Source)
		}
	}
	for _, ref := range request.Refs {
		key := makeRecordKey(ref.ID)
		switch stored := kv.GetRecord[record](txn, key); {
		case stored == nil || stored.ReferenceCount != 0:
		case stored.isHeld():
			stored.MissedPeriodCount++
			kv.SetRecord(txn, key, stored)
		default:
			txn.Delete(key)
		}
	}
	return nil, nil
}

func findCollected(view *statemachine.View, request *RefList) (*RefList, error) {
	collected := &RefList{}
	for _, ref := range request.Refs {
		if view.Get(makeRecordKey(ref.ID)) == nil {
			collected.Refs = append(collected.Refs, ref)
		}
	}
	return collected, nil
}

func getRetainCounts(view *statemachine.View, _ *wire.Empty) (*RetainCounts, error) {
	counts := &RetainCounts{}
	kv.ScanPrefix(view, []byte{tableRetainsSent}, func(key, value []byte) bool {
		target := statemachine.ShardID(binary.BigEndian.Uint64(key[1:]))
		counts.Counts = append(counts.Counts, RetainCount{view.Shard, target, binary.BigEndian.Uint64(value)})
		return true
	})
	return counts, nil
}
