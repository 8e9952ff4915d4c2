package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RaceWindow TermSettings

const tableTermSettings = 0x67 // TermSettings

// RaceWindow is how long a PUT, or a program between its read and its write, is assumed to take at most.
// The zero value disables the retained copies that depend on it.
type RaceWindow struct{ Fixed, PerMiB time.Duration }

// GetDuration returns the window of a PUT of size bytes.
func (w RaceWindow) GetDuration(size uint64) time.Duration {
	return w.Fixed + time.Duration(float64(w.PerMiB)*float64(size)/(1<<20)).Truncate(time.Millisecond)
}

// TermSettings has the window of the leader of Term. Uptime follows every command of an earlier term.
type TermSettings struct {
	RaceWindow RaceWindow
	Term       uint64
	Uptime     int64
}

// SetRaceWindow is proposed by each leader when its term begins. Until the first one, every age is within the window.
var SetRaceWindow = statemachine.NewCommand[RaceWindow, wire.Empty](1004, "namespace.set_race_window")

func setRaceWindow(txn *statemachine.Txn, window *RaceWindow) (*wire.Empty, error) {
	kv.SetRecord(txn, []byte{tableTermSettings}, &TermSettings{RaceWindow: *window, Term: txn.Term, Uptime: txn.Uptime})
	return nil, nil
}

// isWithinRaceWindow reports whether the PUT of size bytes with imported can be younger than its window. moved, which
// may be nil, is later than imported, and can be on this shard's clock if that is not.
func isWithinRaceWindow(txn *statemachine.Txn, imported, moved *Stamp, size uint64) bool {
	settings := kv.GetRecord[TermSettings](txn, []byte{tableTermSettings})
	if settings == nil {
		return true
	}
	age := imported.Age + max(settings.measureAge(txn, imported), settings.measureAge(txn, moved))
	return age < settings.RaceWindow.GetDuration(size)
}

// measureAge returns a lower bound of the time since stamp, which may be nil, by the leader's boot clock.
func (s *TermSettings) measureAge(txn *statemachine.Txn, stamp *Stamp) time.Duration {
	switch {
	case stamp == nil || stamp.Shard != txn.Shard:
	case stamp.Term == txn.Term:
		return time.Duration(txn.Uptime - stamp.Uptime)
	case s.Term == txn.Term:
		return time.Duration(txn.Uptime - s.Uptime)
	}
	return 0
}
