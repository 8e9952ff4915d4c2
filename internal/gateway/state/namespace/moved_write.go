package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A rename or a link takes an object write to a name that knows nothing of it. So the revision that a
// process has read of the inode decides whether it has seen that write.

// movedWriteSuffix follows the name in the row of tableVacantWrite that has its moved write.
const movedWriteSuffix = "/"

// getMovedWrite returns the object write that e, which may be nil, has brought from another name and still has bytes
// of, or nil.
func (e *Entry) getMovedWrite() *ObjectWrite {
	if !e.IsVisible() || e.Imported != nil || e.FirstStamp == nil || e.Sync.HasImportCopy ||
		e.isLastImport(e.Superseded) {
		return nil
	}
	source, revision := e.Sync.Source, e.Stat.ImportRevision
	// A link has no object of its own before its export.
	if source == nil && e.Stat.Revision == revision && len(e.Extents) == 1 {
		source = e.Extents[0].Object
	}
	if e.Stat.AppendBase > revision { // An edit in place has followed, and its export replaces Source.
		source = e.MovedImport
	}
	if source == nil || source.Size == 0 || e.Writer == keytable.WriterGateway {
		return nil
	}
	return &ObjectWrite{
		Stamp: Stamp{Inode: e.Stat.Inode}, Revision: e.Stat.GetChangingImportRevision(), Object: source,
		Kind: e.Stat.Kind, Attributes: e.Stat.Attributes, NeedsMetadata: e.NeedsMetadata,
	}
}

// recordImportCopy follows the conflict copy of write at a name that its inode has left. If the inode is still on this
// shard, its removal by the same stale reader then makes no second copy.
func recordImportCopy(txn *statemachine.Txn, write *ObjectWrite) {
	location, isRenamed := FindRenameTarget(txn, write.Stamp.Inode)
	if !isRenamed || location.Directory.Home() != txn.Shard {
		return
	}
	entry := LoadReferencedEntry(txn, model.FileRef{Location: location, Inode: write.Stamp.Inode})
	if entry != nil && entry.State == EntryLive && entry.isLastImport(write) {
		entry.Sync.HasImportCopy = true
		PutEntry(txn, entry)
	}
}
