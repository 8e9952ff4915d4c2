package state

// undoRecord reverts one write of the running Partition.Update.
type undoRecord struct {
	write *pendingWrite
	// previous is the value that write had, unless isNew says that the staged overlay lacked the key.
	previous []byte
	isNew    bool
}

func (t *transaction) writeKey(key, value []byte) {
	t.stageCopiedWrites()
	hash := t.hashKey(key)
	undo := t.stageWrite(hash, key, value, presenceLikely)
	if undo.isNew && value != nil {
		undo.write.below = t.getPublishedPresence(hash, key)
	}
	t.undoLog = append(t.undoLog, undo)
}

// getPublishedPresence does not read the database. Most keys are read just before they are written.
func (t *transaction) getPublishedPresence(hash uint64, key []byte) presence {
	write := t.active.findWrite(hash, key)
	if write != nil && write.value == nil {
		return presenceAbsent
	} else if write != nil {
		return presenceLikely
	}
	if t.flushing.findWrite(hash, key) != nil {
		return presenceUnknown
	}
	if t.filters.isAbsent(hash, key) {
		return presenceAbsent
	}
	switch value, isCached := t.store.cache.get(t.serial, hash, key); {
	case !isCached:
		return presenceUnknown
	case value == nil:
		return presenceAbsent
	}
	return presenceLikely
}

// GetSavepoint implements kv.Reverter.
func (t *transaction) GetSavepoint() int { return len(t.undoLog) }

// RevertTo implements kv.Reverter. Only here does a write cost a lookup in the database.
func (t *transaction) RevertTo(savepoint int) {
	for index := len(t.undoLog) - 1; index >= savepoint; index-- {
		undo := t.undoLog[index]
		hash, key := undo.write.hash, undo.write.key
		if undo.isNew {
			undo.previous = t.getPublished(hash, key)
		}
		t.stageWrite(hash, key, undo.previous, presenceLikely)
	}
	t.discardUndoFrom(savepoint)
}

func (t *transaction) discardUndoFrom(savepoint int) {
	clear(t.undoLog[savepoint:])
	t.undoLog = t.undoLog[:savepoint]
}
