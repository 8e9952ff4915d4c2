package engine

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// detectOverriddenDelete sets outcome.HasOverriddenDelete, on a store that lets If-Match pass on a deleted key.
// It precedes the commit of outcome, so after a failure or a crash the intent remains and the check is repeated.
func (e *Engine) detectOverriddenDelete(ctx context.Context, state keyState, outcome *keytable.Outcome) error {
	if !outcome.Applied || state.Record.Intent.IsDelete() || state.Record.GetCurrent().ETag == "" ||
		strings.HasSuffix(state.Name, "/") || e.Store.IfMatchNeedsObject() {
		return nil
	}
	isBelowExport := false
	return e.Store.ScanHistory(ctx, state.Name, func(version *bucket.Version) bool {
		if isBelowExport {
			outcome.HasOverriddenDelete = version.IsDeleteMarker
			return false
		}
		isBelowExport = version.Version == outcome.Version.ID
		return true
	})
}
