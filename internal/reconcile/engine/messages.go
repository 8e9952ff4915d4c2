package engine

import "duplexfs.dev/duplexfs/internal/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Hints KeyHints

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
}

// KeyHints is a key and the reasons to check it.
type KeyHints struct {
	Key   string
	Hints Hints
}
