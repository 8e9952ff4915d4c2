package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// markUnreadable records that the store withholds the metadata of entry.
func markUnreadable(txn *statemachine.Txn, entry *namespace.Entry) {
	entry.NeedsMetadata, entry.Sync.IsUnreadable = true, true
	if namespace.PutEntry(txn, entry); entry.IsDirectory() {
		txn.Emit(namespace.DirectoryChanged{Inode: entry.Stat.Inode})
	}
}

// endUnreadableState precedes the arrival of the attributes of a marker. A directory whose permissions were
// known before keeps those that the marker does not state.
func endUnreadableState(directory *namespace.Entry) {
	directory.NeedsMetadata = directory.NeedsMetadata && !directory.Sync.KeepsPermissions
	directory.Sync.IsUnreadable, directory.Sync.KeepsPermissions = false, false
}
