package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// An audit needs the version directly above its suspect, and a listing starts at the newest one. So that each batch of
// a key's late events does not list that key's whole backlog again, a long listing is remembered.

const (
	successorCapacity = 200_000
	// minRememberedHistoryLength exceeds what the events of a current feed make an audit list.
	minRememberedHistoryLength = 64
)

// rememberSuccessors takes a result of readHistory.
func (e *Engine) rememberSuccessors(key string, history []historyItem) {
	if e.successors == nil || len(history) < minRememberedHistoryLength || e.Store.CanReorderWrites() {
		return
	}
	for index, above := range history[:min(len(history)-1, successorCapacity/4)] {
		below := history[index+1]
		if !above.isMarker && above.ID != bucket.NullVersion && below.ID != bucket.NullVersion {
			e.successors.Set(versionKey{key, below.ID}, above.ID)
		}
	}
}

// removeUnshadowed removes each of suspects whose remembered successor is an object write, or has meant to replace it.
// That is the result of an audit at the time of the listing.
func (e *Engine) removeUnshadowed(ctx context.Context, key string, suspects []model.VersionID) []model.VersionID {
	if e.successors == nil {
		return suspects
	}
	var indexes []int
	var successors []model.VersionID
	for index, suspect := range suspects {
		if successor, isKnown := e.successors.GetIfPresent(versionKey{key, suspect}); isKnown {
			indexes, successors = append(indexes, index), append(successors, successor)
		}
	}
	// The audit of a suspect that remains meets any error again.
	_ = e.runConcurrently(ctx, len(indexes), prefetchConcurrency, func(ctx context.Context, position int) error {
		export, err := e.getExportMetadata(ctx, key, successors[position])
		suspect := &suspects[indexes[position]]
		if err == nil && (export.id == "" || export.replaced == *suspect) {
			*suspect = ""
		}
		return err
	})
	return slices.DeleteFunc(suspects, func(suspect model.VersionID) bool { return suspect == "" })
}
