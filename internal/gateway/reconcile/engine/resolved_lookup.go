package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// CheckResolvedName is CheckName for a caller that has just resolved prefix to the directory of location,
// which spares the gateway its own lookups. prefix may be nil.
func (e *Engine) CheckResolvedName(ctx context.Context, location model.Location, prefix *string) error {
	if directory, err := e.getDirectory(ctx, location.Directory); err == nil && prefix != nil &&
		directory.Prefix == *prefix {
		return e.checkNameIn(ctx, directory, location)
	}
	return e.CheckName(ctx, location)
}
