package admin

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple historyRequest History FileVersion syncRequest syncReply restoreRequest restoreReply RestoredKey
//msgp:timezone utc

type historyRequest struct {
	Key   string
	Limit int
}

// History lists the versions of a file, newest first.
type History struct {
	Versions    []FileVersion `json:"versions"`
	IsTruncated bool          `json:"truncated"`
}

// FileVersion is an object version, a delete marker, or a save that is not exported yet.
type FileVersion struct {
	// ID is empty for a save that is not exported yet. Time is otherwise the bucket's.
	ID       model.VersionID `json:"version"`
	Time     time.Time       `json:"time"`
	IsDelete bool            `json:"deleted"`
	Size     uint64          `json:"size"`
	// Side is "file" or "object". Like Host and UID, it is empty if the bucket does not record it.
	Side string `json:"side"`
	Host string `json:"host"`
	UID  string `json:"uid"`
}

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
	// SelectsRemovedDirectories selects the directories of the subtree that only a marker record shows. After is then a position among those records.
	SelectsRemovedDirectories bool
}

type syncRequest struct {
	Path string
	// CauseByStuckKey has the keys that are not waited for.
	CauseByStuckKey map[string]string
}

type syncReply struct{ CauseByStuckKey map[string]string }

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
