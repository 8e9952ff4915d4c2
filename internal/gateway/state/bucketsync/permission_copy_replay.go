package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// Cluster version 3 stored the permissions of an object by a copy onto itself.

// hasPermissionCopy reports whether a command of that version finds such a copy of key in entry.
func hasPermissionCopy(txn *statemachine.Txn, entry *namespace.Entry, key string) bool {
	sync, stat := &entry.Sync, &entry.Stat
	return txn.ClusterVersion == 3 && stat.ExtraLinkCount == 0 && stat.Revision == stat.ImportRevision &&
		sync.Host == namespace.PermissionHost && sync.User == 0 && sync.Source != nil && sync.Source.Key == key
}

// restoreBelowPermissionCopy gives the version of request its name back if such a copy has shadowed it.
func restoreBelowPermissionCopy(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, entry *namespace.Entry,
	request *keytable.Import,
) (isRestored bool) {
	if request.Mode != keytable.ImportRestored || request.IsUnreadable ||
		!hasPermissionCopy(txn, entry, request.Key) || !entry.HasPreviousVersion(request) {
		return false
	}
	namespace.ReleaseSource(txn, entry)
	restored := replaceContent(txn, directory, location, entry, request, false)
	namespace.CommitChange(txn, directory, restored, namespace.PermissionAuthor)
	return true
}
