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

func (m *Move) changesAncestry() bool {
	return m.Entry.isDirectory() && m.Command.Request.Source.Directory != m.Command.Request.Target.Directory
}

func enqueueMove(txn *statemachine.Txn, move *Move) {
	queue := kv.GetRecord[MoveQueue](txn, []byte{tableMoveQueue})
	if queue == nil {
		queue = &MoveQueue{}
	}
	queue.Moves = append(queue.Moves, *move)
	kv.SetRecord(txn, []byte{tableMoveQueue}, queue)
	if len(queue.Moves) == 1 {
		ancestorChecked.Send(txn, move.Ancestor.Home(), move)
	}
}

func dequeueMove(txn *statemachine.Txn, _ *wire.Empty) {
	queue := kv.GetRecord[MoveQueue](txn, []byte{tableMoveQueue})
	queue.Moves = queue.Moves[1:]
	kv.SetRecord(txn, []byte{tableMoveQueue}, queue)
	if len(queue.Moves) > 0 {
		ancestorChecked.Send(txn, queue.Moves[0].Ancestor.Home(), &queue.Moves[0])
	}
}

func checkAncestor(txn *statemachine.Txn, move *Move) {
	ancestor, err := getDirectory(txn, move.Ancestor)
	switch {
	case err != nil:
		decideMove(txn, move, newFailure(err))
	case ancestor.ID == move.Entry.Stat.Inode:
		decideMove(txn, move, newFailure(status.Errorf(status.InvalidArgument, "a directory cannot move into its own subtree")))
	case ancestor.ID == model.RootDirectory || ancestor.ID == move.Command.Request.Source.Directory:
		moveArrived.Send(txn, move.Command.Request.Target.Directory.Home(), move)
	default:
		move.Ancestor = ancestor.Location.Directory
		ancestorChecked.Send(txn, move.Ancestor.Home(), move)
	}
}
