package statemachine

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// PinReason says why a row must stay resident, in words for an operator. It is empty for an evictable row.
type PinReason string

const (
	// PinnedByOtherRows keeps a row until some evictable rows have been evicted. It is not reported.
	PinnedByOtherRows PinReason = "other rows"
	// PinnedByTable is the reason of each row outside the paged tables.
	PinnedByTable PinReason = "leases, locks and recent changes"
)

// LeaderTime has the fields of a LogPosition that measure ages.
type LeaderTime struct {
	Term   uint64
	Uptime int64
}

// Residents has the resident rows of a shard at one time.
type Residents struct {
	kv.Reader
	LeaderTime
}

// PinRule examines one row. Only a leader asks it, so a row that is pinned during its upload can still be evicted.
type PinRule func(resident *Residents, key, value []byte) PinReason

// PinNoRow is the PinRule of a table whose rows can all be evicted.
func PinNoRow(*Residents, []byte, []byte) PinReason { return "" }

// AddPagedTable permits the eviction of the rows of table that rule does not pin. No command may then scan a range of
// that table whose length has no bound.
func (r *Registry) AddPagedTable(table byte, rule PinRule) {
	if table <= tableWriteBarrier || table == 0xff {
		panic("the paged tables must lie between the page index and table 0xff")
	}
	if !r.HasPagedTables() {
		r.pinRules[tablePage] = PinNoRow
		registerEviction(r)
	}
	r.pinRules[table] = rule
}

// HasPagedTables reports whether AddPagedTable has been called.
func (r *Registry) HasPagedTables() bool { return r.isPaged(tablePage) }

func (r *Registry) isPaged(table byte) bool { return r.pinRules[table] != nil }

func (r *Registry) getPinReason(resident *Residents, key, value []byte) PinReason {
	if !r.isPaged(key[0]) {
		return PinnedByTable
	}
	return r.pinRules[key[0]](resident, key, value)
}

// findLastPagedTable examines the tables in [start, end). A scan that begins in the page index ends there.
func (r *Registry) findLastPagedTable(start, end []byte) (table byte, exists bool) {
	if len(start) == 0 || start[0] <= tableWriteBarrier {
		return tablePage, len(start) > 0 && start[0] == tablePage
	}
	table = 0xfe
	if len(end) == 1 {
		table = end[0] - 1
	} else if len(end) > 1 {
		table = end[0]
	}
	for ; table >= start[0]; table-- {
		if r.isPaged(table) {
			return table, true
		}
	}
	return 0, false
}

// Usage is a leader's knowledge of the rows that operations have used in the current and the previous generation. It
// can take an unused row for a used one. It is safe for concurrent use, and a nil Usage records nothing.
type Usage struct {
	// generations is nil until the first StartGeneration, so that a shard far below its limit spends nothing.
	generations atomic.Pointer[[2]*usageGeneration]
}

type usageGeneration struct {
	// words is a bit set of the hashes of keys. Its length is a power of 2.
	words     []atomic.Uint32
	holdCount atomic.Int64
}

func (g *usageGeneration) locateBit(hash uint64) (word *atomic.Uint32, mask uint32) {
	return &g.words[hash>>5&uint64(len(g.words)-1)], 1 << (hash & 31)
}

func (u *Usage) getGenerations() *[2]*usageGeneration {
	if u == nil {
		return nil
	}
	return u.generations.Load()
}

func (u *Usage) markKey(key []byte) {
	generations := u.getGenerations()
	if generations == nil {
		return
	}
	word, mask := generations[0].locateBit(xxhash.Sum64(key))
	if word.Load()&mask == 0 { // A popular row then shares its cache line between the processors.
		word.Or(mask)
	}
}

// IsUsed reports whether key has been read or written in either generation.
func (u *Usage) IsUsed(key []byte) bool {
	generations := u.getGenerations()
	if generations == nil {
		return true
	}
	hash := xxhash.Sum64(key)
	current, currentMask := generations[0].locateBit(hash)
	previous, previousMask := generations[1].locateBit(hash)
	return current.Load()&currentMask != 0 || previous.Load()&previousMask != 0
}

// StartGeneration forgets the previous generation, unless that has a hold. wordCount is a power of 2.
func (u *Usage) StartGeneration(wordCount int) {
	generations := u.generations.Load()
	if generations != nil && generations[1].holdCount.Load() > 0 {
		return
	}
	current := &usageGeneration{words: make([]atomic.Uint32, wordCount)}
	next := [2]*usageGeneration{current, current}
	if generations != nil {
		next[1] = generations[0]
	}
	u.generations.Store(&next)
}

// HoldUses keeps every later use in force until release. So a command that needs several loads makes progress.
func (u *Usage) HoldUses() (release func()) {
	generations := u.getGenerations()
	if generations == nil {
		return func() {}
	}
	generations[0].holdCount.Add(1)
	return func() { generations[0].holdCount.Add(-1) }
}
