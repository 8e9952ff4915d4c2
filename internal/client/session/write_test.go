package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// addChunkWrites gives a draft byteCount sequential bytes in full chunks, without their upload. It checks the limit of
// writes after each, as WriteAt does. No chunk exists, so a rewrite fails.
func addChunkWrites(t *testing.T, byteCount uint64) (err error) {
	t.Parallel()
	h := newFixture(t, startCluster(t)).addHost()
	h.saveFile("large", "")
	draft := h.open(parent, "large", forEditing).handle
	h.mutex.Lock()
	defer h.mutex.Unlock()
	defer draft.fail(errClosed)
	for offset := uint64(0); offset < byteCount && err == nil; offset += chunkref.MaxSize {
		segment := &handle.Segment{Chunk: &chunkref.Ref{}}
		draft.Write(handle.Write{Offset: offset, Length: chunkref.MaxSize, Segment: segment}, 0)
		draft.writing.fullCount++
		err = draft.compactWrites()
	}
	return err
}

func TestSequentialWriteOf384GiBIsNeverRewritten(t *testing.T) {
	require.NoError(t, addChunkWrites(t, 384<<30))
}

func TestKnownBugOneSaveCannotWriteOver384GiB(t *testing.T) {
	err := addChunkWrites(t, 385<<30)
	require.True(t, err == nil || status.Is(err, status.TooLarge), "%v", err)
	devclustertest.ExpectViolation(t, "size of one save", err)
}

func TestKnownBugWriteBacksOfOver128MiBDuringAnOutageFailTheirHandle(t *testing.T) {
	t.Parallel()
	h := newFixture(t, startCluster(t)).addHost()
	h.saveFile("table", "old")
	mapped := h.open(parent, "table", forEditing).handle
	h.mutex.Lock()
	defer h.mutex.Unlock()
	defer mapped.fail(errClosed)
	pages := make([]byte, 129<<20)
	err := mapped.delayStores(writeBack{pages: pages, previous: pages})
	require.True(t, err == nil || status.Is(err, status.DataLoss), "%v", err)
	devclustertest.ExpectViolation(t, "write-backs during an outage", err)
}
