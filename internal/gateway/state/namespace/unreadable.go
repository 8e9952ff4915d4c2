package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// While the store withholds the metadata of an object, its entry keeps NeedsMetadata, so each lookup asks
// again. Hosts see it with mode 0, because it can be private.

var errUnreadable = status.Errorf(status.PermissionDenied,
	"the attributes of the file are unknown, because the store withholds its object")

// IsUnreadable reports whether the last attempt to read the kind and the attributes of e failed.
func (e *Entry) IsUnreadable() bool { return e.NeedsMetadata && e.Sync.IsUnreadable }

// getVisibleStat returns the Stat that hosts see.
func (e *Entry) getVisibleStat() model.Stat {
	stat := e.Stat
	if e.IsUnreadable() {
		stat.Attributes.Mode, stat.PermissionSource = 0, model.PermissionsUnreadable
	}
	return stat
}

// ChangeUnreadableKind gives e the kind that its object turned out to have, and so another inode. The caller stores it.
func (e *Entry) ChangeUnreadableKind(txn *statemachine.Txn, kind model.Kind) {
	DeleteEntry(txn, e)
	putForward(txn, e.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
	e.Stat.Inode, e.Stat.Kind = allocateInode(txn, 0), kind
}
