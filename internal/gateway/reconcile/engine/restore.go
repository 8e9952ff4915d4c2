package engine

import "context"

// RestorePrefix creates the implicit directories that are missing on the path to prefix.
func (e *Engine) RestorePrefix(ctx context.Context, prefix string) error {
	return e.repeatWhileStale(ctx, func() error {
		_, err := e.createDirectories(ctx, prefix)
		return err
	})
}

// FindDefaults returns what a new key below prefix inherits.
func (e *Engine) FindDefaults(ctx context.Context, prefix string) (Defaults, error) {
	defaults, _, err := e.findDefaults(ctx, prefix, e.lookupWithMetadata)
	return defaults, err
}
