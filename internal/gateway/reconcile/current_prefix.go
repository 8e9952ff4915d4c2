package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// RefreshPrefix returns once the prefix of directory id reflects every rename that returned before the call.
func (s *Service) RefreshPrefix(ctx context.Context, id model.InodeID) error {
	_, err := s.engine.GetCurrentDirectory(ctx, id)
	return err
}
