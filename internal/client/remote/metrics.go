package remote

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	fenceCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_fences_total", Help: "Times that this host's lease expired.",
	})
	pageHitCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_page_hits_total",
		Help: "Lookups and listings that this host answered under a read lease.",
	})
	fetchedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_client_fetched_bytes_total",
		Help: "Bytes of chunks and objects that this host fetched because no cache had them.",
	})
	shortcutCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_mount_lock_shortcuts_total",
		Help: "Saves that the replicas acknowledged (quorum_save), " +
			"and locks that their previous holder passed on (direct_handover).",
	}, []string{"kind"})
)
