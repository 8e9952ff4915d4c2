package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func TestFollowerThatCopiesSomeWriteSetsAgreesWithModel(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SliceOfN(rapid.ByteMax(4), 1, 1), 5, 5)
	rapid.Check(t, func(t *rapid.T) {
		store, _ := openStore(t, vfs.NewMem())
		defer store.Close()
		leader, follower, model := store.OpenPartition(1, Metadata{}), store.OpenPartition(2, Metadata{}), kv.NewMemory()
		defer leader.Close()
		defer follower.Close()
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				written, isReceived := keys.Draw(t, "keys"), rapid.Bool().Draw(t, "is received")
				runCommand := func(txn kv.Txn, _ *Metadata) {
					if reverter, canRevert := txn.(kv.Reverter); canRevert {
						kv.Increment(txn, written[0])
						reverter.RevertTo(0)
					}
					txn.Delete(written[1])
					kv.Increment(txn, written[2])
					kv.SetUint64(txn, written[3], 7)
					txn.Delete(written[4])
				}
				runCommand(model, nil)
				var writes []byte
				leader.Update(func(txn kv.Txn, _ *Metadata) {
					runCommand(txn, nil)
					writes = AppendWrites(nil, txn, nil)
				})
				if isReceived {
					runCommand = func(txn kv.Txn, _ *Metadata) { ApplyWrites(txn, writes, nil) }
				}
				follower.Update(runCommand)
			},
			"flush leader":   func(*rapid.T) { leader.Flush() },
			"flush follower": func(*rapid.T) { follower.Flush() },
			"": func(t *rapid.T) {
				for _, partition := range []*Partition{leader, follower} {
					partition.Read(func(reader kv.Reader) {
						require.Equal(t, listPairs(model, nil, nil, 0), listPairs(reader, nil, nil, 0))
						require.Equal(t, model.Get([]byte{0}), reader.Get([]byte{0}))
					})
				}
			},
		})
	})
}
