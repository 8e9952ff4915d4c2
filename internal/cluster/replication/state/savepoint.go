package state

import "slices"

func (t *transaction) writeKey(key, value []byte) {
	t.stageCopiedWrites()
	hash, below := t.hashKey(key), presenceLikely
	if value != nil && t.staged.findSlot(uint32(hash), key).position == 0 {
		below = t.getPublishedPresence(hash, key)
	}
	t.undoLog = append(t.undoLog, t.staged.set(uint32(hash), pendingWrite{key: key, value: value, below: below}))
}

// getPublishedPresence does not read the database. Most keys are read just before they are written.
func (t *transaction) getPublishedPresence(hash uint64, key []byte) presence {
	value, isActive := t.active.findValue(hash, key)
	if isActive && value == nil {
		return presenceAbsent
	} else if isActive {
		return presenceLikely
	}
	_, isFlushing := t.flushing.findValue(hash, key)
	if isFlushing {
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

// RevertTo implements kv.Reverter.
func (t *transaction) RevertTo(savepoint int) {
	for _, undo := range slices.Backward(t.undoLog[savepoint:]) {
		t.staged.undoWrite(undo)
	}
	t.discardUndoFrom(savepoint)
}

func (t *transaction) discardUndoFrom(savepoint int) { t.undoLog = t.undoLog[:savepoint] }
