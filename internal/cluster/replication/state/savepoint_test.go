package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// runRandomCommand makes the same writes, savepoints and reversions in txn and in model.
func runRandomCommand(t *rapid.T, txn kv.Txn, model *kv.UndoTxn) {
	valueLengths := rapid.SampledFrom([]int{0, 0, 1, 7, maxArenaValueBytes, maxArenaValueBytes + 1})
	reverter, savepoints := txn.(kv.Reverter), [][2]int{}
	for step := range rapid.IntRange(0, 60).Draw(t, "step count") {
		key := []byte{rapid.ByteMax(1).Draw(t, "table"), rapid.ByteMax(20).Draw(t, "key")}
		switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
		case action == 7:
			savepoints = append(savepoints, [2]int{reverter.GetSavepoint(), model.GetSavepoint()})
		case action == 8 && len(savepoints) > 0:
			last := savepoints[len(savepoints)-1]
			savepoints = savepoints[:len(savepoints)-1]
			reverter.RevertTo(last[0])
			model.RevertTo(last[1])
		case action == 9:
			require.Equal(t, listPairs(model, key, nil, 0), listPairs(txn, key, nil, 0))
		default:
			value := bytes.Repeat([]byte{byte(step)}, valueLengths.Draw(t, "value length"))
			for _, target := range []kv.Txn{txn, model} {
				if len(value) == 0 {
					target.Delete(key)
				} else {
					target.Set(key, value)
				}
			}
		}
		require.Equal(t, model.Get(key), txn.Get(key))
	}
}

func TestWriteSetsOfPartlyRevertedCommandsAgreeWithModel(t *testing.T) {
	store, _ := openStore(t, vfs.NewMem())
	defer store.Close()
	var lastID uint32
	rapid.Check(t, func(t *rapid.T) {
		lastID += 2
		leader, follower := store.OpenPartition(lastID-1, Metadata{}), store.OpenPartition(lastID, Metadata{})
		defer leader.Close()
		defer follower.Close()
		model := &kv.UndoTxn{Txn: kv.NewMemory()}
		for range 4 {
			writeSets := make([][]byte, rapid.IntRange(1, 3).Draw(t, "entry count"))
			leader.UpdateEach(len(writeSets), func(index int, txn kv.Txn, _ *Metadata) {
				runRandomCommand(t, txn, model)
				writeSets[index] = AppendWrites(nil, txn, nil)
			}, func() {})
			follower.UpdateEach(len(writeSets), func(index int, txn kv.Txn, _ *Metadata) {
				ApplyWrites(txn, writeSets[index], nil)
			}, func() {})
			for _, partition := range []*Partition{leader, follower} {
				if rapid.Bool().Draw(t, "flushes") {
					partition.Flush()
				}
				partition.Read(func(reader kv.Reader) {
					require.Equal(t, listPairs(model, nil, nil, 0), listPairs(reader, nil, nil, 0))
				})
			}
		}
	})
}
