package state

// An update of a follower usually only repeats write sets, and reads nothing. Its writes then need no index of their
// own, and go from a list to the active overlay.

// warmedWriteCount writes fit into a processor's cache.
const warmedWriteCount = 32

// copiedWrite is a write of another replica. Its key aliases the write set.
type copiedWrite struct {
	key, value []byte
	hash       uint64
	below      presence
}

func (t *transaction) addCopiedWrite(key, value []byte, below presence) {
	hash := t.hashKey(key)
	if len(t.staged.writes) > 0 {
		t.stageWrite(hash, key, value, below).write.isCopied = true
	} else {
		t.copied = append(t.copied, copiedWrite{key, t.ownValue(value), hash, below})
	}
}

// stageCopiedWrites precedes each other access of an update.
func (t *transaction) stageCopiedWrites() {
	if len(t.copied) == 0 {
		return
	}
	for _, write := range t.copied {
		t.staged.set(write.hash, write.key, write.value, write.below).write.isCopied = true
	}
	t.resetCopiedWrites()
}

func (t *transaction) publishCopiedWrites() {
	for index := range t.copied {
		if index%warmedWriteCount == 0 {
			t.warmSlots(t.copied[index:min(index+warmedWriteCount, len(t.copied))])
		}
		write := &t.copied[index]
		if write.value != nil || write.below != presenceAbsent {
			t.active.set(write.hash, write.key, write.value, write.below).write.isCopied = true
		}
	}
}

// warmSlots loads the memory that the active overlay has for writes. The loads are independent of each other, so their
// cache misses overlap.
func (t *transaction) warmSlots(writes []copiedWrite) {
	slots, mask := t.active.slots, uint64(len(t.active.slots)-1)
	for index := range writes {
		t.warmedSum += slots[writes[index].hash&mask].hash
	}
	for index := range writes {
		slot := &slots[writes[index].hash&mask]
		if slot.hash == writes[index].hash && slot.write != nil && len(slot.write.key) > 0 {
			t.warmedSum += uint64(slot.write.key[0])
		}
	}
}

func (t *transaction) resetCopiedWrites() {
	clear(t.copied)
	t.copied = t.copied[:0]
	if cap(t.copied) > maxReusedWriteCount {
		t.copied = nil
	}
}
