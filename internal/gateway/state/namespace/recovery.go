package namespace

import (
	"cmp"
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableReportRow  = 0x6c // name: value of a ReportRow, during a recovery
	tableAnnotation = 0x6f // path: Annotation, during a recovery

	maxListedAnnotations = 64
	// indexOffsetShift turns the step of Clearing.CounterFloor, at least 2^32, into one that exceeds every Raft index.
	indexOffsetShift = 16
)

// The commands of `duplexfs recover`; see journal/decisions/lost-majority.md.
var (
	// Clear deletes a batch of the state of a suspended shard. After the last one, the shard takes every
	// earlier directory for removed and every earlier lease for expired.
	Clear = statemachine.NewCommand[Clearing, Clearing](710, "namespace.clear")
	// ResetKeyRecords runs keytable.ResetRecords on a shard that Clear has emptied.
	ResetKeyRecords = statemachine.NewCommand[Clearing, Clearing](728, "namespace.reset_key_records")
	// StoreAnnotations keeps annotations where Clear does not delete them.
	StoreAnnotations = statemachine.NewCommand[AnnotationList, wire.Empty](711, "namespace.store_annotations")
	// ApplyAnnotation annotates the entry at a location, unless it is absent. Extended attributes and a conflict that it
	// has stay.
	ApplyAnnotation = statemachine.NewCommand[Annotation, wire.Empty](712, "namespace.apply_annotation")
	// StoreReportRows keeps parts of the report where Clear does not delete them.
	StoreReportRows = statemachine.NewCommand[ReportRows, wire.Empty](713, "namespace.store_report_rows")
)

// RegisterRecovery adds those commands to registry.
func RegisterRecovery(registry *statemachine.Registry) {
	Clear.Handle(registry, clearShard)
	ResetKeyRecords.Handle(registry, resetKeyRecords)
	StoreAnnotations.Handle(registry, storeAnnotations)
	ApplyAnnotation.Handle(registry, applyAnnotation)
	StoreReportRows.Handle(registry, storeReportRows)
	registerUndelivered(registry)
	keytable.RegisterRecovery(registry)
}

// FormatConflictKey returns a key in d for a conflict copy of source, whose name was name. Each attempt has another.
func (d *Directory) FormatConflictKey(name string, source *ExportSource, attempt int) string {
	stat := &source.Snapshot.Stat
	return d.Prefix + formatConflictName(name, source.Sync.Host, stat.ChangeTime, hashConflictName(stat.Inode, attempt),
		d.getNameLimit(keymap.MaxPortableNameBytes)+attempt/1000)
}

// MakeAnnotation returns the annotation that e has at path.
func (e *Entry) MakeAnnotation(path string) Annotation {
	return Annotation{Path: path, ExtendedAttributes: e.ExtendedAttributes, Conflict: e.Conflict}
}

func (a *Annotation) hasContent() bool {
	return len(a.ExtendedAttributes) > 0 || a.Conflict != nil || a.Permissions != nil
}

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
	keptTables := append([]byte{tableTermSettings, tableAnnotation, tableReportRow}, counterTables...)
	if request.KeepsAuditTables {
		keptTables = append(keptTables, keytable.AuditTables...)
	}
	next, err := statemachine.ClearShard(txn, request.Start, request.CounterFloor, keptTables...)
	if err == nil && next == nil {
		kv.SetUint64(txn, []byte{tableInodeCounter}, request.CounterFloor)
		kv.SetUint64(txn, []byte{tableLeaseCounter}, request.CounterFloor)
		if txn.ClusterVersion >= 3 {
			updateRounds(txn, func(rounds *Rounds) { rounds.IndexOffset = request.CounterFloor << indexOffsetShift })
		}
		for shard := 1; shard <= txn.ShardCount; shard++ {
			kv.SetUint64(txn, kv.MakeKey(tableCreatedDirectory, uint64(shard)), request.CounterFloor)
			kv.SetUint64(txn, kv.MakeKey(tableRegisteredLease, uint64(shard)), request.CounterFloor)
		}
	}
	return &Clearing{Start: next}, err
}

// CauseRecovery is that of a conflict copy whose name a recovery has taken, or could not give it.
const CauseRecovery = "recovery"

// precedesRecovery reports whether a recovery has cleared inode.
func precedesRecovery(reader kv.Reader, inode model.InodeID) bool {
	return inode.Counter() < getRounds(reader).IndexOffset>>indexOffsetShift
}

func resetKeyRecords(txn *statemachine.Txn, request *Clearing) (*Clearing, error) {
	if suspension := statemachine.GetSuspension(txn); suspension == nil || !suspension.IsClearing {
		return nil, status.Errorf(status.Stale, "shard %d is not being cleared", txn.Shard)
	}
	return &Clearing{Start: keytable.ResetRecords(txn, request.Start)}, nil
}

func storeAnnotations(txn *statemachine.Txn, list *AnnotationList) (*wire.Empty, error) {
	for _, annotation := range list.Annotations {
		if key := append(kv.MakeKey(tableAnnotation), annotation.Path...); annotation.hasContent() {
			// An interrupted run has not applied it.
			if stored := kv.GetRecord[Annotation](txn, key); stored != nil && txn.ClusterVersion >= 3 {
				merged := &Entry{ExtendedAttributes: annotation.ExtendedAttributes, Conflict: annotation.Conflict}
				merged.mergeAnnotation(txn, stored)
				annotation.ExtendedAttributes, annotation.Conflict = merged.ExtendedAttributes, merged.Conflict
				annotation.Permissions = cmp.Or(annotation.Permissions, stored.Permissions)
			}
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
		return len(annotations) < maxListedAnnotations
	})
	return annotations
}

func applyAnnotation(txn *statemachine.Txn, annotation *Annotation) (*wire.Empty, error) {
	if entry := LoadEntry(txn, annotation.Location); entry != nil && entry.State == EntryLive {
		if len(entry.ExtendedAttributes) == 0 && entry.Conflict == nil {
			entry.ExtendedAttributes, entry.Conflict = annotation.ExtendedAttributes, annotation.Conflict
			entry.Stat.HasExtendedAttributes = len(entry.ExtendedAttributes) > 0
		} else if txn.ClusterVersion >= 3 {
			entry.mergeAnnotation(txn, annotation)
		}
		if annotation.Permissions != nil {
			protocol.SetPermissions.Copy(&entry.Stat.Attributes, annotation.Permissions)
			entry.Stat.PermissionSource, entry.Stat.ChangeTime = model.PermissionsOwn, txn.Time
		}
		PutEntry(txn, entry)
		if entry.IsDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}

// mergeAnnotation adds what e lacks. Programs can have changed e since service resumed.
func (e *Entry) mergeAnnotation(txn *statemachine.Txn, annotation *Annotation) {
	e.Conflict = cmp.Or(e.Conflict, annotation.Conflict)
	for _, attribute := range annotation.ExtendedAttributes {
		if !slices.ContainsFunc(e.ExtendedAttributes, func(other model.ExtendedAttribute) bool {
			return other.Name == attribute.Name
		}) {
			// The newer attributes can have filled the limit.
			_ = changeExtendedAttribute(txn, e, &protocol.AttributeChange{Attribute: attribute})
		}
	}
}

func storeReportRows(txn *statemachine.Txn, list *ReportRows) (*wire.Empty, error) {
	for _, row := range list.Rows {
		if key := append(kv.MakeKey(tableReportRow), row.Name...); len(row.Value) > 0 {
			txn.Set(key, slices.Clone(row.Value))
		} else {
			txn.Delete(key)
		}
	}
	return nil, nil
}

// ListReportRows returns up to limit rows whose names sort after the name after.
func ListReportRows(reader kv.Reader, after string, limit int) (rows []ReportRow) {
	reader.Scan(append(kv.MakeKey(tableReportRow), after+"\x00"...), []byte{tableReportRow + 1},
		func(key, value []byte) bool {
			rows = append(rows, ReportRow{string(key[1:]), slices.Clone(value)})
			return len(rows) < limit
		})
	return rows
}

// AnnotatingRowName is the ReportRow that the root's shard has until a recovery has applied all annotations.
const AnnotatingRowName = "annotating"

// AwaitsAnnotations reports whether the shard has the row AnnotatingRowName.
func AwaitsAnnotations(reader kv.Reader) bool {
	return reader.Get(append(kv.MakeKey(tableReportRow), AnnotatingRowName...)) != nil
}
