package keytable

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// maxForwardCount ends a cycle of outdated forwarding records.
const maxForwardCount = 64

// ForwardExport sends export to location, to which its file was renamed. It returns false after maxForwardCount steps.
func ForwardExport(txn *statemachine.Txn, export *Export, location model.Location) bool {
	if export.ForwardCount >= maxForwardCount {
		return false
	}
	forwarded := *export
	forwarded.File.Location = location
	forwarded.ForwardCount++
	exportsSent.Send(txn, location.Directory.Home(), &ExportBatch{[]Export{forwarded}})
	return true
}
