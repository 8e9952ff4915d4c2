package state

import "slices"

// An update of a follower usually only repeats write sets, and reads nothing. Its writes then need no index of their
// own, and go from a list to the active overlay.

// warmedWriteCount writes fit into a processor's cache.
const warmedWriteCount = 32

// copiedWrite is a write of another replica. Its key and a small value alias the write set.
type copiedWrite struct {
	pendingWrite
	hash uint32
}

func (t *transaction) addCopiedWrite(key, value []byte, below presence) {
	write := copiedWrite{pendingWrite{key: key, value: value, below: below, isCopied: true}, uint32(t.hashKey(key))}
	if len(t.staged.firstWrites) > 0 {
		t.staged.set(write.hash, write.pendingWrite)
	} else {
		t.copied = append(t.copied, write)
	}
}

// stageCopiedWrites precedes each other access of an update.
func (t *transaction) stageCopiedWrites() {
	if len(t.copied) == 0 {
		return
	}
	for _, write := range t.copied {
		t.staged.set(write.hash, write.pendingWrite)
	}
	t.resetCopiedWrites()
}

func (t *transaction) publishCopiedWrites() {
	for writes := range slices.Chunk(t.copied, warmedWriteCount) {
		t.warmSlots(writes)
		for index := range writes {
			if !writes[index].isVoid() {
				t.active.replace(writes[index].hash, writes[index].pendingWrite)
			}
		}
	}
}

// warmSlots loads the memory that the active overlay has for writes. The loads are independent of each other, so their
// cache misses overlap.
func (t *transaction) warmSlots(writes []copiedWrite) {
	slots, mask := t.active.slots, uint32(len(t.active.slots)-1)
	for index := range writes {
		t.warmedSum += slots[writes[index].hash&mask].hash
	}
	for index := range writes {
		slot := slots[writes[index].hash&mask]
		if slot.hash == writes[index].hash && slot.position != 0 {
			t.warmedSum += uint32(t.active.arena.getEncoded(slot.position)[0])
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
