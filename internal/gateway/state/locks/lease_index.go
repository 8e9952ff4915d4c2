package locks

import (
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// The index leads from a lease to the inodes on which it has a lock or a waiter.
//
// Invariant: once indexMarkerKey exists, the index has exactly the rows that listIndexedLeases gives each Record.
// Only cluster version 5 creates that key, and a command of either version then maintains the rows.

const tableLeaseIndex = 0x7b // (none): the index is complete; epoch, inode: indexValue

// anyLease stands for the leases of a Record with pages, so that no change of it needs to read them.
const anyLease model.LeaseEpoch = 0

var (
	indexMarkerKey = []byte{tableLeaseIndex}
	indexValue     = []byte{1}
)

func makeIndexKey(epoch model.LeaseEpoch, inode model.InodeID) []byte {
	return kv.MakeKey(tableLeaseIndex, uint64(epoch), uint64(inode))
}

// listIndexedLeases returns distinct epochs. record may be nil.
func listIndexedLeases(record *Record) (epochs []model.LeaseEpoch) {
	if record == nil {
		return nil
	}
	if len(record.Pages) > 0 || record.Backlog.WaiterCount > 0 {
		return []model.LeaseEpoch{anyLease}
	}
	for _, lock := range record.Held {
		epochs = append(epochs, lock.Epoch)
	}
	for waiter := range waiterQueue(record.Waiters).listWaiters() {
		epochs = append(epochs, waiter.lock.Epoch)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// updateLeaseIndex precedes the write of record, which is nil for a delete.
func updateLeaseIndex(txn *statemachine.Txn, inode model.InodeID, record *Record) {
	if txn.Get(indexMarkerKey) == nil {
		return
	}
	next := listIndexedLeases(record)
	if slices.Contains(next, anyLease) && txn.Get(makeIndexKey(anyLease, inode)) != nil {
		return
	}
	previous := listIndexedLeases(LoadRecord(txn, inode))
	for _, epoch := range previous {
		if !slices.Contains(next, epoch) {
			txn.Delete(makeIndexKey(epoch, inode))
		}
	}
	for _, epoch := range next {
		if !slices.Contains(previous, epoch) {
			txn.Set(makeIndexKey(epoch, inode), indexValue)
		}
	}
}

// CreateLeaseIndex indexes the stored locks, unless the index exists or the cluster version has none.
func CreateLeaseIndex(txn *statemachine.Txn) {
	if txn.ClusterVersion < 5 || txn.Get(indexMarkerKey) != nil {
		return
	}
	for _, lockSet := range LoadAll(txn) {
		for _, epoch := range listIndexedLeases(lockSet.Record) {
			txn.Set(makeIndexKey(epoch, lockSet.File.Inode), indexValue)
		}
	}
	txn.Set(indexMarkerKey, indexValue)
}

// LoadByLease returns each set in which epoch has a lock or a waiter, in the order of LoadAll. It can return others.
func LoadByLease(reader kv.Reader, epoch model.LeaseEpoch) []*Set {
	if reader.Get(indexMarkerKey) == nil {
		return LoadAll(reader)
	}
	var inodes []model.InodeID
	for _, indexed := range []model.LeaseEpoch{anyLease, epoch} {
		prefix := kv.MakeKey(tableLeaseIndex, uint64(indexed))
		kv.ScanPrefix(reader, prefix, func(key, _ []byte) bool {
			inodes = append(inodes, model.InodeID(binary.BigEndian.Uint64(key[len(prefix):])))
			return true
		})
	}
	slices.Sort(inodes)
	var sets []*Set
	for _, inode := range slices.Compact(inodes) {
		sets = append(sets, Load(reader, inode))
	}
	return sets
}
