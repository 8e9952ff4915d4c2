package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// No recall of its leases precedes the removal of a directory that is pruned, or that a rename replaces. The recall
// follows, and has a row until it has ended, so that the next leader repeats it.

const tablePendingRecall = 0x62 // directory: model.FileRef

// RecallQueued is the event emitted when ListPendingRecalls gains Directory.
type RecallQueued struct{ Directory model.FileRef }

// FinishRecalls removes directories from ListPendingRecalls.
var FinishRecalls = statemachine.NewCommand[DirectoryList, wire.Empty](1500, "namespace.finish_recalls")

// queueRecall runs on the shard of the entry that directory has lost.
func queueRecall(txn *statemachine.Txn, directory model.FileRef) {
	kv.SetRecord(txn, kv.MakeKey(tablePendingRecall, uint64(directory.Inode)), &directory)
	txn.EmitEarly(RecallQueued{directory})
}

// ListPendingRecalls returns the removed directories that a host can still have cached.
func ListPendingRecalls(reader kv.Reader) (directories []model.FileRef) {
	kv.ScanPrefix(reader, []byte{tablePendingRecall}, func(_, value []byte) bool {
		directories = append(directories, *kv.DecodeRecord[model.FileRef](value))
		return true
	})
	return directories
}

func finishRecalls(txn *statemachine.Txn, list *DirectoryList) (*wire.Empty, error) {
	for _, id := range list.Directories {
		txn.Delete(kv.MakeKey(tablePendingRecall, uint64(id)))
	}
	return nil, nil
}
