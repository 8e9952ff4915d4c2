package remote

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// connectToHandler returns a Client without a lease, whose only gateway serves method with handler.
func connectToHandler[Request, Response any](
	t *testing.T, method rpc.Method[Request, Response],
	handler func(context.Context, *rpc.Conn, *Request) (*Response, error),
) *Client {
	cluster := shardtest.Start(t, shardtest.Options{NodeCount: 1, Register: func(*statemachine.Registry) {},
		Setup: func(node *shard.Node) func(context.Context) {
			rpc.Handle(node.Mux(), method, pki.RoleHost, handler)
			return nil
		}})
	client := &Client{ctx: t.Context(), router: cluster.NewRouter(pki.Identity{Role: pki.RoleHost, Name: "host"}, nil)}
	require.NoError(t, client.router.Connect(t.Context()))
	return client
}

func TestNameIsReportedAgainOnlyAfterItsUnansweredReport(t *testing.T) {
	reports, released := make(chan []model.Location, 8), make(chan struct{})
	serveSlowly := func(ctx context.Context, _ *rpc.Conn, report *protocol.UsedNames) (*wire.Empty, error) {
		reports <- report.Locations
		select {
		case <-released:
		case <-ctx.Done():
		}
		return nil, nil
	}
	client := connectToHandler(t, mountrpc.ReportUsedNames, serveSlowly)
	popular := model.Location{Directory: model.RootDirectory, Name: "popular"}
	other := model.Location{Directory: model.RootDirectory, Name: "other"}

	require.True(t, client.recordUsedName(popular))
	require.Equal(t, []model.Location{popular}, <-reports)
	require.True(t, client.recordUsedName(popular))
	require.True(t, client.recordUsedName(other))
	require.Equal(t, []model.Location{other}, <-reports)
	close(released)
	require.Equal(t, []model.Location{popular}, <-reports)
}
