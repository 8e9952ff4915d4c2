package state

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newDetachedTransaction() *transaction {
	store := &Store{ctx: context.Background(), cache: newReadCache(1 << 20)}
	return &store.OpenPartition(1, Metadata{}).updater
}

func TestWriteSetRestoresValuesFromTheEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, isRandom := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}), rapid.Bool().Draw(t, "isRandom")
		drawBytes := func(maxLength int) []byte {
			data := make([]byte, rapid.IntRange(0, maxLength).Draw(t, "length"))
			if isRandom {
				_, _ = random.Read(data)
			}
			return data
		}
		leader, follower := newDetachedTransaction(), newDetachedTransaction()
		var entry []byte
		keys := rapid.SliceOfN(rapid.ByteRange(0, 5), 1, 8).Draw(t, "keys")
		for _, key := range keys {
			content := drawBytes(60_000)
			entry = slices.Concat(entry, drawBytes(200), content)
			leader.Set([]byte{key}, slices.Concat(drawBytes(2000), content, drawBytes(2000)))
		}
		ApplyWrites(follower, AppendWrites(nil, leader, entry), entry)
		clear(entry)
		for _, key := range keys {
			require.Equal(t, leader.Get([]byte{key}), follower.Get([]byte{key}))
		}
	})
}

func TestWriteSetOmitsBytesOfTheEntry(t *testing.T) {
	content, txn := make([]byte, 16<<10), newDetachedTransaction()
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for range 10 {
		txn.Set([]byte("key"), slices.Concat([]byte("record"), content, []byte("attributes")))
	}
	require.Less(t, len(AppendWrites(nil, txn, slices.Concat([]byte("command"), content))), 3*spanBlockBytes)
}
