package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// StoreRetainedCopy is engine.Engine.StoreRetainedCopy.
func (s *Service) StoreRetainedCopy(ctx context.Context, record *namespace.RetainedCopy) error {
	return s.engine.StoreRetainedCopy(ctx, record)
}

// FindUnknownDelete is engine.Engine.FindUnknownDelete.
func (s *Service) FindUnknownDelete(ctx context.Context, key string, record *keytable.Record) (time.Time, error) {
	return s.engine.FindUnknownDelete(ctx, key, record)
}

// FindUnseenImport is engine.Engine.FindUnseenImport.
func (s *Service) FindUnseenImport(
	ctx context.Context, key string, record *keytable.Record, source *namespace.ExportSource,
) (*bucket.Object, error) {
	return s.engine.FindUnseenImport(ctx, key, record, source)
}

// IsDeletedBeforeRename is engine.Engine.IsDeletedBeforeRename.
func (s *Service) IsDeletedBeforeRename(ctx context.Context, source *namespace.ExportSource) (bool, error) {
	return s.engine.IsDeletedBeforeRename(ctx, source)
}

// PrepareUpload is engine.Engine.PrepareUpload.
func (s *Service) PrepareUpload(
	ctx context.Context, key string, source namespace.ExportSource, replaced model.VersionID,
) (*content.Upload, error) {
	return s.engine.PrepareUpload(ctx, key, source, replaced)
}
