package namespace

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A lock holder's truncation counts as a write of everything after the retained bytes, so
// another holder's save of those merges with it. See journal/bugs/locked-truncation-and-record-save.md.

// truncationEnd is the End of the WrittenRange of a truncation.
const truncationEnd = math.MaxInt64

// listTruncatedRanges returns what request counts as having written, or nil unless it is a lock holder's truncation
// alone.
func listTruncatedRanges(txn *statemachine.Txn, request *protocol.SaveRequest) model.Extents {
	if txn.ClusterVersion < 3 || !request.Locked || len(request.Writes) > 0 || request.Retained == 0 ||
		request.Retained == request.BaseSize {
		return nil
	}
	return model.Extents{{Offset: request.Retained, Length: truncationEnd - request.Retained}}
}

// hasLockedTruncationAfter reports whether a revision after base is such a truncation.
func (e *Entry) hasLockedTruncationAfter(base model.Revision) bool {
	return slices.ContainsFunc(e.Written, func(written WrittenRange) bool {
		return written.Revision > base && written.End == truncationEnd
	})
}
