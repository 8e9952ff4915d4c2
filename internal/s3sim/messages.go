package s3sim

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple revisionRequest nodeStatistics

type revisionRequest struct{ Revision uint64 }

// nodeStatistics is one node's part of control.Statistics.
type nodeStatistics struct {
	Requests     map[string]map[string]int64
	HeldRequests int64
}
