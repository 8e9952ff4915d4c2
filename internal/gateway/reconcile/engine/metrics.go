package engine

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	importCount = newCounter("duplexfs_imports_total",
		"Versions and deletes that were delivered to the namespace, other than by a first listing.")
	exportCount = newCounter("duplexfs_exports_total",
		"Versions and delete markers that were written to the bucket.")
	unknownOutcomeCount = newCounter("duplexfs_export_unknown_outcomes_total",
		"Bucket writes that ended without a definite result.")
	auditCount = newCounter("duplexfs_audits_total",
		"Version histories that were searched for a shadowed version.")

	unverifiedImportCount = newCounter("duplexfs_unverified_imports_total", "New keys imported without a request.")
	verificationCount     = newCounter("duplexfs_verifications_total", "Such keys whose attributes were read later.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}
