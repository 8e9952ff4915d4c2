package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// IsOwnWrite is engine.Engine.IsOwnWrite for an export of size bytes.
func (s *Service) IsOwnWrite(ctx context.Context, object *bucket.Object, nonce, size uint64) (bool, error) {
	return s.engine.IsOwnWrite(ctx, object, nonce, &size)
}
