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

func TestCommandSeesTheCopiedWritesOfItsBatch(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	leader, follower := store.OpenPartition(1, Metadata{}), store.OpenPartition(2, Metadata{})
	defer leader.Close()
	defer follower.Close()
	runCommand := func(txn kv.Txn, index int) {
		kv.Increment(txn, []byte{0})
		deletedCount := kv.DeletePrefix(txn, []byte{1}, 2)
		kv.SetUint64(txn, []byte{1, byte(index)}, uint64(deletedCount))
	}
	const commandCount = 4
	for receivedMask := range 1 << commandCount {
		var writeSets [commandCount][]byte
		leader.UpdateEach(commandCount, func(index int, txn kv.Txn, _ *Metadata) {
			runCommand(txn, index)
			writeSets[index] = AppendWrites(nil, txn, nil)
		}, func() {})
		follower.UpdateEach(commandCount, func(index int, txn kv.Txn, _ *Metadata) {
			if receivedMask&(1<<index) != 0 {
				ApplyWrites(txn, writeSets[index], nil)
			} else {
				runCommand(txn, index)
			}
		}, func() {})
		leader.Read(func(expected kv.Reader) {
			follower.Read(func(actual kv.Reader) {
				require.Equal(t, listPairs(expected, nil, nil, 0), listPairs(actual, nil, nil, 0), receivedMask)
			})
		})
	}
}
