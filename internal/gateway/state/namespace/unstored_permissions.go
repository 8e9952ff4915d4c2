package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ExportPermissions gives the directory that is the File of its request a marker with its current permissions.
// The log of cluster version 3 also has it for files.
var ExportPermissions = statemachine.NewCommand[Metadata, wire.Empty](377, "namespace.export_permissions")

// PermissionAuthor is the author of the exports of ExportPermissions.
var PermissionAuthor = Author{host: PermissionHost}

// PermissionHost is the host of PermissionAuthor. A mount with that name differs in that its changes have a user.
const PermissionHost = "gateway"

func exportPermissions(txn *statemachine.Txn, request *Metadata) (*wire.Empty, error) {
	entry := LoadReferencedEntry(txn, request.File)
	if entry != nil && entry.State == EntryLive && !entry.NeedsMetadata && entry.Stat.Revision == request.Revision {
		entry.Stat.PermissionSource = model.PermissionsOwn
		directory, author := LoadParent(txn, entry), PermissionAuthor
		if source := entry.Sync.Source; entry.Sync.Host != "" && source != nil &&
			source.Key != directory.GetKey(entry.location.Name, entry.Stat.Kind) {
			author = entry.Sync.getAuthor() // The export is that of a rename.
		}
		CommitChange(txn, directory, entry, author)
		if entry.IsDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}

// InheritanceChanged is the event emitted when a new cluster would derive other permissions in Directory than
// before, and no export of its marker precedes that.
type InheritanceChanged struct{ Directory model.InodeID }

// ReportInheritanceChange emits that event if e is a directory whose permissions differ from previous.
func (e *Entry) ReportInheritanceChange(txn *statemachine.Txn, previous model.Attributes) {
	if e.IsDirectory() && e.Stat.Attributes.GetPermissions() != previous.GetPermissions() {
		txn.Emit(InheritanceChanged{e.Stat.Inode})
	}
}

// MarkerDeleted is the event emitted when an object client has deleted the marker of Directory, which keeps its
// permissions as long as it has an entry.
type MarkerDeleted struct{ Directory model.InodeID }
