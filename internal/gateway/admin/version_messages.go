package admin

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple historyRequest History FileVersion syncRequest syncReply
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

type syncRequest struct {
	Path string
	// CauseByStuckKey has the keys that are not waited for.
	CauseByStuckKey map[string]string
	// IsFromOperator asks for the other fields of the reply.
	IsFromOperator bool
}

type syncReply struct {
	CauseByStuckKey map[string]string
	// Drafts preceded the call, and are still not published.
	Drafts []UnpublishedFile
	// IsAbsent means that neither side has the path.
	IsAbsent bool
}
