package engine

import (
	"context"
	"slices"
)

// confirmDelete fails with errChanged if the last known version of the key exists with no delete marker above it.
// The response to HEAD has no body, so its status 404 can also mean that the request reached a store without the
// bucket.
func (e *Engine) confirmDelete(ctx context.Context, state *keyState) error {
	known := state.Record.GetCurrent()
	if !known.Exists() {
		return nil
	}
	history, err := e.readHistoryToCurrent(ctx, state)
	if index := findHistoryIndex(history, known.ID); err == nil && index >= 0 &&
		!slices.ContainsFunc(history[:index+1], func(item historyItem) bool { return item.isMarker }) {
		return errChanged
	}
	return err
}
