package rpc

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var inlineMethod = NewMethod[wire.Empty, wire.Empty](3, "test.inline")

func (f *fixture) handleInline(serve func(context.Context)) {
	handle := func(ctx context.Context, _ *Conn, _ *wire.Empty) (*wire.Empty, error) {
		serve(ctx)
		return nil, nil
	}
	Handle(f.server.Mux, inlineMethod, pki.RoleHost, handle)
	f.server.Mux.ServeInline(inlineMethod.ID)
}

func checkEcho(ctx context.Context, conn *Conn, message string) error {
	reply, err := echoMethod.Call(ctx, conn, &errorMessage{Message: message})
	if err == nil && reply.Message != message {
		return fmt.Errorf("the echo of %.20q is %.20q", message, reply.Message)
	}
	return err
}

func TestInlineHandlersThatBlockWithoutAContextDelayNoOtherCall(t *testing.T) {
	const blockedCount = 20
	f, released := newFixture(t), make(chan struct{})
	f.handleInline(func(context.Context) {
		f.blockedCount.Add(1)
		<-released
	})
	blocked, other := f.dialServer(pki.RoleHost, "blocked"), f.dialServer(pki.RoleHost, "other")
	var calls errgroup.Group
	for range blockedCount {
		calls.Go(func() error {
			_, err := inlineMethod.Call(t.Context(), blocked, &wire.Empty{})
			return err
		})
	}
	f.waitForBlockedCount(blockedCount)
	require.NoError(t, checkEcho(t.Context(), blocked, "same connection"))
	require.NoError(t, checkEcho(t.Context(), other, "other connection"))
	close(released)
	require.NoError(t, calls.Wait())
}

func TestInlineHandlerLeavesThePollerWhenItAsksForDone(t *testing.T) {
	f, states := newFixture(t), make(chan [2]bool, 1)
	f.handleInline(func(ctx context.Context) {
		wasInline := IsInline(ctx)
		_ = ctx.Done()
		states <- [2]bool{wasInline, IsInline(ctx)}
	})
	conn := f.dialServer(pki.RoleHost, "host")
	// On a busy machine, a call can reach a worker instead.
	require.Eventually(t, func() bool {
		_, err := inlineMethod.Call(t.Context(), conn, &wire.Empty{})
		return err == nil && <-states == [2]bool{true, false}
	}, time.Minute, time.Millisecond)
}

func TestManyHostsGetTheirOwnResponsesOfAllSizes(t *testing.T) {
	f := newFixture(t)
	var calls errgroup.Group
	for hostIndex := range 2 * pacedConnCount {
		conn := f.dialServer(pki.RoleHost, fmt.Sprint("host", hostIndex))
		for callerIndex := range 2 {
			calls.Go(func() (err error) {
				for index := 0; index < 30 && err == nil; index++ {
					message := fmt.Sprint(hostIndex, callerIndex, index)
					if index == hostIndex%30 {
						message += strings.Repeat("x", maxPolledBytes+hostIndex-100)
					}
					err = checkEcho(t.Context(), conn, message)
				}
				return err
			})
		}
	}
	require.NoError(t, calls.Wait())
}

func TestOnlyManyActiveConnectionsArePaced(t *testing.T) {
	now, conns := time.Now(), make([]polledConn, pacedConnCount)
	var activity connActivity
	activity.advanceWindow(now)
	isPacedAfter := func(connCount int, duration time.Duration) bool {
		for index := range 10 * pacedConnCount {
			activity.recordInput(&conns[index%connCount])
		}
		now = now.Add(duration)
		activity.advanceWindow(now)
		return activity.isPaced
	}
	require.False(t, isPacedAfter(pacedConnCount-1, activityWindow))
	require.True(t, isPacedAfter(pacedConnCount, activityWindow))
	require.False(t, isPacedAfter(pacedConnCount, time.Second))
}

func TestExpeditedConnectionIsRegisteredUntilItsDurationEnds(t *testing.T) {
	f, served := newFixture(t), make(chan *Conn, 1)
	handle := func(_ context.Context, conn *Conn, _ *wire.Empty) (*wire.Empty, error) {
		served <- conn
		return nil, nil
	}
	Handle(f.server.Mux, inlineMethod, pki.RoleHost, handle)
	host := f.dialServer(pki.RoleHost, "host")
	require.NoError(t, checkEcho(t.Context(), host, "after the handshake"))
	_, err := inlineMethod.Call(t.Context(), host, &wire.Empty{})
	require.NoError(t, err)
	conn := <-served
	polled := conn.polled.Load()
	for _, duration := range []time.Duration{time.Hour, 0} {
		conn.Expedite(duration)
		require.NoError(t, checkEcho(t.Context(), host, "input"))
		err := polled.controlEpoll(polled.poller.urgentEpoll, unix.EPOLL_CTL_MOD, unix.EpollEvent{Events: unix.EPOLLIN})
		require.Equal(t, duration > 0, err == nil, "%v", err)
	}
}
