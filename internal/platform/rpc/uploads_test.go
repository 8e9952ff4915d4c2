package rpc

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const testUploadBytes = 100 << 10

var uploadMethod = NewMethod[errorMessage, wire.Empty](4, "test.upload")

// uploadFixture has a budget for two uploads, whose handlers wait until finish is closed.
type uploadFixture struct {
	*fixture
	budget       *byteBudget
	runningCount atomic.Int32
	finish       chan struct{}
}

func newUploadFixture(t *testing.T) *uploadFixture {
	f := &uploadFixture{fixture: newFixture(t), finish: make(chan struct{})}
	Handle(f.server.Mux, uploadMethod, pki.RoleHost, func(context.Context, *Conn, *errorMessage) (*wire.Empty, error) {
		defer f.runningCount.Add(-1)
		if count := f.runningCount.Add(1); count > 2 {
			return nil, status.Errorf(status.Internal, "%d uploads are in memory", count)
		}
		<-f.finish
		return nil, nil
	})
	f.server.Mux.LimitUploadBytes(uploadMethod.ID, testUploadBytes*5/2)
	f.budget = f.server.Mux.findHandler(uploadMethod.ID).budget.Load()
	return f
}

func (f *uploadFixture) sendUpload(conn *Conn, needsReservation bool) (err error) {
	request := &errorMessage{Message: strings.Repeat("x", testUploadBytes)}
	if needsReservation {
		err = ReserveUpload(f.t.Context(), conn, request)
	}
	for isRefused := err == nil; isRefused; isRefused = status.Is(err, status.Overloaded) {
		_, err = uploadMethod.Call(f.t.Context(), conn, request)
	}
	return err
}

func (f *uploadFixture) waitForBudget(condition func(*byteBudget) bool) {
	require.Eventually(f.t, func() bool {
		f.budget.mutex.Lock()
		defer f.budget.mutex.Unlock()
		return condition(f.budget)
	}, time.Minute, time.Millisecond)
}

func TestUploadsOfAllHostsShareOneBudgetAndDelayNoOtherCall(t *testing.T) {
	f := newUploadFixture(t)
	var conns []*Conn
	var uploads errgroup.Group
	for index, name := range []string{"a", "b", "c", "d"} {
		conn := f.dialServer(pki.RoleHost, name)
		conns = append(conns, conn)
		for range 3 {
			uploads.Go(func() error { return f.sendUpload(conn, index%2 == 0) })
		}
	}
	f.waitForBudget(func(b *byteBudget) bool { return b.waiters.Len() == 10 && f.runningCount.Load() == 2 })
	for _, conn := range conns {
		_, err := echoMethod.Call(t.Context(), conn, &errorMessage{Message: strings.Repeat("x", 1<<20)})
		require.NoError(t, err)
	}
	close(f.finish)
	require.NoError(t, uploads.Wait())
	f.waitForBudget(func(b *byteBudget) bool { return b.usedBytes == 0 && len(b.waitingBytes) == 0 })
}

func TestStalledHostsCannotHoldTheBudget(t *testing.T) {
	f := newUploadFixture(t)
	close(f.finish)
	stalled := f.dialServer(pki.RoleHost, "stalled")
	request := &errorMessage{Message: strings.Repeat("x", 2*testUploadBytes)}
	frame := acquireBuffer(2 * request.Msgsize())
	frame.data = appendFrame(frame.data, frameHeader{kind: kindRequest, method: uploadMethod.ID, callID: 1}, request)
	frame.data = frame.data[:testUploadBytes]
	stalled.writer.enqueue(frame)
	f.waitForBudget(func(b *byteBudget) bool { return b.usedBytes > 0 })

	require.NoError(t, ReserveUpload(t.Context(), f.dialServer(pki.RoleHost, "absent"), request))
	<-stalled.Done()
	require.NoError(t, ReserveUpload(t.Context(), f.dialServer(pki.RoleHost, "live"), request))
}

func TestSmallUploadOfAnIdleHostOvertakesTheQueue(t *testing.T) {
	budget, busy := newByteBudget(100), &account{}
	running, first, second := budget.tryAcquire(100), budget.addWaiter(busy, 95), budget.addWaiter(busy, 95)
	other, small := budget.addWaiter(&account{}, 95), budget.addWaiter(&account{}, 10)
	for _, next := range []*byteGrant{small, first, other, second} {
		require.False(t, next.isHeld)
		running.release()
		require.True(t, next.isHeld)
		running = next
	}
}

func TestReservationIsOptionalAndBounded(t *testing.T) {
	request := &errorMessage{Message: strings.Repeat("x", 3*testUploadBytes)}
	require.NoError(t, ReserveUpload(t.Context(), newFixture(t).dialServer(pki.RoleHost, "host"), request))
	err := ReserveUpload(t.Context(), newUploadFixture(t).dialServer(pki.RoleHost, "host"), request)
	require.Equal(t, status.TooLarge, status.GetCode(err))
}
