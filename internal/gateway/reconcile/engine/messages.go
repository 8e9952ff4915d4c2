package engine

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Announcement Hints KeyHints ListedVersion

// Announcement is what an event says about a new version.
type Announcement struct {
	ETag      string
	Size      uint64
	WriteTime int64
}

// Hints are the coalesced reasons to check one key.
type Hints struct {
	// Created and Markers list the object versions and the delete markers that events announced.
	Created []model.VersionID
	Markers []model.VersionID
	// HasOtherEvent stands for events that do not name a new version.
	HasOtherEvent bool
	// IsForced checks the key even if its directory is not in use.
	IsForced bool
	// NeedsExport asks for the export of the key after its import, without the export delay.
	NeedsExport bool
	// Trusted, if set, describes Created[0]. It permits the import of a new key without a request.
	Trusted *Announcement
	// FirstVersion, if set, is known to have replaced no object.
	FirstVersion model.VersionID
	// ListedETag, if set, is that of a version of the key in a listing.
	ListedETag string
	// History, if set, is from a listing. It runs from the version that was current to the oldest one.
	History []ListedVersion
	// OtherEventAge, if positive, is a lower bound of the age of the one event that HasOtherEvent stands for. Merge
	// drops it.
	OtherEventAge time.Duration
	// AwaitsWorker only waits for the key's running worker. It causes no request to the bucket.
	AwaitsWorker bool
}

// ListedVersion is an element of Hints.History.
type ListedVersion struct {
	ID             model.VersionID
	WriteTime      int64
	IsDeleteMarker bool
}

// KeyHints is a key and the reasons to check it.
type KeyHints struct {
	Key   string
	Hints Hints
}
