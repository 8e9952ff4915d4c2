package keytable

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// tableDeferredExport maps an inode to an ExportBatch. No export starts for a busy entry, so a row has one
// element for each key that the inode had when its rename began.
const tableDeferredExport = 0x4f

// DeferExport stores export, whose entry is in a rename between shards, until ResumeExports. A release of its
// version would delete the old key before the new one is written.
func DeferExport(txn *statemachine.Txn, export *Export) {
	key := kv.MakeKey(tableDeferredExport, uint64(export.File.Inode))
	batch := kv.GetRecord[ExportBatch](txn, key)
	if batch == nil {
		batch = &ExportBatch{}
	}
	batch.Exports = append(batch.Exports, *export)
	kv.SetRecord(txn, key, batch)
}

// ResumeExports delivers the deferred exports of inode after the current command, which ends its rename.
func ResumeExports(txn *statemachine.Txn, inode model.InodeID) {
	key := kv.MakeKey(tableDeferredExport, uint64(inode))
	batch := kv.GetRecord[ExportBatch](txn, key)
	if batch != nil {
		txn.Delete(key)
		exportsSent.Send(txn, txn.Shard, batch)
	}
}
