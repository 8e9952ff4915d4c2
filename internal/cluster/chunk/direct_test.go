package chunk

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

func TestChunksAroundTheTransferSizeReadBack(t *testing.T) {
	files, err := openFileStore(vfs.Default, t.TempDir())
	require.NoError(t, err)
	// With transferBytes-1, the checksums span two transfers.
	for _, size := range []uint32{
		1, minDirectBytes + 1, transferBytes - 1, transferBytes, transferBytes + 1, chunkref.MaxSize,
	} {
		for _, bypassCache := range []bool{false, true} {
			ref, data := chunkref.Ref{Shard: 1, Size: size}, make([]byte, size)
			rand.Read(data)
			require.NoError(t, files.writeChunk(ref, data, bypassCache))
			stored, err := files.readRange(ref, 0, uint64(size))
			require.NoError(t, err)
			require.Equal(t, data, stored)
			require.Len(t, files.buffers, transferCount)
		}
	}
}

func TestChunkWrittenThroughAShortQueueReadsBack(t *testing.T) {
	files, err := openFileStore(vfs.Default, t.TempDir())
	require.NoError(t, err)
	(&Store{files: files}).ShortenDiskQueue()
	ref, data := chunkref.Ref{Shard: 1, Size: transferBytes - 1}, make([]byte, transferBytes-1)
	rand.Read(data)
	require.NoError(t, files.writeChunk(ref, data, true))
	stored, err := files.readRange(ref, 0, uint64(ref.Size))
	require.NoError(t, err)
	require.Equal(t, data, stored)
}
