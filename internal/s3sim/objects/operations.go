// Package objects owns the replicated state of the simulated store: versions, multipart uploads,
// change events and the routing of keys to shards. It is a pure state machine.
package objects

import (
	"bytes"
	"encoding/binary"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// Object keys contain no NUL byte, so NUL ends a key without changing the order of keys.
const (
	tableCounters    = 0x80 // counter: number
	tableCatalog     = 0x81 // Catalog
	tableSessions    = 0x82 // session: session
	tableDirectories = 0x83 // bucket, directory: Directory
	tableCurrent     = 0x84 // bucket, key: copy of the newest Version, if it is an object or hides the base layer
	tableVersions    = 0x85 // bucket, key, NUL, ^rank: Version
	tableNullRanks   = 0x86 // bucket, key: rank of the null version
	tableUploads     = 0x87 // bucket, key, NUL, rank: Version
	tableParts       = 0x88 // upload rank, part number: Version
	tableEvents      = 0x89 // first number: EventBatch
	tableBodies      = 0x8a // body id: bytes
	tableChunkUses   = 0x8b // chunk id: number of extents

	counterRank          = 1
	counterEvents        = 2
	counterDeletedEvents = 3

	// sessionLifetime exceeds the time for which a copy of a batch can be in transit.
	sessionLifetime = 7 * 24 * time.Hour

	// maxBatchEntries bounds the size of a ReadBatchResponse, and the time for which it delays writes.
	maxBatchEntries = 2048

	catalogSignal statemachine.Signal = tableCatalog << 56
)

// CatalogShard holds the Catalog.
const CatalogShard statemachine.ShardID = 1

// The operations.
var (
	Mutate       = statemachine.NewCommand[Batch, BatchResponse](200, "store.mutate")
	Read         = statemachine.NewQuery[ReadBatch, ReadBatchResponse](201, "store.read")
	GetUpload    = statemachine.NewQuery[UploadRequest, UploadResponse](203, "store.get_upload")
	GetDirectory = statemachine.NewQuery[Name, Directory](204, "store.get_directory")
	DeleteEvents = statemachine.NewCommand[EventNumbers, wire.Empty](205, "store.delete_events")
	// WaitForCatalog returns the catalog once its revision is at least that of the request.
	WaitForCatalog = statemachine.NewQuery[Catalog, Catalog](206, "store.wait_for_catalog")
	// ReplaceCatalog stores the next revision of the catalog, or fails with status.Stale.
	ReplaceCatalog = statemachine.NewCommand[Catalog, wire.Empty](207, "store.replace_catalog")
)

// Register adds the operations of this package to registry.
func Register(registry *statemachine.Registry) {
	Mutate.Handle(registry, applyBatch)
	Read.Handle(registry, readBatch)
	GetUpload.Handle(registry, getUpload)
	GetDirectory.Handle(registry, func(view *statemachine.View, name *Name) (*Directory, error) {
		return getDirectory(view, name.Bucket, name.Key), nil
	})
	DeleteEvents.Handle(registry, deleteEvents)
	WaitForCatalog.Handle(registry, waitForCatalog)
	ReplaceCatalog.Handle(registry, replaceCatalog)
}

func makeKey(table byte, bucket BucketID, key string) []byte {
	buffer := append(make([]byte, 0, len(key)+18), table)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(bucket)), key...)
}

func appendOrder(key []byte, order Rank) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0), uint64(order))
}

func (n *Name) makeKey(table byte) []byte { return makeKey(table, n.Bucket, n.Key) }

func (n *Name) makeVersionKey(rank Rank) []byte { return appendOrder(n.makeKey(tableVersions), ^rank) }

func (n *Name) makeUploadKey(rank Rank) []byte { return appendOrder(n.makeKey(tableUploads), rank) }

func makeCounterKey(counter byte) []byte { return []byte{tableCounters, counter} }

func readBatch(view *statemachine.View, batch *ReadBatch) (*ReadBatchResponse, error) {
	response := &ReadBatchResponse{Gets: make([]GetResponse, len(batch.Gets))}
	for index, request := range batch.Gets {
		response.Gets[index] = getVersion(view, request)
	}
	for index, entryCount := 0, 0; index < len(batch.Lists) && entryCount < maxBatchEntries; index++ {
		response.Lists = append(response.Lists, listEntries(view, batch.Lists[index]))
		entryCount += len(response.Lists[index].Entries)
	}
	return response, nil
}

// writer applies the mutations of one batch.
type writer struct {
	txn      *statemachine.Txn
	lastRank Rank
	events   []Event
}

func (w *writer) allocateRank() Rank {
	w.lastRank++
	return w.lastRank
}

func applyBatch(txn *statemachine.Txn, batch *Batch) (*BatchResponse, error) {
	sessionKey := kv.MakeKey(tableSessions, batch.Session)
	switch previous := kv.GetRecord[session](txn, sessionKey); {
	case previous == nil:
		deleteExpiredSessions(txn)
	case previous.Sequence == batch.Sequence:
		return kv.DecodeRecord[BatchResponse](previous.Response), nil
	case previous.Sequence > batch.Sequence:
		return nil, status.Errorf(status.Stale, "batch %d arrived after batch %d", batch.Sequence, previous.Sequence)
	}

	w := &writer{txn: txn, lastRank: Rank(kv.GetUint64(txn, makeCounterKey(counterRank)))}
	response := &BatchResponse{Results: make([]Result, len(batch.Mutations))}
	for index := range batch.Mutations {
		response.Results[index] = w.applyMutation(&batch.Mutations[index])
	}
	kv.SetUint64(txn, makeCounterKey(counterRank), uint64(w.lastRank))
	appendEvents(txn, w.events)
	kv.SetRecord(txn, sessionKey, &session{batch.Sequence, txn.Time, wire.Encode(response)})
	return response, nil
}

func (w *writer) applyMutation(mutation *Mutation) Result {
	if mutation.Action == MarkParent {
		markParent(w.txn, &mutation.Name)
		return Result{}
	}
	if mutation.Deadline != 0 && w.txn.Time > mutation.Deadline {
		return Result{Code: s3error.RequestTimeout}
	}
	if isMisrouted(w.txn.View(), &mutation.Name) {
		return Result{Code: Misrouted}
	}
	if mutation.Version != nil && hasMissingChunk(w.txn, &mutation.Version.Content) {
		return Result{Code: s3error.RequestTimeout}
	}
	switch mutation.Action {
	case Put:
		return w.putObject(mutation)
	case Delete:
		return w.deleteObject(mutation)
	case SetTags:
		return w.setTags(mutation)
	case CreateUpload:
		return w.createUpload(mutation)
	case PutPart:
		return w.putPart(mutation)
	case CompleteUpload:
		return w.completeUpload(mutation)
	default:
		return w.abortUpload(mutation)
	}
}

func deleteExpiredSessions(txn *statemachine.Txn) {
	var expired [][]byte
	kv.ScanPrefix(txn, []byte{tableSessions}, func(key, value []byte) bool {
		if txn.Time-kv.DecodeRecord[session](value).Time > int64(sessionLifetime) {
			expired = append(expired, bytes.Clone(key))
		}
		return true
	})
	for _, key := range expired {
		txn.Delete(key)
	}
}

func getCatalog(reader kv.Reader) *Catalog {
	if catalog := kv.GetRecord[Catalog](reader, []byte{tableCatalog}); catalog != nil {
		return catalog
	}
	return &Catalog{}
}

func waitForCatalog(view *statemachine.View, minimum *Catalog) (*Catalog, error) {
	catalog := getCatalog(view)
	if catalog.Revision < minimum.Revision {
		return nil, statemachine.NewPending(catalogSignal, "the catalog is unchanged")
	}
	return catalog, nil
}

func replaceCatalog(txn *statemachine.Txn, next *Catalog) (*wire.Empty, error) {
	current := getCatalog(txn)
	if current.Revision == next.Revision && bytes.Equal(current.Data, next.Data) {
		return nil, nil
	}
	if current.Revision+1 != next.Revision {
		return nil, status.Errorf(status.Stale, "catalog has revision %d, expected %d", current.Revision, next.Revision-1)
	}
	kv.SetRecord(txn, []byte{tableCatalog}, next)
	txn.Raise(catalogSignal)
	if next.Revision == 1 {
		appendEvents(txn, []Event{{Name: TestEvent}})
	}
	return nil, nil
}
