package session

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// No upload can end while the mutex is held, so each wait below begins before the first one does.
func TestStoredChunksRestartTheTimeoutOfWaitingCalls(t *testing.T) {
	t.Parallel()
	h := newFixture(t, startCluster(t)).addHost()
	opened := h.create(stranger, "scan", forEditing)
	h.write(stranger, opened, 0, "header")
	requireRestart := func(wait func(context.Context) error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		opened.handle.bufferBytes(make([]byte, maxUploadCount*chunkref.MaxSize), 0)
		ctx := h.remote.NewCallContext()
		firstDeadline, _ := ctx.Deadline()
		require.NoError(t, wait(ctx))
		deadline, _ := ctx.Deadline()
		require.True(t, deadline.After(firstDeadline))
	}
	requireRestart(func(ctx context.Context) error { return opened.handle.awaitBufferSpace(ctx, minSegmentBytes) })
	requireRestart(func(ctx context.Context) error { return opened.handle.storeWrites(ctx, 0) })
	require.NoError(t, opened.PublishDraft(stranger))
}
