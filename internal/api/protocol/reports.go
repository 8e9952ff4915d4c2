package protocol

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SyncState ReportRequest

// SyncState says whether the bucket has the last save of a file.
type SyncState struct {
	// State is "unsaved", "exporting", "moving" or "synchronized". Version is empty except for the last.
	State, Version string
}

// The values of ReportRequest.Kind.
const (
	HistoryReport   = "history"
	ConflictsReport = "conflicts"
)

// MaxReportBytes is the size limit of an extended attribute, in which a report reaches its program.
const MaxReportBytes = 64 << 10

// ReportRequest asks for the JSON of an operator's command, limited to the files of one user.
type ReportRequest struct {
	// Subject has no name for the conflicts of a whole directory.
	Subject History
	Kind    string
	// Limit is the most versions of a HistoryReport.
	Limit int
}

// GetShard implements Routed.
func (r *ReportRequest) GetShard() statemachine.ShardID { return r.Subject.GetShard() }
