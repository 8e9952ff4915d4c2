package remote

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

func TestShardThatAcceptsNoChangeStillAdmitsQueries(t *testing.T) {
	awaitsBucket := make(chan struct{}, 1)
	serveProbe := func(ctx context.Context, _ *rpc.Conn, request *protocol.TraceRequest) (*protocol.TraceReply, error) {
		if !request.AwaitsBucket {
			return &protocol.TraceReply{}, nil
		}
		select {
		case awaitsBucket <- struct{}{}:
		default:
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	client := connectToHandler(t, mountrpc.TraceFiles, serveProbe)
	client.StartShardProbe(model.RootDirectory)
	<-awaitsBucket
	require.NoError(t, client.AwaitShardProbe(model.RootDirectory, true, 10*time.Second))
	require.ErrorContains(t, client.AwaitShardProbe(model.RootDirectory, false, 0), "no contact with the bucket")
}
