package chunk

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	writtenBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_chunk_written_bytes_total", Help: "Chunk bytes written to this node's disk.",
	})
	damagedChunks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_chunk_damaged_total", Help: "Local chunks that failed a read or a checksum.",
	})
	repairedChunks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_chunk_repaired_total", Help: "Chunks that this node fetched from another replica.",
	})
	storedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_chunk_stored_bytes", Help: "Chunk bytes on this node's disk.",
	})
	missingChunks = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "duplexfs_chunk_missing", Help: "Referenced chunks of which this replica lacks an intact copy.",
	})
)
