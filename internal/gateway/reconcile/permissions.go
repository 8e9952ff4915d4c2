package reconcile

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RootKey has the permissions of the root directory, which has no marker.
const RootKey = engine.RootKey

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
		if root == nil || root.Stat.PermissionSource != model.PermissionsOwn ||
			stored != nil && *stored == root.Stat.Attributes.GetPermissions() {
			return err
		}
		err = s.exportRoot(ctx, root, *cmp.Or(stored, &s.engine.Defaults.Directory), etag)
		if !status.Is(err, status.Stale) {
			return err
		}
	}
}

// exportRoot replaces the permissions stored, which have etag. While wider ones would expose the old keys of a move, it
// stores only what both permit, and fails.
func (s *Service) exportRoot(
	ctx context.Context, root *bucketsync.EntrySummary, stored model.Attributes, etag string,
) error {
	permissions := root.Stat.Attributes.GetPermissions()
	var moveErr error
	if stored.IsExposedBy(permissions) {
		moveErr = s.engine.CheckMovesFrom(ctx, "")
	}
	if moveErr != nil {
		permissions = stored.Intersect(permissions)
	}
	err := s.engine.ProtectEntries(ctx, model.RootDirectory, permissions)
	if err != nil || moveErr != nil && permissions == stored {
		return cmp.Or(err, moveErr)
	}
	formerPermissions, err := s.engine.FormatFormerPermissions(ctx, root)
	if err != nil {
		return err
	}
	return cmp.Or(s.putRoot(ctx, permissions, formerPermissions, etag), moveErr)
}

func (s *Service) putRoot(ctx context.Context, permissions model.Attributes, formerPermissions, etag string) error {
	metadata := &bucket.Metadata{}
	if formerPermissions != "" {
		metadata.SetUser(engine.FormerPermissionsMetadataName, formerPermissions)
	}
	metadata.SetAttributes(model.KindFile, permissions)
	_, err := s.bucket.Put(ctx, RootKey, metadata, bucket.Condition{ETag: etag}, []byte(rand.Text()))
	return err
}

// StoreFirstRootPermissions stores permissions unless the bucket has any for the root directory.
func (s *Service) StoreFirstRootPermissions(ctx context.Context, permissions model.Attributes) error {
	if stored, _, err := s.headRoot(ctx); err != nil || stored != nil {
		return err
	}
	return engine.IgnoreStale(s.putRoot(ctx, permissions, "", ""))
}

// ReplaceRootPermissions stores permissions for the root directory, whose shard is suspended.
func (s *Service) ReplaceRootPermissions(ctx context.Context, permissions model.Attributes) error {
	object, err := s.bucket.Head(ctx, RootKey, "")
	if status.Is(err, status.NotFound) {
		object, err = &bucket.Object{}, nil
	}
	if err == nil {
		err = object.Refusal
	}
	if err != nil {
		return err
	}
	return s.putRoot(ctx, permissions, object.Metadata.User[engine.FormerPermissionsMetadataName], object.ETag)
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

// StorePermissions stores the permissions that a new cluster could not derive from the current objects. Those of
// directories follow with the export of their markers.
func (s *Service) StorePermissions(ctx context.Context) error {
	err := s.StoreRootPermissions(ctx)
	if err != nil {
		return err
	}
	return (&engine.PermissionCheck{Engine: s.engine}).CheckTree(ctx, model.RootDirectory)
}

// GetStoreTime returns a time of the store's clock that has passed.
func (s *Service) GetStoreTime() time.Time { return s.bucket.GetTime() }

// getStateTime returns a clock.Now since which the cluster has lost no state. A new cluster and a recovery start a new
// term on every shard, so a node that leads none cannot tell.
func (s *Service) getStateTime() time.Duration {
	if s.termCount.Load() == 0 {
		return clock.Now()
	}
	return time.Duration(s.lastTermStart.Load())
}

// countTerm makes getStateTime return the current time, until the next term starts.
func (s *Service) countTerm() (endTerm func()) {
	s.lastTermStart.Store(int64(clock.Now()))
	s.termCount.Add(1)
	return func() { s.termCount.Add(-1) }
}
