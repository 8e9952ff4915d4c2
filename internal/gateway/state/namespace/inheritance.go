package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Attributes belong to the name. Each side knows only some of them, so whatever a write leaves
// unstated comes from the file that had the name before: object metadata for a file write, and
// permissions for an object write.

// makeFormerFileKey returns a key among the forwarding records, with which it is reclaimed.
func makeFormerFileKey(generation uint64, location model.Location) []byte {
	return append(kv.MakeKey(tableForward, generation, uint64(location.Directory)), location.Name...)
}

// recordFormerFile runs before a file program takes entry from its name.
func recordFormerFile(txn *statemachine.Txn, entry *Entry) {
	if object := cmp.Or(entry.Sync.Replaced, entry.Sync.Source); object != nil && entry.Stat.Kind == model.KindFile {
		kv.SetRecord(txn, makeFormerFileKey(GetGeneration(txn), entry.location), &FormerFile{Object: *object, Attributes: entry.Stat.Attributes})
	}
}

// TakeFormerFile deletes and returns the record of location, or returns nil.
func TakeFormerFile(txn *statemachine.Txn, location model.Location) *FormerFile {
	current := GetGeneration(txn)
	for _, generation := range []uint64{current, current - 1} {
		key := makeFormerFileKey(generation, location)
		if former := kv.GetRecord[FormerFile](txn, key); former != nil {
			txn.Delete(key)
			return former
		}
	}
	return nil
}

// inheritObjectMetadata runs when a file program gives entry a name, before entry is stored.
func inheritObjectMetadata(txn *statemachine.Txn, entry *Entry) {
	if entry.Stat.Kind != model.KindFile {
		return
	}
	if former := TakeFormerFile(txn, entry.location); former != nil {
		entry.Sync.Replaced = &former.Object
	} else if write := entry.Superseded; write != nil && write.Object != nil { // The name has been vacant for minutes.
		entry.Sync.Replaced = write.Object
	}
}

// ApplyMetadata gives entry the attributes that its object stores. For the others it keeps its own,
// unless its permissions are still placeholders.
func (e *Entry) ApplyMetadata(metadata *Metadata) {
	mask := ^metadata.Missing
	if e.IsDirectory() && mask&protocol.SetPermissions != 0 {
		e.Stat.PermissionSource = model.PermissionsOwn
	} else if e.IsDirectory() && e.NeedsMetadata {
		e.Stat.PermissionSource = model.PermissionsInherited
	}
	if e.NeedsMetadata {
		mask |= protocol.SetPermissions
	}
	mask.Copy(&e.Stat.Attributes, &metadata.Attributes)
	e.NeedsMetadata = false
}
