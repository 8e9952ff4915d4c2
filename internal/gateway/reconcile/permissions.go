package reconcile

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RootKey has the permissions of the root directory, which has no marker.
const RootKey = bucket.ReservedPrefix + "root"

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
	object, err := s.bucket.Head(ctx, RootKey, "")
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
		if err := s.putRoot(ctx, root.Stat.Attributes, etag); !status.Is(err, status.Stale) {
			return err
		}
	}
}

func (s *Service) putRoot(ctx context.Context, permissions model.Attributes, etag string) error {
	metadata := &bucket.Metadata{}
	metadata.SetAttributes(model.KindFile, permissions)
	_, err := s.bucket.Put(ctx, RootKey, metadata, bucket.Condition{ETag: etag}, []byte(rand.Text()))
	return err
}

// StoreFirstRootPermissions stores permissions unless the bucket has any for the root directory.
func (s *Service) StoreFirstRootPermissions(ctx context.Context, permissions model.Attributes) error {
	if stored, _, err := s.headRoot(ctx); err != nil || stored != nil {
		return err
	}
	return engine.IgnoreStale(s.putRoot(ctx, permissions, ""))
}

// ReplaceRootPermissions stores permissions for the root directory, whose shard is suspended.
func (s *Service) ReplaceRootPermissions(ctx context.Context, permissions model.Attributes) error {
	_, etag, err := s.headRoot(ctx)
	if err != nil {
		return err
	}
	return s.putRoot(ctx, permissions, etag)
}

// SetRootPermissions changes the root directory, and returns once the hosts and the bucket have the change.
func (s *Service) SetRootPermissions(ctx context.Context, permissions model.Attributes) error {
	change := &namespace.Annotation{Location: model.RootRef.Location, Permissions: &permissions}
	if _, err := namespace.ApplyAnnotation.Call(ctx, s.node, model.RootParent.Home(), change); err != nil {
		return err
	}
	return cmp.Or(s.StoreRootPermissions(ctx), s.awaitDirectoryAttributes(ctx, model.RootRef))
}

// StoreDirectoryPermissions schedules a marker for directory id if it would inherit permissions that expose it.
func (s *Service) StoreDirectoryPermissions(ctx context.Context, id model.InodeID) error {
	_, err := (&engine.PermissionCheck{Engine: s.engine}).CheckPath(ctx, id)
	return engine.IgnoreStale(err)
}

// StorePermissions schedules the export of the permissions that a new cluster could not derive from the current objects.
// It calls reportArchived, concurrently, for each archived object whose permissions cannot be stored.
func (s *Service) StorePermissions(ctx context.Context, reportArchived func(key string)) error {
	if err := s.StoreRootPermissions(ctx); err != nil {
		return err
	}
	return (&engine.PermissionCheck{Engine: s.engine, StoreArchived: s.newArchivedStorer(reportArchived)}).CheckTree(ctx, model.RootDirectory)
}

// newArchivedStorer returns a PermissionCheck.StoreArchived that calls reportFailure with each key that fails.
func (s *Service) newArchivedStorer(reportFailure func(key string)) func(context.Context, *model.ObjectRef, *model.Stat) {
	return func(ctx context.Context, object *model.ObjectRef, stat *model.Stat) {
		if err := s.bucket.StoreArchivedPermissions(ctx, object, stat); err != nil {
			slog.Warn("cannot store the permissions of an archived object", "key", object.Key, "error", err)
			reportFailure(object.Key)
		}
	}
}
