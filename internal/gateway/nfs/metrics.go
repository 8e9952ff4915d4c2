package nfs

import (
	"strings"
	"sync"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/prometheus/client_golang/prometheus"
)

var (
	clientGauge = prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_nfs_clients", Help: "NFS clients whose state this gateway holds.",
	})
	operationCounters = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_nfs_operations_total", Help: "NFS operations.",
	}, []string{"operation"})
	errorCounters = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "duplexfs_nfs_errors_total", Help: "NFS operations with another status than NFS4_OK.",
	}, []string{"status"})
	repetitionCounter = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_nfs_repeated_changes_total",
		Help: "Changes of names that an NFS host has repeated after a takeover, and that had already applied.",
	})
	storedSnapshotCounter = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_nfs_stored_snapshots_total", Help: "Snapshots of open files that were stored for a takeover.",
	})
	// counterByOperation spares each operation the hashing of its label.
	counterByOperation = map[nfsv4.NfsOpnum4]prometheus.Counter{}
)

var registerMetrics = sync.OnceFunc(func() {
	prometheus.MustRegister(clientGauge, operationCounters, errorCounters, repetitionCounter, storedSnapshotCounter)
	for number, name := range nfsv4.NfsOpnum4_name {
		counterByOperation[number] = operationCounters.WithLabelValues(strings.TrimPrefix(name, "OP_"))
	}
})

func countOperation(number nfsv4.NfsOpnum4, result nfsv4.Nfsstat4) {
	counterByOperation[number].Inc()
	if result != nfsv4.NFS4_OK {
		errorCounters.WithLabelValues(nfsv4.Nfsstat4_name[result]).Inc()
	}
}
