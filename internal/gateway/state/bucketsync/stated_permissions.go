package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// correctRepeatedPermissions follows the import of request into entry. If its version repeats outdated permissions, an
// export states the present ones.
func correctRepeatedPermissions(
	txn *statemachine.Txn, directory *namespace.Directory, entry *namespace.Entry, request *keytable.Import,
) {
	stated := request.RepeatedPermissions
	if stated != nil && txn.ClusterVersion >= 5 && !entry.NeedsMetadata && entry.Change == entry.Sync.Change &&
		entry.Stat.Attributes.GetPermissions() != *stated {
		namespace.CommitChange(txn, directory, entry, namespace.BucketAuthor)
	}
}

// applyBuriedChange gives entry, which may be nil, the permissions that an object client has set below an export.
// Nothing orders that against a change of a program. So such an owner or group stays, and such a mode only loses bits.
func applyBuriedChange(
	txn *statemachine.Txn, directory *namespace.Directory, entry *namespace.Entry, change *keytable.BuriedChange,
) {
	if change == nil || txn.ClusterVersion < 5 || !entry.IsVisible() || entry.NeedsMetadata ||
		entry.Stat.Kind != model.KindFile {
		return
	}
	current := &entry.Stat.Attributes
	previous, requested := *current, *current
	change.Mask.Copy(&requested, &change.Attributes)
	uncontested := change.Mask.SelectUnchanged(&change.Base, current)
	if entry.Stat.PendingPermissions != nil { // The file still has overwritten bytes.
		uncontested = 0
	}
	uncontested.Copy(current, &change.Attributes)
	if change.Mask&^uncontested&(protocol.SetMode|protocol.SetGID) != 0 {
		current.RestrictMode(requested)
	}
	if *current != previous {
		namespace.CommitChange(txn, directory, entry, namespace.BucketAuthor)
	}
}
