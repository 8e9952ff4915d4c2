package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestWaitingInlineHandlerLeavesTheConnectionUsable(t *testing.T) {
	for name, usesContext := range map[string]bool{"with its context": true, "without its context": false} {
		t.Run(name, func(t *testing.T) {
			f, method := newFixture(t), blockMethod
			if !usesContext {
				method = NewMethod[wire.Empty, wire.Empty](3, "test.stall")
				Handle(f.server.Mux, method, pki.RoleHost, func(context.Context, *Conn, *wire.Empty) (*wire.Empty, error) {
					f.blockedCount.Add(1)
					<-t.Context().Done()
					return nil, t.Context().Err()
				})
			}
			f.server.Mux.ServeInline(method.ID, echoMethod.ID)
			conn := f.dialServer(pki.RoleHost, "host")
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = method.Call(ctx, conn, &wire.Empty{}) }()
			f.waitForBlockedCount(1)
			_, err := echoMethod.Call(t.Context(), conn, &errorMessage{})
			require.NoError(t, err)
			if cancel(); usesContext {
				f.waitForBlockedCount(0)
			}
		})
	}
}

func TestReadLoopChangesOwnerUnderConcurrentCalls(t *testing.T) {
	f, method := newFixture(t), NewMethod[errorMessage, errorMessage](3, "test.detach")
	Handle(f.server.Mux, method, pki.RoleHost, func(ctx context.Context, _ *Conn, request *errorMessage) (*errorMessage, error) {
		if request.Detail%2 == 0 {
			ctx.Done()
		}
		return request, nil
	})
	f.server.Mux.ServeInline(method.ID)
	conn := f.dialServer(pki.RoleHost, "host")
	var group errgroup.Group
	group.SetLimit(4)
	for index := range uint64(2000) {
		group.Go(func() error {
			response, err := method.Call(t.Context(), conn, &errorMessage{Detail: index})
			if err == nil && response.Detail != index {
				return status.Errorf(status.Internal, "request %d received response %d", index, response.Detail)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}
