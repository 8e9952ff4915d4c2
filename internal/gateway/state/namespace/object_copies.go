package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A name, the inode that has left it and the record of the key each remember an object write, and each can ask for its
// conflict copy. So a directory remembers its copies by their version, in rows of tableVacantWrite.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ObjectCopy

// ObjectCopy is the conflict copy of an object write.
type ObjectCopy struct {
	File     model.FileRef
	Revision model.Revision
}

// formatObjectCopyName returns the name of the row of object. No other has a slash and ends in a dot.
func formatObjectCopyName(object *model.ObjectRef) string {
	return object.Key + "/" + string(object.Version) + "/" + object.ETag + "."
}

func recordObjectCopy(txn *statemachine.Txn, directory *Directory, object *model.ObjectRef, duplicate *Entry) {
	if txn.ClusterVersion >= 4 {
		key := makeVacantWriteKey(getEra(txn), directory.ID, formatObjectCopyName(object))
		kv.SetRecord(txn, key, &ObjectCopy{File: duplicate.GetRef(), Revision: duplicate.Stat.Revision})
	}
}

// hasIntactCopy reports whether directory has a conflict copy of object that nobody has changed, renamed or removed.
func hasIntactCopy(txn *statemachine.Txn, directory *Directory, object *model.ObjectRef) bool {
	value := findVacantRecord(txn, getEra(txn), directory.ID, formatObjectCopyName(object))
	if value == nil {
		return false
	}
	recorded := kv.DecodeRecord[ObjectCopy](value)
	entry := getEntryRecord(txn, recorded.File.Location)
	return entry.IsVisible() && entry.State == EntryLive && entry.Stat.Inode == recorded.File.Inode &&
		entry.Stat.Revision == recorded.Revision
}
