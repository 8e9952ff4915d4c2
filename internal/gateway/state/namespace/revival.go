package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// ExcludeOlderHandles follows the import that has given e the content of another file, before e gets attributes. If
// those can deny access to a user who has the former file open, no older handle reaches the new content.
func (e *Entry) ExcludeOlderHandles(txn *statemachine.Txn, attributes model.Attributes) {
	if imported := (&Entry{Stat: model.Stat{Attributes: attributes}}); txn.ClusterVersion >= 3 &&
		imported.excludesHandlesOf(e) {
		e.Stat.CreationRevision = e.Stat.Revision
	}
}
