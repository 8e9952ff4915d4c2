package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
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

// FindContinuity is engine.Engine.FindContinuity.
func (s *Service) FindContinuity(ctx context.Context, prefix string, since time.Time) (engine.Continuity, error) {
	return s.engine.FindContinuity(ctx, prefix, since)
}

// FindDeletedPermissions is engine.Engine.FindDeletedPermissions.
func (s *Service) FindDeletedPermissions(
	ctx context.Context, prefix string, inherited model.Attributes,
) (_ *model.Attributes, isProven bool, _ error) {
	return s.engine.FindDeletedPermissions(ctx, prefix, inherited)
}

// ReadStoredInheritance is engine.Engine.ReadStoredInheritance.
func (s *Service) ReadStoredInheritance(ctx context.Context, prefix string) (*engine.StoredInheritance, error) {
	return s.engine.ReadStoredInheritance(ctx, prefix)
}

// ReadMarkerInheritance is engine.Engine.ReadMarkerInheritance.
func (s *Service) ReadMarkerInheritance(ctx context.Context, marker *bucket.Object) (*engine.StoredInheritance, error) {
	return s.engine.ReadMarkerInheritance(ctx, marker)
}

// FindPrefixStart is engine.Engine.FindPrefixStart.
func (s *Service) FindPrefixStart(
	ctx context.Context, prefix string, moment time.Time,
) (_ time.Time, isComplete bool, _ error) {
	return s.engine.FindPrefixStart(ctx, prefix, moment)
}
