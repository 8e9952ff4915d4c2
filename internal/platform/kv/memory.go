package kv

import "github.com/google/btree"

type pair struct {
	key   string
	value []byte
}

// Memory is a Txn without a disk, for simulations. It is not safe for concurrent use.
type Memory struct{ tree *btree.BTreeG[pair] }

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{btree.NewG(8, func(a, b pair) bool { return a.key < b.key })}
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory { return &Memory{m.tree.Clone()} }

// Get implements Reader.
func (m *Memory) Get(key []byte) []byte {
	found, _ := m.tree.Get(pair{key: string(key)})
	return found.value
}

// Scan implements Reader.
func (m *Memory) Scan(start, end []byte, visit func(key, value []byte) bool) {
	m.tree.AscendGreaterOrEqual(pair{key: string(start)}, func(item pair) bool {
		return (end == nil || item.key < string(end)) && visit([]byte(item.key), item.value)
	})
}

// Set implements Txn.
func (m *Memory) Set(key, value []byte) { m.tree.ReplaceOrInsert(pair{string(key), value}) }

// Delete implements Txn.
func (m *Memory) Delete(key []byte) { m.tree.Delete(pair{key: string(key)}) }

// AvailableBuffer implements Txn.
func (*Memory) AvailableBuffer() []byte { return nil }
