package engine

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// detectOverriddenDelete sets outcome.HasOverriddenDelete if If-Match can have passed after a delete: on a store that
// lets it pass on a deleted key, or because a late write has restored the ETag.
// It precedes the commit of outcome, so after a failure or a crash the intent remains and the check is repeated.
func (e *Engine) detectOverriddenDelete(ctx context.Context, state keyState, outcome *keytable.Outcome) error {
	known := state.Record.GetCurrent()
	if !outcome.Applied || state.Record.Intent.IsDelete() || known.ETag == "" ||
		strings.HasSuffix(state.Name, "/") || e.Store.IfMatchNeedsObject() && !canRestoreETag(&state.Record) {
		return nil
	}
	history, err := e.readHistory(ctx, state.Name, outcome.Version.ID, known.ID)
	index := findHistoryIndex(history, outcome.Version.ID)
	if err != nil || index < 0 {
		return err
	}
	for _, item := range history[index+1:] {
		if item.isMarker || item.ID == known.ID || !canRestoreETag(&state.Record) {
			outcome.HasOverriddenDelete = item.isMarker
			return nil
		}
		if _, isLate, err := e.examineVersion(ctx, state, item.ID); !isLate {
			return err
		}
	}
	return nil
}
