package reconcile

import (
	"context"
	"crypto/rand"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// rootKey has the permissions of the root directory, which has no marker.
const rootKey = bucket.ReservedPrefix + "root"

// RestoreDirectory is RestorePrefix, but the last directory gets permissions if it is missing.
func (s *Service) RestoreDirectory(ctx context.Context, prefix string, permissions model.Attributes) error {
	return s.engine.RestoreDirectory(ctx, prefix, permissions)
}

// ReadRootPermissions returns the permissions that the bucket has for the root directory, or nil.
func (s *Service) ReadRootPermissions(ctx context.Context) (*model.Attributes, error) {
	permissions, _, err := s.headRoot(ctx)
	return permissions, err
}

func (s *Service) headRoot(ctx context.Context) (permissions *model.Attributes, etag string, err error) {
	object, err := s.bucket.Head(ctx, rootKey, "")
	switch {
	case status.Is(err, status.NotFound):
		return nil, "", nil
	case err != nil:
		return nil, "", err
	case object.Refusal != nil:
		return nil, "", object.Refusal
	}
	_, attributes := object.GetAttributes(s.engine.Defaults.Directory)
	return new(attributes.GetPermissions()), object.ETag, nil
}

// StoreRootPermissions returns once the bucket has the root directory's own permissions, if it has any.
func (s *Service) StoreRootPermissions(ctx context.Context) error {
	for {
		// The entry is read after the object, so the condition keeps older permissions from replacing newer ones.
		stored, etag, err := s.headRoot(ctx)
		if err != nil {
			return err
		}
		root, err := s.engine.GetSummary(ctx, model.RootRef.Location)
		if root == nil || root.Stat.PermissionSource != model.PermissionsOwn || stored != nil && *stored == root.Stat.Attributes.GetPermissions() {
			return err
		}
		metadata := &bucket.Metadata{}
		metadata.SetAttributes(model.KindFile, root.Stat.Attributes)
		if _, err := s.bucket.Put(ctx, rootKey, metadata, bucket.Condition{ETag: etag}, []byte(rand.Text())); !status.Is(err, status.Stale) {
			return err
		}
	}
}

// StorePermissions schedules the export of the permissions that a new cluster could not derive from the current objects.
func (s *Service) StorePermissions(ctx context.Context) error {
	if err := s.StoreRootPermissions(ctx); err != nil {
		return err
	}
	return (&engine.PermissionCheck{Engine: s.engine}).CheckTree(ctx, model.RootDirectory)
}
