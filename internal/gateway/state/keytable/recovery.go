package keytable

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const resetBatchLength = 4096

// AuditTables are the tables that a recovery passes to ResetRecords instead of clearing them.
var AuditTables = []byte{tableRecord, tableTombstone, tableGeneration, tableLastImport}

// RecordDirectWrite lets the audit find an upload that completes below a write. It precedes a write of an object, and
// follows a delete.
var RecordDirectWrite = statemachine.NewCommand[DirectWrite, wire.Empty](729, "keytable.record_direct_write")

// RegisterRecovery adds RecordDirectWrite to registry.
func RegisterRecovery(registry *statemachine.Registry) {
	RecordDirectWrite.Handle(registry, recordDirectWrite)
}

func recordDirectWrite(txn *statemachine.Txn, write *DirectWrite) (*wire.Empty, error) {
	record := getRecord(txn, write.Key)
	if record.History == nil {
		record.History = &History{}
	}
	if write.Marker != "" && !record.History.HasMarker(write.Marker) {
		record.History.addDeletion(txn, Deletion{Marker: hashVersion(write.Marker), Replaced: hashVersion(write.Deleted)})
		record.resolveImportedVersion()
	}
	if write.Save != nil {
		record.FormerSave = write.Save
	}
	putRecord(txn, write.Key, record)
	return nil, nil
}

// ResetRecords reduces a batch of records, from the row start on, to tombstones with their History and Save. A
// multipart upload can still complete below a write of the gateway. A last import that no longer has its key is kept
// for a later rename to that key.
// It returns the start of the next batch, or nil after the last one.
func ResetRecords(txn *statemachine.Txn, start []byte) (next []byte) {
	keys, next := listRowKeys(txn, tableRecord, len(makeRecordKey("")), start, resetBatchLength)
	for _, key := range keys {
		record := getRecord(txn, key)
		if last := record.LastImport; last != nil && last.Version == "" { // The next import of the base replaces it.
			record.LastImport = &LastImport{}
		}
		archiveLastImport(txn, key, record)
		history := record.History
		if history != nil {
			history.Inode, history.Change = 0, 0
		}
		former := record.FormerSave
		if former == nil && record.Save != nil && txn.ClusterVersion >= 4 {
			former = &FormerSave{Version: record.Base, Save: *record.Save}
			former.Save.Term = 0 // The recovered log can repeat that term, on another clock.
		}
		putRecord(txn, key, &Record{History: history, FormerSave: former})
	}
	return next
}

// listRowKeys returns the object keys that begin at keyOffset in the rows of table.
func listRowKeys(reader kv.Reader, table byte, keyOffset int, start []byte, limit int) (keys []string, next []byte) {
	if len(start) == 0 || start[0] != table {
		start = []byte{table}
	}
	reader.Scan(start, []byte{table + 1}, func(row, _ []byte) bool {
		if len(keys) == limit {
			next = slices.Clone(row)
		} else {
			keys = append(keys, string(row[keyOffset:]))
		}
		return next == nil
	})
	return keys, next
}

// InspectRecord returns the record of key, without waiting for a Delivery.
func InspectRecord(reader kv.Reader, key string) *Record { return getRecord(reader, key) }

// InspectLastImport returns the LastImport that an export to key would read, or nil.
func InspectLastImport(reader kv.Reader, key string) *LastImport {
	record := getRecord(reader, key)
	record.Mark = &Mark{}
	completeLastImport(reader, key, record)
	return record.LastImport
}

// ListMarkedKeys returns up to limit marked keys of class that sort after the key after.
func ListMarkedKeys(reader kv.Reader, class Class, after string, limit int) []string {
	return listIndex(reader, makeMarkKey(class, ""), after, limit)
}

// GetOwner returns the inode whose content Base is, or nil if that is unknown or a program has destroyed it.
func (r *Record) GetOwner() *Owner {
	if r.Released || r.History == nil || r.History.Inode == 0 {
		return r.Owner
	}
	return &Owner{Inode: r.History.Inode, Change: r.History.Change}
}
