package guards

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestSaveOfACollectedChunkFailsAfterTheFileMovedToAnotherShard(t *testing.T) {
	h := newHost(t, startCluster(t), pki.Identity{Name: "host"})
	source, file := h.createTree("source")
	target := source
	for index := 0; target.Inode.Home() == source.Inode.Home(); index++ {
		target = h.createEntry(model.RootDirectory, fmt.Sprint("target", index), model.KindDirectory)
	}
	stored := mustCall(h, mountrpc.WriteChunk, &protocol.WriteChunkRequest{Directory: source.Inode, Data: []byte("next")})
	// Collection leaves no trace of a chunk, so one that never existed is equivalent.
	collected := &chunkref.Ref{Shard: stored.Shard, ID: chunkref.ID{1}, Size: stored.Size}
	moved := model.FileRef{Location: model.Location{Directory: target.Inode, Name: "file"}, Inode: file.Inode}
	mustCall(h, mountrpc.Rename, &protocol.RenameRequest{ID: h.nextID(), Source: file.Location, Target: moved.Location})

	for _, reference := range []model.FileRef{file, moved} {
		save := h.newSave(reference, model.Extent{Length: 4, Chunk: collected})
		save.Base = 1
		assertRefused(h, status.DataLoss, mountrpc.Save, save)
	}
	conflicting := h.newSave(moved, model.Extent{Offset: 4, Length: 4, Data: []byte("tail")})
	conflicting.BaseSize, conflicting.Retained = 4, 4
	conflicting.BaseSnapshot = &model.Snapshot{
		Stat: model.Stat{Size: 4}, Extents: model.Extents{{Length: 4, Chunk: collected}},
	}
	assertRefused(h, status.DataLoss, mountrpc.Save, conflicting)

	save := h.newSave(file, model.Extent{Length: 4, Chunk: stored})
	save.Base = 1
	require.EqualValues(t, 2, mustCall(h, mountrpc.Save, save).Snapshot.Stat.Revision)
}
