package recovery

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An export that replaces the version of a renamed file leaves a pointer to it. See journal/bugs/missing-rename.md.

// listDisplacedVersions returns the key and version id in each pointer, by the shard of that key.
func (r *recovery) listDisplacedVersions(ctx context.Context) (map[statemachine.ShardID][]model.ObjectRef, error) {
	versions := map[statemachine.ShardID][]model.ObjectRef{}
	request := recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepListDisplaced}
	return versions, r.callShard(ctx, request, func(_ *recoveryRequest, reply *recoveryReply) {
		for _, version := range reply.Displaced {
			shard := r.getKeyShard(version.Key)
			versions[shard] = append(versions[shard], version)
		}
	})
}

func (r *recovery) sendDisplacedVersions(
	ctx context.Context, step recoveryStep, versions map[statemachine.ShardID][]model.ObjectRef,
) error {
	return sendBatches(ctx, r, versions, func(batch []model.ObjectRef) recoveryRequest {
		return recoveryRequest{Step: step, Displaced: batch}
	}, nil)
}

// keepDisplacedVersions makes a conflict copy of each displaced version that no unexported file refers to or succeeds.
func (p *exportPlan) keepDisplacedVersions(ctx context.Context, unexported []*survivingFile) error {
	versions, err := p.listDisplacedVersions(ctx)
	if err != nil {
		return err
	}
	hasSuccessor := map[model.ObjectRef]bool{}
	for _, file := range unexported {
		for _, predecessor := range file.Predecessors {
			hasSuccessor[model.ObjectRef{Key: predecessor.Key, Version: predecessor.Version}] = true
		}
	}
	for shard := range versions {
		versions[shard] = slices.DeleteFunc(versions[shard], func(version model.ObjectRef) bool {
			return hasSuccessor[version] || slices.ContainsFunc(p.referrers[version.Key], func(file *survivingFile) bool {
				return file.Sync.RefersTo(version.Key, version.Version)
			})
		})
	}
	return p.sendDisplacedVersions(ctx, stepKeepDisplaced, versions)
}

// removePointers must precede stepResume, after which exports write new pointers.
func (r *recovery) removePointers(ctx context.Context) error {
	versions, err := r.listDisplacedVersions(ctx)
	if err != nil {
		return err
	}
	return r.sendDisplacedVersions(ctx, stepRemovePointers, versions)
}

func (s *Server) readPointers(ctx context.Context, cursor []byte) (versions []model.ObjectRef, next []byte, err error) {
	names, next, err := s.listReservedNames(ctx, bucket.PointerPrefix, cursor)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		versions = append(versions, model.ObjectRef{Key: bucket.PointerPrefix + name})
	}
	err = admin.RunConcurrently(ctx, versions, func(ctx context.Context, version *model.ObjectRef) (err error) {
		if *version, err = s.Bucket.ReadPointer(ctx, version.Key); status.Is(err, status.NotFound) ||
			admin.IsKeyRefused(err) {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(versions, func(version model.ObjectRef) bool { return version.Version == "" }), next, err
}

// keepDisplacedVersion skips a version that is still current, which exportPlan protects.
func (s *Server) keepDisplacedVersion(
	ctx context.Context, caller shard.RecoveryCaller, version *model.ObjectRef,
) error {
	current, err := s.headRecoveredKey(ctx, version.Key)
	if err != nil || current.Version == version.Version {
		return err
	}
	object, err := s.Bucket.Head(ctx, version.Key, version.Version)
	if err != nil {
		return err
	}
	return s.copyNoncurrentVersion(ctx, caller, &object.ObjectRef)
}

func (s *Server) keepDisplacedVersions(
	ctx context.Context, caller shard.RecoveryCaller, versions []model.ObjectRef,
) error {
	return admin.RunConcurrently(ctx, versions, func(ctx context.Context, version *model.ObjectRef) error {
		action := "copy of version " + string(version.Version) + ", whose rename is missing"
		return reportRefusal(ctx, caller, "displaced "+string(version.Version), version.Key, action,
			s.keepDisplacedVersion(ctx, caller, version))
	})
}
