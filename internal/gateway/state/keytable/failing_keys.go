package keytable

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FailingKey FailingKeys

const tableFailingKeys = 0x4e // FailingKeys

// FailingKey is a key whose import or export has failed since StartTime, in Unix nanoseconds.
type FailingKey struct {
	Key       string
	StartTime int64
	IsExport  bool
}

// FailingKeys has the oldest failures of a shard, so that the next leader does not take it for synchronized.
type FailingKeys struct{ Keys []FailingKey }

// StoreFailingKeys replaces the stored list. It needs cluster version 5.
var StoreFailingKeys = statemachine.NewCommand[FailingKeys, wire.Empty](1764, "keytable.store_failing_keys")

func storeFailingKeys(txn *statemachine.Txn, list *FailingKeys) (*wire.Empty, error) {
	if len(list.Keys) == 0 {
		txn.Delete([]byte{tableFailingKeys})
	} else {
		kv.SetRecord(txn, []byte{tableFailingKeys}, list)
	}
	return nil, nil
}

// LoadFailingKeys returns the stored list.
func LoadFailingKeys(reader kv.Reader) []FailingKey {
	if list := kv.GetRecord[FailingKeys](reader, []byte{tableFailingKeys}); list != nil {
		return list.Keys
	}
	return nil
}
