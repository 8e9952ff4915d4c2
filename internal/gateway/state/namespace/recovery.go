package namespace

import (
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableAnnotation = 0x6f // path: Annotation, during a recovery

	// A Remainder ends at either limit.
	maxScannedEntries   = 10_000
	maxRemainderEntries = 64
)

// The commands of `duplexfs recover`; see journal/lost-majority.md.
var (
	// Clear deletes a batch of the state of a suspended shard. After the last one, the shard takes every
	// earlier directory for removed and every earlier lease for expired.
	Clear = statemachine.NewCommand[Clearing, Clearing](710, "namespace.clear")
	// StoreAnnotations keeps annotations where Clear does not delete them.
	StoreAnnotations = statemachine.NewCommand[AnnotationList, wire.Empty](711, "namespace.store_annotations")
	// ApplyAnnotation annotates the entry at a location, unless it is absent or has annotations.
	ApplyAnnotation = statemachine.NewCommand[Annotation, wire.Empty](712, "namespace.apply_annotation")
)

// RegisterRecovery adds those commands to registry.
func RegisterRecovery(registry *statemachine.Registry) {
	Clear.Handle(registry, clearShard)
	StoreAnnotations.Handle(registry, storeAnnotations)
	ApplyAnnotation.Handle(registry, applyAnnotation)
}

// PendingExport is an entry whose key lacks its last change.
type PendingExport struct {
	Key    string
	Source ExportSource
	// ConflictKey is the key of the conflict copy, should it need one.
	ConflictKey string
	// Record is nil if it is on another shard, whose state can be from another time.
	Record *keytable.Record
}

// Remainder is what a range of entries has and the bucket lacks.
type Remainder struct {
	Exports     []PendingExport
	Annotations []Annotation
	// LastChangeTime is the latest of the range.
	LastChangeTime int64
	// Next starts the next range, and is nil after the last one.
	Next []byte
}

// ScanRemainder examines a range of the entries of a suspended shard. start is nil for the first one.
func ScanRemainder(view *statemachine.View, start []byte) *Remainder {
	if len(start) == 0 {
		start = []byte{tableEntry}
	}
	remainder, entryCount := &Remainder{}, 0
	var directory *Directory
	view.Scan(start, []byte{tableEntry + 1}, func(key, _ []byte) bool {
		if entryCount++; entryCount > maxScannedEntries || len(remainder.Exports)+len(remainder.Annotations) >= maxRemainderEntries {
			remainder.Next = slices.Clone(key)
			return false
		}
		entry := LoadEntry(view, parseLocationKey(key))
		if directory == nil || directory.ID != entry.location.Directory {
			directory = LoadParent(view, entry)
		}
		if entry.IsVisible() {
			remainder.addEntry(view, directory, entry)
		}
		return true
	})
	return remainder
}

func (r *Remainder) addEntry(view *statemachine.View, directory *Directory, entry *Entry) {
	name := entry.location.Name
	r.LastChangeTime = max(r.LastChangeTime, entry.Stat.ChangeTime)
	if annotation := (Annotation{Path: directory.Prefix + name, ExtendedAttributes: entry.ExtendedAttributes, Conflict: entry.Conflict}); annotation.hasContent() {
		r.Annotations = append(r.Annotations, annotation)
	}
	key := directory.GetKey(name, model.KindFile)
	if entry.IsDirectory() || entry.Unsaved || entry.Sync.HasExported(key, entry.Change) {
		return
	}
	conflictName := formatConflictName(name, entry.Sync.Host, entry.Stat.ChangeTime, hashConflictName(entry.Stat.Inode, 0), directory.getNameLimit())
	export := PendingExport{Key: key, Source: *NewExportSource(entry), ConflictKey: directory.Prefix + conflictName}
	if name == "" {
		export.Source.Snapshot.Stat.Kind = model.KindDirectory
	}
	if keytable.GetShard(key, view.ShardCount) == view.Shard {
		export.Record = keytable.InspectRecord(view, key)
	}
	r.Exports = append(r.Exports, export)
}

func (a *Annotation) hasContent() bool { return len(a.ExtendedAttributes) > 0 || a.Conflict != nil }

// counterTables hold the highest inode and lease numbers that a shard has allocated or seen.
var counterTables = []byte{tableInodeCounter, tableLeaseCounter, tableCreatedDirectory, tableRegisteredLease}

// GetHighestCounter returns the highest inode, lease or message number that the shard knows of.
func GetHighestCounter(reader kv.Reader) uint64 {
	highest := statemachine.GetHighestSequence(reader)
	for _, table := range counterTables {
		kv.ScanPrefix(reader, []byte{table}, func(_, value []byte) bool {
			highest = max(highest, binary.BigEndian.Uint64(value))
			return true
		})
	}
	return highest
}

func clearShard(txn *statemachine.Txn, request *Clearing) (*Clearing, error) {
	next, err := statemachine.ClearShard(txn, request.Start, request.CounterFloor, append([]byte{tableAnnotation}, counterTables...)...)
	if err == nil && next == nil {
		kv.SetUint64(txn, []byte{tableInodeCounter}, request.CounterFloor)
		kv.SetUint64(txn, []byte{tableLeaseCounter}, request.CounterFloor)
		for shard := 1; shard <= txn.ShardCount; shard++ {
			kv.SetUint64(txn, kv.MakeKey(tableCreatedDirectory, uint64(shard)), request.CounterFloor)
			kv.SetUint64(txn, kv.MakeKey(tableRegisteredLease, uint64(shard)), request.CounterFloor)
		}
	}
	return &Clearing{next, request.CounterFloor}, err
}

func storeAnnotations(txn *statemachine.Txn, list *AnnotationList) (*wire.Empty, error) {
	for _, annotation := range list.Annotations {
		if key := append(kv.MakeKey(tableAnnotation), annotation.Path...); annotation.hasContent() {
			kv.SetRecord(txn, key, &annotation)
		} else {
			txn.Delete(key)
		}
	}
	return nil, nil
}

// ListAnnotations returns some of the stored annotations.
func ListAnnotations(reader kv.Reader) (annotations []Annotation) {
	kv.ScanPrefix(reader, []byte{tableAnnotation}, func(_, value []byte) bool {
		annotations = append(annotations, *kv.DecodeRecord[Annotation](value))
		return len(annotations) < maxRemainderEntries
	})
	return annotations
}

func applyAnnotation(txn *statemachine.Txn, annotation *Annotation) (*wire.Empty, error) {
	if entry := LoadEntry(txn, annotation.Location); entry != nil && entry.State == EntryLive && len(entry.ExtendedAttributes) == 0 && entry.Conflict == nil {
		entry.ExtendedAttributes, entry.Conflict = annotation.ExtendedAttributes, annotation.Conflict
		entry.Stat.HasExtendedAttributes = len(entry.ExtendedAttributes) > 0
		PutEntry(txn, entry)
		if entry.IsDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}
