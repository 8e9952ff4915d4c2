package kv

import "slices"

// UndoTxn makes any Txn a Reverter, at the cost of a read for each write.
type UndoTxn struct {
	Txn
	// previous has a nil value for a key that was absent.
	previous []pair
}

// Set implements Txn.
func (u *UndoTxn) Set(key, value []byte) {
	u.previous = append(u.previous, pair{string(key), u.Get(key)})
	u.Txn.Set(key, value)
}

// Delete implements Txn.
func (u *UndoTxn) Delete(key []byte) {
	u.previous = append(u.previous, pair{string(key), u.Get(key)})
	u.Txn.Delete(key)
}

// GetSavepoint implements Reverter.
func (u *UndoTxn) GetSavepoint() int { return len(u.previous) }

// RevertTo implements Reverter.
func (u *UndoTxn) RevertTo(savepoint int) {
	for _, write := range slices.Backward(u.previous[savepoint:]) {
		if write.value == nil {
			u.Txn.Delete([]byte(write.key))
		} else {
			u.Txn.Set([]byte(write.key), write.value)
		}
	}
	u.previous = u.previous[:savepoint]
}
