package keytable

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A multipart upload completes below the first delete marker that followed its start. So a Deletion is kept
// until two generations have passed without an upload of its key.

const (
	// minDeletionCount is how many of the newest deletions are kept regardless of their age.
	minDeletionCount = 32
	// maxDeletionCount bounds the record of a key that an upload never leaves.
	maxDeletionCount = 16384
)

// HasMarker reports whether the gateway is known to have created the delete marker.
func (h *History) HasMarker(marker model.VersionID) bool {
	hash := hashVersion(marker)
	return slices.ContainsFunc(h.Deletions, func(deletion Deletion) bool { return deletion.Marker == hash })
}

// MayHaveForgottenMarker reports whether marker can be that of a deletion which the list has dropped early.
func (h *History) MayHaveForgottenMarker(marker model.VersionID) bool {
	return slices.ContainsFunc(h.Deletions, func(deletion Deletion) bool { return deletion.FollowsGap }) &&
		!h.HasMarker(marker)
}

// IsDeleteOf reports whether the gateway meant to delete version.
func (d *Deletion) IsDeleteOf(version model.VersionID) bool {
	return d.Replaced == hashVersion(version)
}

func (h *History) addDeletion(txn *statemachine.Txn, deletion Deletion) {
	deletion.Generation = getGeneration(txn)
	h.Deletions = append(h.Deletions, deletion)
	for len(h.Deletions) > minDeletionCount && h.Deletions[0].Generation+2 < deletion.Generation {
		h.Deletions = h.Deletions[1:]
	}
	if len(h.Deletions) > maxDeletionCount { // The oldest serve the longest upload, and the newest the recent ones.
		h.Deletions = slices.Delete(h.Deletions, maxDeletionCount/2, maxDeletionCount/2+1)
		h.Deletions[maxDeletionCount/2].FollowsGap = txn.ClusterVersion >= 5
	}
}

// renewDeletions restarts the lifetime of the deletions of key, and that of its tombstone.
func renewDeletions(txn *statemachine.Txn, key string, record *Record) {
	if record.History == nil {
		return
	}
	generation := getGeneration(txn)
	for index := range record.History.Deletions {
		record.History.Deletions[index].Generation = generation
	}
	putRecord(txn, key, record)
}
