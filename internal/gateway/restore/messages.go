package restore

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple restoreRequest restoreReply RestoredKey
//msgp:timezone utc

type restoreRequest struct {
	// Key is that of a file, or of a directory without its slash.
	Key     string
	Time    time.Time
	Version model.VersionID
	// IsSubtree selects the keys below Key that sort after After, instead of Key itself.
	IsSubtree bool
	After     string
	IsDryRun  bool
	// CauseByStuckKey has the keys that must stay, because the bucket lacks their last change.
	CauseByStuckKey map[string]string
	// SelectsRemovedDirectories selects the directories of the subtree that only a marker record shows. After is then a
	// position among those records.
	SelectsRemovedDirectories bool
}

type restoreReply struct {
	Keys []RestoredKey
	// FoundCount counts the keys that have the requested version, including those where it is current.
	FoundCount int
	// Next is the After of the next page, or empty.
	Next           string
	UnchangedCount int
}

// RestoredKey is a key whose current version was not the requested one.
type RestoredKey struct {
	Key        string          `json:"key"`
	Version    model.VersionID `json:"version"`
	Time       time.Time       `json:"time"`
	Size       uint64          `json:"size"`
	WasDeleted bool            `json:"was_deleted"`
	// Failure says why the key could not be restored.
	Failure string `json:"failure,omitempty"`
}
