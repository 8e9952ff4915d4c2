package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Only one rename at a time changes a directory's parent, so the parent links that its cycle check
// follows cannot change during the check.

func (m *PendingRename) changesAncestry() bool {
	return m.Entry.IsDirectory() && m.Command.Request.Source.Directory != m.Command.Request.Target.Directory
}

func enqueueRename(txn *statemachine.Txn, rename *PendingRename) {
	queue := kv.GetRecord[RenameQueue](txn, []byte{tableRenameQueue})
	if queue == nil {
		queue = &RenameQueue{}
	}
	queue.Renames = append(queue.Renames, *rename)
	kv.SetRecord(txn, []byte{tableRenameQueue}, queue)
	if len(queue.Renames) == 1 {
		ancestorChecked.Send(txn, rename.Ancestor.Home(), rename)
	}
}

func dequeueRename(txn *statemachine.Txn, _ *wire.Empty) {
	queue := kv.GetRecord[RenameQueue](txn, []byte{tableRenameQueue})
	queue.Renames = queue.Renames[1:]
	kv.SetRecord(txn, []byte{tableRenameQueue}, queue)
	if len(queue.Renames) > 0 {
		ancestorChecked.Send(txn, queue.Renames[0].Ancestor.Home(), &queue.Renames[0])
	}
}

func checkAncestor(txn *statemachine.Txn, rename *PendingRename) {
	ancestor, err := LoadDirectory(txn, rename.Ancestor)
	switch {
	case err != nil:
		decideRename(txn, rename, newFailure(err))
	case ancestor.ID == rename.Entry.Stat.Inode:
		decideRename(txn, rename,
			newFailure(status.Errorf(status.InvalidArgument, "a directory cannot move into its own subtree")))
	case ancestor.ID == model.RootDirectory || ancestor.ID == rename.Command.Request.Source.Directory:
		renameArrived.Send(txn, rename.Command.Request.Target.Directory.Home(), rename)
	default:
		rename.Ancestor = ancestor.Location.Directory
		ancestorChecked.Send(txn, rename.Ancestor.Home(), rename)
	}
}
