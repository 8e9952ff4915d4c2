package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A rename or a link takes an object write to a name that knows nothing of it. So the revision that a
// process has read of the inode decides whether it has seen that write.

// movedWriteSuffix follows the name in the row of tableVacantWrite that has its moved write.
const movedWriteSuffix = "/"

// getMovedWrite returns the object write that e, which may be nil, has brought from another name and still has, or nil.
func (e *Entry) getMovedWrite() *ObjectWrite {
	if !e.IsVisible() || e.Imported != nil || e.FirstStamp == nil || e.Sync.HasImportCopy || e.Superseded != nil && e.Superseded.Stamp.Inode == e.Stat.Inode {
		return nil
	}
	source, revision := e.Sync.Source, e.Stat.ImportRevision
	if source == nil && e.Stat.Revision == revision && len(e.Extents) == 1 { // A link has no object of its own before its export.
		source = e.Extents[0].Object
	}
	if source == nil || source.Size == 0 || e.Stat.AppendBase > revision || e.Writer == keytable.WriterGateway {
		return nil
	}
	return &ObjectWrite{
		Stamp: Stamp{Inode: e.Stat.Inode}, Revision: e.Stat.GetChangingImportRevision(), Object: source,
		Kind: e.Stat.Kind, Attributes: e.Stat.Attributes, NeedsMetadata: e.NeedsMetadata,
	}
}

// preserveIfUnread makes the moved write w, which may be nil, a conflict copy if read precedes it, and reports whether it did.
func (w *ObjectWrite) preserveIfUnread(txn *statemachine.Txn, directory *Directory, name string, read protocol.LastRead) bool {
	return w != nil && read.Inode == w.Stamp.Inode && read.Revision < w.Revision && w.preserve(txn, directory, name)
}

// preserveMovedWrite runs before a process with read replaces what is at location. replaced may be nil.
func preserveMovedWrite(txn *statemachine.Txn, directory *Directory, location model.Location, replaced *Entry, read protocol.LastRead) {
	switch name := location.Name; {
	case read.Inode == 0:
	case replaced.IsVisible():
		if replaced.getMovedWrite().preserveIfUnread(txn, directory, name, read) {
			replaced.Sync.HasImportCopy = true
			PutEntry(txn, replaced)
		}
	default:
		location.Name += movedWriteSuffix
		if write := getVacantWrite(txn, directory, location); write.preserveIfUnread(txn, directory, name, read) {
			putVacantWrite(txn, directory, location.Name, write)
		}
	}
}
