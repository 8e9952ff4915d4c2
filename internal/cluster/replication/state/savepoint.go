package state

// undoRecord reverts one write of the running Partition.Update.
type undoRecord struct {
	write *pendingWrite
	// previous is the value that write had, unless isNew says that the active overlay lacked the key.
	previous []byte
	isNew    bool
}

func (t *transaction) writeKey(key, value []byte) {
	t.undoLog = append(t.undoLog, t.active.set(key, value))
}

// GetSavepoint implements kv.Reverter.
func (t *transaction) GetSavepoint() int { return len(t.undoLog) }

// RevertTo implements kv.Reverter. Only here is an older layer read, so a write costs no lookup.
func (t *transaction) RevertTo(savepoint int) {
	for index := len(t.undoLog) - 1; index >= savepoint; index-- {
		undo := t.undoLog[index]
		key := []byte(undo.write.key)
		if undo.isNew {
			undo.previous = t.getBelowActive(key)
		}
		t.active.set(key, undo.previous)
	}
	t.discardUndoFrom(savepoint)
}

func (t *transaction) discardUndoFrom(savepoint int) {
	clear(t.undoLog[savepoint:])
	t.undoLog = t.undoLog[:savepoint]
}
