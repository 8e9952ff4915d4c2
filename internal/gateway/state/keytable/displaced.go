package keytable

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// An export can replace a base that a renamed inode still refers to. The bucket then has a pointer to that version,
// so that a recovery which lacks the rename can keep it. See journal/bugs/missing-rename.md.

// maxDisplacedCount bounds Record.Displaced. The pointer of a dropped element stays in the bucket until a recovery.
const maxDisplacedCount = 64

// FindDisplaced returns the element of r.Displaced for version, or nil.
func (r *Record) FindDisplaced(version model.VersionID) *DisplacedVersion {
	if index := slices.IndexFunc(r.Displaced, func(displaced DisplacedVersion) bool {
		return displaced.ID == version
	}); index >= 0 {
		return &r.Displaced[index]
	}
	return nil
}

// addDisplacedBase runs when r gains an intent.
func (r *Record) addDisplacedBase() {
	if r.Intent.DisplacesBase && r.FindDisplaced(r.Base.ID) == nil {
		r.Displaced = appendBounded(r.Displaced, DisplacedVersion{
			ID: r.Base.ID, IsReleased: !r.IsBaseNeeded(),
		}, maxDisplacedCount)
	}
}

// IsBaseNeeded reports whether r.Base can be the only version of a file in the bucket.
func (r *Record) IsBaseNeeded() bool {
	return r.Successor == SuccessorAwaited || r.Successor == SuccessorUnknown && !r.Released
}

// advanceSuccessor reports whether r has version, as its base or in a delivery.
func (r *Record) advanceSuccessor(version model.VersionID, state SuccessorState) bool {
	switch {
	case version == r.Base.ID:
		r.Successor = max(r.Successor, state)
	case r.Delivery != nil && version == r.Delivery.Version.ID:
		r.Delivery.Successor = max(r.Delivery.Successor, state)
	default:
		return false
	}
	return true
}

// releaseDisplaced reports whether r.Displaced has version.
func (r *Record) releaseDisplaced(version model.VersionID) bool {
	displaced := r.FindDisplaced(version)
	if displaced != nil {
		displaced.IsReleased = true
	}
	return displaced != nil
}

// appendImportRelease follows an import over the base previous. If that has a pointer, the export did not replace it,
// and an inode that the import replaces releases nothing.
func (r *Record) appendImportRelease(releases []Notice, key string, previous model.VersionID) []Notice {
	if previous == r.Base.ID || r.FindDisplaced(previous) == nil {
		return releases
	}
	return append(releases, Notice{Key: key, Released: previous})
}

func (r *Record) removeDisplaced(version model.VersionID) {
	r.Displaced = slices.DeleteFunc(r.Displaced, func(displaced DisplacedVersion) bool { return displaced.ID == version })
}
