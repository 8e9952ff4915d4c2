package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ExportPermissions has the effect of a chmod to the current mode, if the File of its request still has the Revision.
var ExportPermissions = statemachine.NewCommand[Metadata, wire.Empty](377, "namespace.export_permissions")

// PermissionAuthor is the author of a permission copy: an export that only adds permissions to the version of an object client.
var PermissionAuthor = Author{host: PermissionHost}

// PermissionHost is the host of PermissionAuthor. A mount with that name differs in that its changes have a user.
const PermissionHost = "gateway"

// IsPermissionCopy reports whether the pending or last export to key of the file with stat is a permission copy.
func (s *EntrySync) IsPermissionCopy(key string, stat *model.Stat) bool {
	return s.getAuthor() == PermissionAuthor && s.Source != nil && s.Source.Key == key && stat.Revision == stat.ImportRevision
}

func exportPermissions(txn *statemachine.Txn, request *Metadata) (*wire.Empty, error) {
	entry := LoadReferencedEntry(txn, request.File)
	if entry != nil && entry.State == EntryLive && !entry.NeedsMetadata && entry.Stat.Revision == request.Revision {
		entry.Stat.PermissionSource = model.PermissionsOwn
		directory, author := LoadParent(txn, entry), PermissionAuthor
		if source := entry.Sync.Source; entry.Sync.Host != "" && source != nil && source.Key != directory.GetKey(entry.location.Name, entry.Stat.Kind) {
			author = entry.Sync.getAuthor() // The export is that of a rename.
		}
		CommitChange(txn, directory, entry, author)
		if entry.IsDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}

// UnexportedPermissionsKept is the event emitted when an object write keeps permissions that no version of its key stores.
type UnexportedPermissionsKept struct{ Location model.Location }

// HasUnexportedPermissions reports whether no version of key can have the permissions of e.
func (e *Entry) HasUnexportedPermissions(key string) bool {
	return e.Change > e.Sync.Change && (e.Sync.PermissionChange != nil || e.Sync.Source == nil || e.Sync.Source.Key != key)
}

// InheritanceChanged is the event emitted when a new cluster would derive other permissions in Directory than before.
type InheritanceChanged struct{ Directory model.InodeID }

// ReportInheritanceChange emits that event if e is a directory whose permissions differ from previous.
func (e *Entry) ReportInheritanceChange(txn *statemachine.Txn, previous model.Attributes) {
	if e.IsDirectory() && e.Stat.Attributes.GetPermissions() != previous.GetPermissions() {
		txn.Emit(InheritanceChanged{e.Stat.Inode})
	}
}
