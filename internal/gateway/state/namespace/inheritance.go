package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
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

// takeFormerFile deletes and returns the record of location, or returns nil.
func takeFormerFile(txn *statemachine.Txn, location model.Location) *FormerFile {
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
	if former := takeFormerFile(txn, entry.location); former != nil {
		entry.Sync.Replaced = &former.Object
	}
}

// resolveImportedAttributes returns the attributes that request gives to the name at location.
// replaced is the entry there, or nil.
func resolveImportedAttributes(txn *statemachine.Txn, directory *Directory, location model.Location, replaced *Entry, request *keytable.Import) model.Attributes {
	var previous *model.Attributes
	if replaced != nil && replaced.Stat.Kind == request.Kind && !replaced.NeedsMetadata {
		previous = &replaced.Stat.Attributes
	} else if replaced == nil && request.Kind == model.KindFile && request.Previous != "" {
		if former := takeFormerFile(txn, location); former != nil {
			previous = &former.Attributes
		}
	}
	attributes := request.Attributes
	if inheritsPermissions(request) {
		directory.correctNewEntry(txn, request.Kind, &attributes)
	}
	// The time of a version has a resolution of one second, and object clients copy stored times
	// along with other metadata. So neither shows that the content has changed.
	switch {
	case previous != nil:
		(request.Missing & protocol.SetPermissions).Copy(&attributes, previous)
		attributes.ModifyTime = max(txn.Time, previous.ModifyTime+1)
	case directory.Listed && request.Missing&protocol.SetModifyTime != 0:
		attributes.ModifyTime = txn.Time
	}
	return attributes
}

func inheritsPermissions(request *keytable.Import) bool {
	return request.Missing&protocol.SetPermissions == protocol.SetPermissions
}

// applyMetadata gives entry the attributes that its object stores. For the others it keeps its own,
// unless its permissions are still placeholders.
func (e *Entry) applyMetadata(metadata *Metadata) {
	mask := ^metadata.Missing
	if e.isDirectory() && mask&protocol.SetPermissions != 0 {
		e.Stat.PermissionSource = model.PermissionsOwn
	} else if e.isDirectory() && e.NeedsMetadata {
		e.Stat.PermissionSource = model.PermissionsInherited
	}
	if e.NeedsMetadata {
		mask |= protocol.SetPermissions
	}
	mask.Copy(&e.Stat.Attributes, &metadata.Attributes)
	e.NeedsMetadata = false
}
