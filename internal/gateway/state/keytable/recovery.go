package keytable

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// InspectRecord returns the record of key, without waiting for a Delivery.
func InspectRecord(reader kv.Reader, key string) *Record { return getRecord(reader, key) }

// ListPendingDeletes examines up to limit marked keys of class that sort after the key after. It
// returns the versions that an export would delete, and the last key examined, or "" at the end.
func ListPendingDeletes(reader kv.Reader, class Class, after string, limit int) (versions []model.ObjectRef, last string) {
	for _, last = range listIndex(reader, makeMarkKey(class, ""), after, limit) {
		if record := getRecord(reader, last); record.GetCurrent().Exists() && record.IsUnreferenced() {
			versions = append(versions, *record.GetCurrent().MakeRef(last))
		}
	}
	return versions, last
}
