package namespace

import (
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Covers reports whether the directory has every bit of coverage.
func (d *Directory) Covers(coverage Coverage) bool { return d.Sync.Coverage&coverage == coverage }

// makeDirectorySync returns the state of a new subdirectory of parent.
func makeDirectorySync(parent *Directory, listed bool, coverage Coverage) DirectorySync {
	state := DirectorySync{Coverage: coverage, Order: PrefixOrder{ParentWalkCount: parent.Sync.WalkCount}}
	if listed {
		state.Coverage = CoverageAll
	} else if parent.Covers(CoverageSubtreeEvents) {
		state.Coverage = CoverageEvents | CoverageSubtreeEvents
	}
	return state
}

// SetListed ends the first listing of directory, which the caller stores.
func SetListed(txn *statemachine.Txn, directory *Directory) {
	if directory.Sync.HasVacatedNames {
		kv.DeletePrefix(txn, kv.MakeKey(tableVacatedName, uint64(directory.ID)), math.MaxInt)
	}
	if remover := directory.Sync.LastRemover; remover != 0 && !HasEmptyCheck(txn, directory.ID) {
		QueueEmptyCheck(txn, directory.ID, side(remover))
	}
	directory.Listed, directory.Sync.HasVacatedNames, directory.Sync.LastRemover = true, false, 0
	directory.ListingMarker = ""
}

// recordVacatedName keeps a listing from restoring a subdirectory whose keys are not yet deleted.
func recordVacatedName(txn *statemachine.Txn, directory *Directory, location model.Location) {
	txn.Set(makeLocationKey(tableVacatedName, location), []byte{1})
	directory.Sync.HasVacatedNames = true
	PutDirectory(txn, directory)
}

// IsNameVacated reports whether a subdirectory has left location, whose directory is unlisted.
func IsNameVacated(reader kv.Reader, location model.Location) bool {
	return reader.Get(makeLocationKey(tableVacatedName, location)) != nil
}
