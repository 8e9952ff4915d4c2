package keytable

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// maxAbandonedCount covers a key whose every write times out for more than 7 hours.
const maxAbandonedCount = 1024

// GetCurrent returns the version that the bucket was last known to have.
func (r *Record) GetCurrent() Version {
	if r.Late != nil {
		return *r.Late
	}
	return r.Base
}

// IsUnreferenced reports whether no inode depends on the key.
func (r *Record) IsUnreferenced() bool { return r.Released || !r.Base.Exists() }

func (r *Record) abandonWrite(txn *statemachine.Txn, intent *Intent, outcome *Outcome) {
	write := AbandonedWrite{Nonce: intent.Nonce, Size: &intent.Size}
	if intent.IsDelete() {
		write = AbandonedWrite{DeletedETag: r.GetCurrent().ETag, DeletedVersion: hashVersion(r.GetCurrent().ID)}
		r.exemptCurrentFromAudit()
	}
	if !r.HasAbandonedDelete(write.DeletedETag) {
		r.Abandoned = appendBounded(r.Abandoned, write, maxAbandonedCount)
	}
	if intent.IsDelete() && !outcome.Applied && txn.ClusterVersion >= 5 {
		for index := range r.Abandoned {
			if other := &r.Abandoned[index]; other.DeletedETag == write.DeletedETag {
				other.ExpiryGeneration = getGeneration(txn) + 2
			}
		}
	}
}

// IsDeleteOf reports whether version was current when the delete w was sent.
func (w *AbandonedWrite) IsDeleteOf(version model.VersionID) bool {
	return w.DeletedVersion == hashVersion(version)
}

// HasAbandonedDelete reports whether a delete with the condition etag can still take effect.
func (r *Record) HasAbandonedDelete(etag string) bool {
	return etag != "" &&
		slices.ContainsFunc(r.Abandoned, func(write AbandonedWrite) bool { return write.DeletedETag == etag })
}

// attributeMarkerDelete takes the first removal of a directory marker for the abandoned delete, so the
// namespace restores it once. All markers have one ETag, and an object client must be able to delete one.
func (r *Record) attributeMarkerDelete(request *Import) {
	if request.IsRacing && request.Directory != 0 && !request.Version.Exists() && r.Base.Size == 0 &&
		strings.HasSuffix(request.Key, "/") {
		r.Abandoned = slices.DeleteFunc(r.Abandoned, func(write AbandonedWrite) bool {
			return write.DeletedETag == r.Base.ETag
		})
	}
}

// exemptCurrentFromAudit keeps the last known version from passing for one that a late write shadowed.
func (r *Record) exemptCurrentFromAudit() {
	if current, history := r.GetCurrent(), r.History; current.Exists() && history != nil &&
		!slices.Contains(history.Recovered, hashVersion(current.ID)) {
		history.Recovered = appendBounded(history.Recovered, hashVersion(current.ID), maxRecoveredCount)
	}
}

// adoptLateWrite marks the key, so that the next export replaces write with the namespace's state.
func adoptLateWrite(txn *statemachine.Txn, key string, record *Record, write *LateWrite) {
	record.Abandoned = slices.DeleteFunc(record.Abandoned, func(other AbandonedWrite) bool {
		return other.DeletedETag == "" && other.Nonce == write.Nonce
	})
	record.exemptCurrentFromAudit()
	record.setLate(&write.Version)
	// Record.Abandoned no longer identifies the write, and a late delete can rank directly above it.
	if txn.ClusterVersion >= 3 {
		record.exemptCurrentFromAudit()
	}
	record.Sequence++
	SendNotices(txn, Notice{Key: key})
}

func (r *Record) setLate(version *Version) {
	if r.Late != nil && r.History != nil {
		r.History.Superseded = appendBounded(r.History.Superseded, hashVersion(r.Late.ID), maxSupersededCount)
	}
	r.Late = version
}
