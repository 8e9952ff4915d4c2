// Package failpoint owns the negative controls of the checker. A binary built with the failpoint tag
// runs without the safety mechanism that DUPLEXFS_FAILPOINT names. Other builds contain no such switch.
package failpoint

// Mechanism names a safety mechanism.
type Mechanism string

// The mechanisms that a test build can disable.
const (
	Fencing           Mechanism = "fencing"
	ConditionalExport Mechanism = "conditional-export"
	Fsync             Mechanism = "fsync"
	SnapshotReads     Mechanism = "snapshot-reads"
	Audit             Mechanism = "audit"
	// LogTime gives every replica the time of the proposer.
	LogTime Mechanism = "log-time"
)

// Step names a point at which a test build kills itself, if DUPLEXFS_FAILPOINT has that name.
type Step string

// TerminationSuffix after the name of a Step selects SIGTERM instead of SIGKILL.
const TerminationSuffix = "-sigterm"

// The steps of a takeover. The first three are those of the predecessor.
const (
	TakeoverSuspended Step = "takeover-suspended"
	TakeoverSent      Step = "takeover-sent"
	TakeoverCommitted Step = "takeover-committed"
	TakeoverReceived  Step = "takeover-received"
	TakeoverPrepared  Step = "takeover-prepared"
	TakeoverAccepted  Step = "takeover-accepted"
)
