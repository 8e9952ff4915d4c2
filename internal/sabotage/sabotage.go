// Package sabotage owns the negative controls of the checker. A binary built with the sabotage tag
// runs without the safety mechanism that DUPLEXFS_SABOTAGE names. Other builds contain no such switch.
package sabotage

// Mechanism names a safety mechanism.
type Mechanism string

// The mechanisms that a test build can disable.
const (
	Fencing           Mechanism = "fencing"
	ConditionalExport Mechanism = "conditional-export"
	Fsync             Mechanism = "fsync"
	SnapshotReads     Mechanism = "snapshot-reads"
	Audit             Mechanism = "audit"
)
