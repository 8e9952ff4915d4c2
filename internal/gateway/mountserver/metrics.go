package mountserver

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var (
	callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "duplexfs_mount_call_seconds", Help: "Duration of calls from mounts.",
		Buckets: prometheus.ExponentialBuckets(0.00005, 2, 20),
	}, []string{"method"})
	callErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_mount_call_errors_total", Help: "Calls from mounts that failed because of a fault.",
	}, []string{"method"})
	commandCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_mount_commands_total", Help: "Commands proposed for the mutations of mounts.",
	})
	conflictCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_conflict_copies_total", Help: "Conflict copies created.",
	}, []string{"cause"})
	fencedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_fenced_writes_total", Help: "Mutations rejected because their lease had expired.",
	})
	expiredCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_expired_leases_total", Help: "Host leases that expired without a release.",
	})
)

// countFailure omits the errors that are answers, such as an absent name or a held lock.
func countFailure(method string, err error) {
	if err == nil {
		return
	}
	_, isFromBucket := errors.AsType[*bucket.Error](err)
	switch code := status.GetCode(err); {
	case isFromBucket, code == status.Unavailable, code == status.Internal, code == status.DataLoss:
		callErrors.WithLabelValues(method).Inc()
	}
}

// handleTransfer registers serve, which any gateway can run, with the metrics of handleAtLeader.
func handleTransfer[Request, Response any](s *Server, method rpc.Method[Request, Response],
	serve func(context.Context, *rpc.Conn, *Request) (*Response, error)) {
	duration := callSeconds.WithLabelValues(method.Name)
	measure := func(ctx context.Context, conn *rpc.Conn, request *Request) (*Response, error) {
		err := s.awaitAdmission(ctx, nil, conn, method.ID, request)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		response, err := serve(ctx, conn, request)
		duration.Observe(time.Since(start).Seconds())
		countFailure(method.Name, err)
		return response, err
	}
	rpc.Handle(s.Node.Mux(), method, allowedRoles, measure)
}
