package reads

// maxTransferredCount bounds the entries that a takeover copies, each of which adds 0.2 µs to its pause.
const maxTransferredCount = 1 << 18

// GetSeed returns the variable that must have the same value wherever a Table is used.
func GetSeed() *uint64 { return &keySeed }

// Shrink precedes a takeover. It forgets what a table of maxTransferredCount entries would have.
func (t *Table) Shrink() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.usedCount > maxTransferredCount {
		t.evictSegment()
	}
}
