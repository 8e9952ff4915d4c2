package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func scanPairs(reader Reader, start, end []byte, limit int) (pairs []pair) {
	reader.Scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, pair{string(key), value})
		return len(pairs) < limit
	})
	return pairs
}

func TestOverlayEqualsACopyOfItsBase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, base := rapid.SliceOfN(rapid.ByteRange(0, 9), 1, 1), NewMemory()
		for _, key := range rapid.SliceOf(keys).Draw(t, "base") {
			base.Set(key, []byte("base"))
		}
		overlay, expected, original := NewOverlay(base), base.Clone(), scanPairs(base, nil, nil, 10)
		for step := range 20 {
			key, isDeletion := keys.Draw(t, "key"), rapid.Bool().Draw(t, "deletion")
			for _, txn := range []Txn{overlay, expected} {
				if txn.Set(key, []byte{byte(step)}); isDeletion {
					txn.Delete(key)
				}
			}
			start, end, limit := keys.Draw(t, "start"), keys.Draw(t, "end"), rapid.IntRange(1, 10).Draw(t, "limit")
			require.Equal(t, expected.Get(start), overlay.Get(start))
			require.Equal(t, scanPairs(expected, start, end, limit), scanPairs(overlay, start, end, limit))
		}
		require.Equal(t, original, scanPairs(base, nil, nil, 10))
	})
}
