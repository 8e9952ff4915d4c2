package remote

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	fenceCounter = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_fences_total", Help: "Times that this host's lease expired.",
	})
	pageHitCounter = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_page_hits_total",
		Help: "Lookups and listings that this host answered under a read lease.",
	})
	fetchedBytesCounter = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_fetched_bytes_total",
		Help: "Bytes of chunks and objects that this host fetched because no cache had them.",
	})
	shortcutCounter = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_mount_lock_shortcuts_total",
		Help: "Saves that the replicas acknowledged (quorum_save), " +
			"and locks that their previous holder passed on (direct_handover).",
	}, []string{"kind"})
)

// registerMetrics replaces the counters of the same names that mount/client registers. Once that package is
// deleted, promauto can register these.
var registerMetrics = sync.OnceFunc(func() {
	collectors := []prometheus.Collector{fenceCounter, pageHitCounter, fetchedBytesCounter, shortcutCounter}
	for _, collector := range collectors {
		prometheus.Unregister(collector)
		prometheus.MustRegister(collector)
	}
})
