package remote

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

type chunkObserver struct {
	Observer
	used []chunkref.Ref
}

func (o chunkObserver) ListUsedChunks() []chunkref.Ref { return o.used }

func TestManySavedChunksAreReleasedBeforeTheNextPin(t *testing.T) {
	requests := make(chan *protocol.PinChunksRequest, 2)
	client := connectToHandler(t, mountrpc.PinChunks,
		func(_ context.Context, _ *rpc.Conn, request *protocol.PinChunksRequest) (*wire.Empty, error) {
			requests <- request
			return nil, nil
		})
	var refs []chunkref.Ref
	for index := range byte(earlyReleaseBytes/chunkref.MaxSize + 1) {
		refs = append(refs, chunkref.Ref{Shard: 1, ID: chunkref.ID{index}, Size: chunkref.MaxSize})
		client.RecordChunk(refs[index])
	}
	client.observer, client.terms.PinInterval = chunkObserver{used: refs[:1]}, time.Hour
	go client.keepFiles()
	select {
	case request := <-requests:
		require.ElementsMatch(t, refs[1:], request.Released)
		require.Empty(t, request.Chunks)
	case <-time.After(time.Minute):
		t.Fatal("no chunk was released")
	}
}
