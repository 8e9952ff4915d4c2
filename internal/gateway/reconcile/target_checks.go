package reconcile

import (
	"context"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// CheckTarget implements mountserver.Syncer.
func (s *Service) CheckTarget(ctx context.Context, target engine.Target) *namespace.TargetCheck {
	if s.health.IsBucketUnreachable() { // The admission of the change waits for the bucket.
		return engine.NewFailedCheck(s.bucket.GetTime())
	}
	check, err := s.engine.CheckTarget(ctx, target)
	if err != nil {
		slog.Debug("the check of a new name has failed, so an earlier change of its key counts as a race",
			"name", target.Location.Name, "error", err)
	}
	return check
}
