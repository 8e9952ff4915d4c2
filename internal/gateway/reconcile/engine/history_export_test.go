package engine

import "context"

// HasPermissionHistory lets the tests of package engine_test call readPermissionHistory.
func (e *Engine) HasPermissionHistory(ctx context.Context, prefix string) (bool, error) {
	history, err := e.readPermissionHistory(ctx, prefix)
	return !history.isEmpty(), err
}
