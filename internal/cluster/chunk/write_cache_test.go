package chunk

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

func TestWriteCacheKeepsTheNewestChunksWithinItsCapacity(t *testing.T) {
	const chunkCount, cachedCount, size = 10, 3, 1000
	makeRef := func(index byte) chunkref.Ref { return chunkref.Ref{ID: chunkref.ID{index}, Size: size} }
	var store Store
	store.EnableWriteCache(cachedCount * getCachedSize(makeRef(0)))
	for index := range byte(chunkCount) {
		for range 2 {
			store.cache.addChunk(makeRef(index), append([]byte{0xff}, bytes.Repeat([]byte{index}, size-1)...))
		}
	}
	for index := range byte(chunkCount) {
		var expected []byte
		if index >= chunkCount-cachedCount {
			expected = []byte{index, index}
		}
		require.Equal(t, expected, store.cache.findRange(&loadRequest{makeRef(index), 1, 2}), "chunk %d", index)
	}
}
