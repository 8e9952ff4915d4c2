package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestPanicOfAHandlerFailsOnlyItsCall(t *testing.T) {
	f, method := newFixture(t), NewMethod[wire.Empty, wire.Empty](5, "test.panic")
	Handle(f.server.Mux, method, pki.RoleHost|pki.RoleNode,
		func(context.Context, *Conn, *wire.Empty) (*wire.Empty, error) { panic("a defect") })
	f.server.Mux.ServeInline(method.ID)
	for _, role := range []pki.Role{pki.RoleHost, pki.RoleNode} { // on the poller, and on a worker
		conn := f.dialServer(role, "peer")
		_, err := method.Call(t.Context(), conn, &wire.Empty{})
		require.Equal(t, status.Internal, status.GetCode(err))
		require.ErrorContains(t, err, "test.panic panicked: a defect")
		_, err = echoMethod.Call(t.Context(), conn, &errorMessage{})
		require.NoError(t, err)
	}
}
