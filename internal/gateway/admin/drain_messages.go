package admin

import "time"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple stuckWorkRequest stuckWork uploadWait

type stuckWorkRequest struct{ Shard uint32 }

// stuckWork is the part of the backlogs that belongs to stuck keys.
type stuckWork struct {
	ExportCount uint64
	// UncheckedCount counts the keys with an exported save that their failing import may have to retain.
	UncheckedCount uint64
	// Key and Cause describe one of the exports, or else one of those keys.
	Key, Cause string
}

// uploadWait is the result of reconcile.Service.GetRemainingUploadWait.
type uploadWait struct{ Remaining time.Duration }
