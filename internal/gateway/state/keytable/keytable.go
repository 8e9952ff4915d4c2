// Package keytable owns one record per object key, as a pure state machine: the version on which
// the bucket and the namespace last agreed, and any write or import in progress.
//
// A record lives on the shard of its key's parent prefix. That is also the home of the directory at
// that prefix until the directory is renamed, so most imports and exports change the record and the
// entry in one command. Otherwise the two ends exchange machine messages.
package keytable

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableRecord           = 0x40 // length of the key's prefix, key: Record
	tableMark             = 0x41 // class, key of each record with a Mark
	tableMarkCount        = 0x42 // class: row count of tableMark
	tableTombstone        = 0x43 // generation, key
	tableGeneration       = 0x44
	tableTickCount        = 0x45 // ticks in the current generation
	tableLastImport       = 0x46 // key: the LastImport of a reclaimed record
	tableLastImportExpiry = 0x47 // obsolete: LastImport.Generation, key
	tableUnconfirmed      = 0x48 // obsolete: the saves that cluster version 3 had yet to confirm
	tableUnconfirmedCount = 0x49 // obsolete
)

// The operations of a shard's reconcile workers.
var (
	// GetRecord waits while the key has a Delivery.
	GetRecord = statemachine.NewQuery[KeyQuery, RecordReply](300, "keytable.get_record")
	// Apply runs transitions.
	Apply = statemachine.NewCommand[TransitionBatch, TransitionResults](301, "keytable.apply")
	// ListMarks returns marked keys in byte order.
	ListMarks = statemachine.NewQuery[MarkQuery, KeyList](302, "keytable.list_marks")
	// ListBases returns the existing keys of one directory in byte order.
	ListBases = statemachine.NewQuery[RangeQuery, RangeReply](303, "keytable.list_bases")
	// Reclaim deletes a batch of the tombstones that are two generations old. Once none remains, it
	// advances to the request's Generation if that is the next one.
	Reclaim = statemachine.NewCommand[Reclamation, Reclamation](304, "keytable.reclaim")
	// Tick counts one interval of the current generation, so that its age survives leader changes.
	Tick = statemachine.NewCommand[wire.Empty, Statistics](307, "keytable.tick")
	// ListTombstonePrefixes returns the distinct prefixes in a page of the tombstones of a generation.
	ListTombstonePrefixes = statemachine.NewQuery[Reclamation, PrefixPage](306, "keytable.list_tombstone_prefixes")
	// FindExpiringRows fails with status.NotFound if no Reclaim would ever delete anything.
	FindExpiringRows = statemachine.NewQuery[wire.Empty, wire.Empty](932, "keytable.find_expiring_rows")
	// GetStatistics returns the shard's counters.
	GetStatistics = statemachine.NewQuery[wire.Empty, Statistics](305, "keytable.get_statistics")
)

var (
	noticesSent     = statemachine.NewMessage[NoticeBatch](310, "keytable.notices")
	importsSent     = statemachine.NewMessage[ImportBatch](311, "keytable.imports")
	importsAnswered = statemachine.NewMessage[ImportResults](312, "keytable.import_results")
	exportsSent     = statemachine.NewMessage[ExportBatch](313, "keytable.exports")
)

// Namespace is the other end of imports and exports. Its methods run on the shard of the entry.
type Namespace interface {
	// ApplyImport returns false, and changes nothing, if the import must be observed again.
	ApplyImport(txn *statemachine.Txn, request *Import) bool
	// ApplyExport returns the notices that the export causes.
	ApplyExport(txn *statemachine.Txn, export *Export) []Notice
}

type table struct{ namespace Namespace }

// Register adds the key table's operations to registry.
func Register(registry *statemachine.Registry, namespace Namespace) {
	t := table{namespace}
	GetRecord.Handle(registry, describeRecord)
	Apply.Handle(registry, t.applyTransitions)
	ListMarks.Handle(registry, listMarks)
	ListBases.Handle(registry, listBases)
	Reclaim.Handle(registry, reclaimTombstones)
	FindExpiringRows.Handle(registry, findExpiringRows)
	Tick.Handle(registry, countTick)
	ListTombstonePrefixes.Handle(registry, listTombstonePrefixes)
	GetStatistics.Handle(registry, getStatistics)
	StoreFailingKeys.Handle(registry, storeFailingKeys)
	savesConfirmed.Handle(registry, replayConfirmations)
	noticesSent.Handle(registry, applyNotices)
	importsSent.Handle(registry, t.applyImports)
	importsAnswered.Handle(registry, applyImportResults)
	exportsSent.Handle(registry, t.applyExports)
}

// GetShard returns the shard of the record of key.
func GetShard(key string, shardCount int) statemachine.ShardID {
	uniqueID, isRetained := keymap.ParseRetainedID(key)
	if isRetained {
		return getRetainedShard(uniqueID, shardCount)
	}
	prefix, _ := keymap.SplitKey(key)
	return model.GetPrefixShard(prefix, shardCount)
}

// NewVersion returns the Version of object.
func NewVersion(object *model.ObjectRef) Version {
	return Version{ID: object.Version, ETag: object.ETag, Size: object.Size}
}

// Exists is false for the Version of an absent key.
func (v Version) Exists() bool { return v.ID != "" }

// MakeRef returns the reference to version v of key.
func (v Version) MakeRef(key string) *model.ObjectRef {
	return &model.ObjectRef{Key: key, Version: v.ID, ETag: v.ETag, Size: v.Size}
}

// Knows reports whether an event that announces the creation of version has no new information.
func (r *Record) Knows(version model.VersionID) bool {
	if version == r.Base.ID || r.History == nil {
		return version == r.Base.ID
	}
	hash := hashVersion(version)
	return slices.Contains(r.History.Superseded, hash) || slices.Contains(r.History.Recovered, hash) ||
		r.History.HasMarker(version)
}

// FindBurial returns the deletion in which the gateway created marker to delete a version other than
// below, or nil.
func (h *History) FindBurial(marker, below model.VersionID) *Deletion {
	for _, deletion := range h.Deletions {
		if deletion.Marker == hashVersion(marker) && deletion.Replaced != hashVersion(below) {
			return &deletion
		}
	}
	return nil
}

func hashVersion(version model.VersionID) uint64 { return xxhash.Sum64String(string(version)) }

func makeKeySignal(key string) statemachine.Signal {
	return statemachine.Signal(xxhash.Sum64String(key))
}

// makeRecordKey sorts by prefix length first, so that the keys of one directory are adjacent.
func makeRecordKey(key string) []byte {
	prefix, _ := keymap.SplitKey(key)
	stored := append(make([]byte, 0, len(key)+4), tableRecord)
	return append(binary.BigEndian.AppendUint16(stored, uint16(len(prefix))), key...)
}

// getRecord returns the zero Record for a key that has none.
func getRecord(reader kv.Reader, key string) *Record {
	if record := kv.GetRecord[Record](reader, makeRecordKey(key)); record != nil {
		return record
	}
	return &Record{}
}

// putRecord stores record. One that holds no version and no work becomes a tombstone, which rejects
// late observations and serves the audit of a delete.
func putRecord(txn *statemachine.Txn, key string, record *Record) {
	reviewFormerSave(txn, key, record)
	if record.isTombstone() {
		if record.Sequence == 0 && record.History == nil {
			txn.Delete(makeRecordKey(key))
			return
		}
		record.Generation = getGeneration(txn)
		txn.Set(makeTombstoneKey(record.Generation, key), []byte{1})
	}
	kv.SetRecord(txn, makeRecordKey(key), record)
}

func (r *Record) isTombstone() bool {
	// A record with recovered versions stays, because a scan would otherwise recover them again. One with
	// abandoned writes is a tombstone that is always renewed, so that the scan covers its prefix.
	return !r.Base.Exists() && r.Mark == nil && r.Intent == nil && r.Delivery == nil && len(r.Displaced) == 0 &&
		(r.History == nil || len(r.History.Recovered) == 0 || len(r.Abandoned) > 0)
}

func describeRecord(view *statemachine.View, query *KeyQuery) (*RecordReply, error) {
	record := getRecord(view, query.Key)
	if record.Delivery != nil {
		return nil, statemachine.NewPending(makeKeySignal(query.Key), "an import of the key is in progress")
	}
	completeLastImport(view, query.Key, record)
	return &RecordReply{Record: *record, Generation: getGeneration(view)}, nil
}

func listBases(view *statemachine.View, query *RangeQuery) (*RangeReply, error) {
	start := makeRecordKey(query.Prefix)
	end, headerLength := kv.PrefixEnd(start), len(start)-len(query.Prefix)
	if query.After != "" {
		start = append(append(start[:headerLength], query.After...), 0)
	}
	reply := &RangeReply{}
	view.Scan(start, end, func(key, value []byte) bool {
		if query.Last != "" && string(key[headerLength:]) > query.Last {
			return false
		}
		if base := kv.DecodeRecord[Record](value).GetCurrent(); base.Exists() {
			listed := KeyVersion{Key: string(key[headerLength:]), Version: base.ID}
			if base.ID == "null" {
				listed.ETag = base.ETag
			}
			reply.Bases = append(reply.Bases, listed)
		}
		return len(reply.Bases) < query.Limit
	})
	return reply, nil
}

// GroupByShard calls send once for each shard of items, in an order that depends only on items.
func GroupByShard[Item any](
	items []Item, getShard func(*Item) statemachine.ShardID, send func(statemachine.ShardID, []Item),
) {
	if len(items) == 1 {
		send(getShard(&items[0]), items)
		return
	}
	var shards []statemachine.ShardID
	groups := map[statemachine.ShardID][]Item{}
	for index := range items {
		shard := getShard(&items[index])
		if groups[shard] == nil {
			shards = append(shards, shard)
		}
		groups[shard] = append(groups[shard], items[index])
	}
	for _, shard := range shards {
		send(shard, groups[shard])
	}
}
