package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	proposalCount = newCounter("proposals_total", "Commands proposed by this node.")
	entryCount    = newCounter("entries_total", "Log entries that carried those commands.")
	writeSetCount = newCounter("write_sets_applied_total",
		"Entries that this node applied by copying the writes of their leader.")
	checkedEntryCount = newCounter("write_sets_checked_total",
		"Entries whose writes this node compared with those of their leader, which only tests request.")
	frameCount      = newCounter("frames_sent_total", "Frames sent to other nodes.")
	electionCount   = newCounter("elections_won_total", "Terms in which this node became a leader.")
	campaignCount   = newCounter("campaigns_total", "Attempts of this node to replace a leader that was silent.")
	snapshotCount   = newCounter("snapshots_installed_total", "Snapshots that this node received and installed.")
	diskResetCount  = newCounter("disk_resets_total", "Times that the data directory was found old or corrupted.")
	logByteCount    = newCounter("log_bytes_total", "Bytes of records written to the log.")
	replicaCount    = newGauge("replicas", "Replicas on this node.")
	leaderCount     = newGauge("leaders", "Groups that this node leads.")
	logSegmentCount = newGauge("log_segments", "Log segments that remained after the last checkpoint.")
	logSyncSeconds  = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "log_sync_seconds",
		Help:    "Time to write and sync one log batch.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
	})
)

const metricPrefix = "duplexfs_raft_"

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}
