package keytable

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

// The record of a retained copy's key has only a Mark, and is on the shard that made the copy. So the copy counts in
// that shard's backlog, and a new leader finds it, like any other export.

// MakeRetainedID returns the unique id for the key of a retained copy. It lets GetShard return txn.Shard for that key.
// number must be one that the shard has never used.
func MakeRetainedID(txn *statemachine.Txn, number uint64) uint64 {
	return number*uint64(txn.ShardCount) + uint64(txn.Shard-1)
}

func getRetainedShard(uniqueID uint64, shardCount int) statemachine.ShardID {
	return statemachine.ShardID(uniqueID%uint64(shardCount) + 1)
}

// UnmarkRetainedKey deletes the record of an exported retained copy.
func UnmarkRetainedKey(txn *statemachine.Txn, key string) {
	mark := getRecord(txn, key).Mark
	if mark != nil {
		unindexMark(txn, mark.Class, key)
		txn.Delete(makeRecordKey(key))
	}
}
