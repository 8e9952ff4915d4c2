package namespace

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple TargetCheck TargetMarker

// TargetCheck is what the bucket had at a key just before a file got that key. The condition of the file's first export
// passes over a PUT that a client has deleted again, and only this record shows that both came later.
type TargetCheck struct {
	// KeyHash is 0 in a command whose check has not learned the key.
	KeyHash uint64
	// VersionHash is that of the newest version or delete marker, or 0. No older delete marker is later than the check.
	VersionHash uint64
	// MinTime is the least time of a later delete marker, on the store's clock in Unix nanoseconds, or 0.
	MinTime int64
	// Revision is the last one of the file whose writer cannot have started after an unnoticed delete. Until the first
	// export, a writer's own check notices that delete, unless the store names no marker and so MinTime is set.
	// In a command, AllRevisions says that MinTime has another cause.
	Revision model.Revision
	// UnorderedTime, if not 0, exceeds the time of each delete marker that the check has missed. A marker before that time
	// counts as later only if the version that it deletes is no older than MinTime.
	UnorderedTime int64
	// Markers is set only in the check of a prefix. It has delete markers that neither time orders, one for each key.
	Markers []TargetMarker
}

// AllRevisions is the TargetCheck.Revision that covers each save before the first export.
const AllRevisions model.Revision = math.MaxUint64

// TargetMarker has the fields of the TargetCheck of one key below a checked prefix.
type TargetMarker struct{ KeyHash, VersionHash uint64 }

// Covers reports whether c, which may be nil, applies to revision of a file that has key.
func (c *TargetCheck) Covers(key string, revision model.Revision) bool {
	return c != nil && c.KeyHash == xxhash.Sum64String(key) && revision <= c.Revision
}

// recordTargetCheck runs when a create, a link or a rename gives e its name. check may be nil.
func (e *Entry) recordTargetCheck(txn *statemachine.Txn, check *TargetCheck) {
	if txn.ClusterVersion < 5 || e.Stat.Kind == model.KindDirectory {
		return
	}
	e.Sync.TargetCheck = nil
	if check != nil {
		e.Sync.TargetCheck = new(*check)
		e.Sync.TargetCheck.Revision, e.Sync.TargetCheck.Markers = AllRevisions, nil
		if check.KeyHash == 0 {
			e.Sync.TargetCheck.KeyHash = e.hashKey(txn)
		}
		if check.MinTime != 0 && check.Revision != AllRevisions {
			e.Sync.TargetCheck.Revision = e.getFirstSavedRevision()
		}
	}
}

// hashKey returns the TargetCheck.KeyHash of the name of e, or 0 if its directory is gone.
func (e *Entry) hashKey(txn *statemachine.Txn) uint64 {
	directory, err := LoadDirectory(txn, e.location.Directory)
	if err != nil {
		return 0
	}
	return xxhash.Sum64String(directory.GetKey(e.location.Name, model.KindFile))
}

// recordUniqueKey is recordTargetCheck for a new conflict copy in directory, whose key has never had a version.
func (e *Entry) recordUniqueKey(txn *statemachine.Txn, directory *Directory) {
	e.recordTargetCheck(txn, &TargetCheck{KeyHash: xxhash.Sum64String(directory.GetKey(e.location.Name, model.KindFile))})
}

// RecordExport follows an export to key of the file, which has revision by now. c may be nil.
func (c *TargetCheck) RecordExport(key string, revision model.Revision) {
	if c.Covers(key, revision) {
		c.Revision = revision
	}
}

func (e *Entry) getFirstSavedRevision() model.Revision {
	if e.Unsaved {
		return e.Stat.Revision + 1
	}
	return e.Stat.Revision
}

// applyMoveChecks gives e, which has key since move, what the checks of that rename have left open. It reports whether
// e has changed.
func (e *Entry) applyMoveChecks(move *DirectoryMove, key string) (isChanged bool) {
	sync, keyHash := &e.Sync, xxhash.Sum64String(key)
	if move.MinTargetTime != 0 && (sync.TargetCheck == nil || sync.TargetCheck.KeyHash != keyHash) &&
		(sync.Source == nil || sync.Source.Key != key) {
		sync.TargetCheck = &TargetCheck{
			KeyHash: keyHash, MinTime: move.MinTargetTime, Revision: AllRevisions, UnorderedTime: move.UnorderedTargetTime,
		}
		for _, marker := range move.TargetMarkers {
			if marker.KeyHash == keyHash {
				sync.TargetCheck.VersionHash = marker.VersionHash
			}
		}
		isChanged = true
	}
	// The import of a late event can commit after the rename, and its object can have been deleted long before.
	isLate := e.IsUnverified() && (e.Imported == nil || !precedesLogically(e.Imported, &move.Stamp))
	if isLate && move.RenameTime != 0 && sync.UncheckedRename == nil && sync.Source.Key != key {
		sync.UncheckedRename, isChanged = &UncheckedPrefix{Prefix: sync.Source.Key, RenameTime: move.RenameTime}, true
	}
	return isChanged
}
