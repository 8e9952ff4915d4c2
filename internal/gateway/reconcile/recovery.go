package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// HasSaveLostRace is engine.Engine.HasSaveLostRace.
func (s *Service) HasSaveLostRace(ctx context.Context, key string, record *keytable.Record) (bool, error) {
	return s.engine.HasSaveLostRace(ctx, key, record)
}

// FindUnknownDelete is engine.Engine.FindUnknownDelete.
func (s *Service) FindUnknownDelete(ctx context.Context, key string, record *keytable.Record) (time.Time, error) {
	return s.engine.FindUnknownDelete(ctx, key, record)
}
