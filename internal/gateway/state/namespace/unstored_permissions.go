package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ExportPermissions has the effect of a chmod to the current mode, if the File of its request still has the Revision.
var ExportPermissions = statemachine.NewCommand[Metadata, wire.Empty](377, "namespace.export_permissions")

func exportPermissions(txn *statemachine.Txn, request *Metadata) (*wire.Empty, error) {
	entry := LoadReferencedEntry(txn, request.File)
	if entry != nil && entry.State == EntryLive && !entry.NeedsMetadata && entry.Stat.Revision == request.Revision {
		entry.Stat.PermissionSource = model.PermissionsOwn
		CommitChange(txn, LoadParent(txn, entry), entry, Author{host: "drain"})
		if entry.IsDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}
