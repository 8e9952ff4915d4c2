package peercopy

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// fixture is a sender, which is node 1, and the mux of its only peer.
type fixture struct {
	sender         *Service
	peerMux        *rpc.Mux
	localCopyCount atomic.Int64
	isPeerDegraded bool
}

func (f *fixture) Topology() *membership.Topology {
	return &membership.Topology{Members: []membership.Member{{ID: 1}, {ID: 2, IsDegraded: f.isPeerDegraded}}}
}

func (f *fixture) GetConn(context.Context, membership.NodeID) (*rpc.Conn, error) {
	return rpc.NewLocalConn(f.peerMux, pki.Identity{Role: pki.RoleNode}), nil
}

func newFixture() *fixture {
	f := &fixture{peerMux: rpc.NewMux()}
	f.sender = New(1, f, rpc.NewMux(), func(context.Context, *content.Upload) (model.ObjectRef, error) {
		f.localCopyCount.Add(1)
		return model.ObjectRef{Version: "local"}, nil
	})
	return f
}

var errDisconnected = status.Errorf(status.Unavailable, "the connection has closed")

func TestSenderRepeatsOnlyCopiesThatWereNotSent(t *testing.T) {
	for name, test := range map[string]struct {
		peerErr          error
		expectedVersion  model.VersionID
		expectedCode     status.Code
		isOutcomeUnknown bool
	}{
		"success":          {nil, "peer", status.OK, false},
		"failed condition": {status.Errorf(status.Stale, "PreconditionFailed"), "", status.Stale, false},
		"throttling":       {status.Errorf(status.Overloaded, "SlowDown"), "", status.Overloaded, false},
		"lost reply":       {bucket.NewTimeoutError("timeout"), "", status.Unavailable, true},
		"expiry":           {errExpired, "local", status.OK, false},
		"bad credentials":  {status.Errorf(status.PermissionDenied, "AccessDenied"), "local", status.OK, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			New(2, f, f.peerMux, func(context.Context, *content.Upload) (model.ObjectRef, error) {
				return model.ObjectRef{Version: "peer"}, test.peerErr
			})
			object, err := f.sender.Copy(t.Context(), &content.Upload{Snapshot: &model.Snapshot{}})
			require.Equal(t, test.expectedVersion, object.Version)
			require.Equal(t, test.expectedCode, status.GetCode(err))
			require.Equal(t, test.isOutcomeUnknown, bucket.IsOutcomeUnknown(err))
		})
	}
}

func TestLostCallHasUnknownOutcomeAndExcludesPeer(t *testing.T) {
	f, upload := newFixture(), &content.Upload{Snapshot: &model.Snapshot{}}
	rpc.Handle(f.peerMux, copyObjects, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, batch *copyBatch) (*copyReply, error) {
			if len(batch.Requests) > 0 {
				return nil, errDisconnected
			}
			return &copyReply{Time: clock.Now()}, nil
		})
	_, err := f.sender.Copy(t.Context(), upload)
	require.True(t, bucket.IsOutcomeUnknown(err))
	require.Zero(t, f.localCopyCount.Load())
	_, err = f.sender.Copy(t.Context(), upload)
	require.NoError(t, err)
	require.EqualValues(t, 1, f.localCopyCount.Load())
}

func TestCopyKeepsItsAgeOnTheClockOfThePeer(t *testing.T) {
	const age = 30 * time.Second
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		f, ages := newFixture(), make(chan time.Duration, 1)
		rpc.Handle(f.peerMux, copyObjects, pki.RoleNode,
			func(_ context.Context, _ *rpc.Conn, batch *copyBatch) (*copyReply, error) {
				for _, request := range batch.Requests {
					ages <- clock.Now() + offset - request.IssuedAt
				}
				return &copyReply{make([]copyResult, len(batch.Requests)), clock.Now() + offset}, nil
			})
		_, err := f.sender.Copy(t.Context(), &content.Upload{
			Snapshot: &model.Snapshot{}, Condition: bucket.Condition{IssuedAt: clock.Now() - age},
		})
		require.NoError(t, err)
		require.GreaterOrEqual(t, <-ages, age)
	}
}

func TestPeerCannotRenewCopy(t *testing.T) {
	peer := &Service{upload: func(ctx context.Context, upload *content.Upload) (model.ObjectRef, error) {
		return model.ObjectRef{}, upload.Confirm(ctx)
	}}
	require.Equal(t, copyResult{
		Code: status.Unavailable, Cause: errExpired.Error(),
	}, peer.runCopy(t.Context(), &copyRequest{}))
}

func TestDegradedPeerGetsNoCopy(t *testing.T) {
	f := newFixture()
	f.isPeerDegraded = true
	New(2, f, f.peerMux, func(context.Context, *content.Upload) (model.ObjectRef, error) {
		return model.ObjectRef{Version: "peer"}, nil
	})
	object, err := f.sender.Copy(t.Context(), &content.Upload{Snapshot: &model.Snapshot{}})
	require.NoError(t, err)
	require.EqualValues(t, "local", object.Version)
}
