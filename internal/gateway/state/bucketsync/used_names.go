package bucketsync

import (
	"encoding/binary"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple UsedNames

const (
	tableUsedNames = 0x5b // time and Raft index of the command: UsedNames

	// UsedNamesLifetime exceeds the time until the gateway that has stored a name checks it.
	UsedNamesLifetime = time.Minute
)

// UsedNames is a batch of names and listings whose check for lost events is queued in the memory of a gateway.
// They can be on any shard. A new leader of the shard that stores them checks them again.
type UsedNames struct {
	Locations []model.Location
	// Position orders the batches of a shard. StoreUsedNames ignores it.
	Position []byte
}

var (
	// StoreUsedNames adds a batch unless it is empty, and deletes those older than UsedNamesLifetime.
	StoreUsedNames = statemachine.NewCommand[UsedNames, wire.Empty](1064, "namespace.store_used_names")
	// GetNextUsedNames returns the batch after the Position of its request, or one without Locations.
	GetNextUsedNames = statemachine.NewQuery[UsedNames, UsedNames](1065, "namespace.get_next_used_names")
)

// GetStoreTime returns when the batch at Position was stored.
func (n *UsedNames) GetStoreTime() time.Time {
	return time.Unix(0, int64(binary.BigEndian.Uint64(n.Position)))
}

func storeUsedNames(txn *statemachine.Txn, batch *UsedNames) (*wire.Empty, error) {
	var expiredKeys [][]byte
	end := kv.MakeKey(tableUsedNames, uint64(max(txn.Time-int64(UsedNamesLifetime), 0)))
	txn.Scan([]byte{tableUsedNames}, end, func(key, _ []byte) bool {
		expiredKeys = append(expiredKeys, slices.Clone(key))
		return true
	})
	for _, key := range expiredKeys {
		txn.Delete(key)
	}
	if len(batch.Locations) > 0 {
		key := kv.MakeKey(tableUsedNames, uint64(txn.Time), txn.Index)
		kv.SetRecord(txn, key, &UsedNames{Locations: batch.Locations})
	}
	return nil, nil
}

func getNextUsedNames(view *statemachine.View, after *UsedNames) (batch *UsedNames, err error) {
	start := slices.Concat([]byte{tableUsedNames}, after.Position, []byte{0})
	view.Scan(start, []byte{tableUsedNames + 1}, func(key, value []byte) bool {
		batch = kv.DecodeRecord[UsedNames](value)
		batch.Position = slices.Clone(key[1:])
		return false
	})
	return batch, nil
}
