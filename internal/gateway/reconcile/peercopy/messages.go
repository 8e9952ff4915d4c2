package peercopy

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple copyRequest copyBatch copyResult copyReply
//msgp:replace status.Code with:uint8

// copyRequest holds the fields of a content.Upload.
type copyRequest struct {
	Key              string
	Snapshot         model.Snapshot
	Origin, Replaced *model.ObjectRef
	KeepAttributes   bool
	UserMetadata     map[string]string
	ETag             string
	// IssuedAt is on the boot clock of the receiver.
	IssuedAt          time.Duration
	Fallbacks         []model.ObjectRef
	EncryptionSources []model.ObjectRef
}

// copyBatch is empty if the sender only needs the clock of the receiver.
type copyBatch struct{ Requests []copyRequest }

type copyResult struct {
	Object           model.ObjectRef
	Code             status.Code
	Cause            string
	IsOutcomeUnknown bool
}

type copyReply struct {
	Results []copyResult
	// Time is a reading of the boot clock of the node that replies.
	Time time.Duration
}
