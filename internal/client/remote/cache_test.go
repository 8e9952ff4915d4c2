package remote

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheRecyclesABlockOnceItIsEvictedAndUnused(t *testing.T) {
	var recycled []string
	blocks := newCache(0) // It keeps only the newest block.
	blocks.recycle = func(data []byte) { recycled = append(recycled, string(data)) }
	loadBlock := func(offset uint64, data string, ownsData bool) *cacheEntry {
		entry, isNew := blocks.reserveBlock(cacheKey{offset: offset, length: uint64(len(data))})
		require.True(t, isNew)
		blocks.finishBlock(entry, []byte(data), ownsData, nil)
		return entry
	}
	used := loadBlock(0, "used", true)
	_, isNew := blocks.reserveBlock(used.key)
	require.False(t, isNew)
	blocks.releaseBlock(used)
	blocks.releaseBlock(loadBlock(1, "shared", false))
	blocks.releaseBlock(loadBlock(2, "unused", true))
	require.Empty(t, recycled)
	newest := loadBlock(3, "newest", true)
	blocks.releaseBlock(newest)
	blocks.releaseBlock(used)
	require.Equal(t, []string{"unused", "used"}, recycled)
	require.Equal(t, newest.byteCount, blocks.byteCount)
}
