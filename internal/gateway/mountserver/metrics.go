package mountserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "duplexfs_mount_call_seconds", Help: "Duration of calls from mounts.", Buckets: prometheus.ExponentialBuckets(0.00005, 2, 20),
	}, []string{"method"})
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
