package admin

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple stuckWorkRequest stuckWork

type stuckWorkRequest struct{ Shard uint32 }

// stuckWork is the part of the backlogs that belongs to stuck keys.
type stuckWork struct {
	ExportCount      uint64
	UnconfirmedCount uint64
	// Key and Cause describe one of the exports, or else one of the unconfirmed saves.
	Key, Cause string
}
