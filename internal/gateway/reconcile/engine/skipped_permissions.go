package engine

import (
	"context"
	"slices"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An import reads only the current version of a key. An event or a scan names a version that it has skipped, which
// can have permissions for it to keep. See journal/skipped-permissions.md.

// listSkippedVersions returns the Hints.Skipped of each key whose current version is in page.
func listSkippedVersions(page *bucket.Page, baseByKey map[string]model.VersionID) map[string][]model.VersionID {
	skippedByKey, isAboveBase := map[string][]model.VersionID{}, false
	for index := range page.Versions {
		version := &page.Versions[index]
		isAboveBase = (isAboveBase || version.IsLatest) && !version.IsDeleteMarker && version.Version != baseByKey[version.Key]
		if isAboveBase && !version.IsLatest {
			skippedByKey[version.Key] = append(skippedByKey[version.Key], version.Version)
		}
	}
	return skippedByKey
}

// hasSkippedPermissions reports whether a version in hints was never imported, and states a permission that current lacks.
// For a file without a base it lists the versions that hints can omit, since a store without a feed announces none.
func (e *Engine) hasSkippedPermissions(ctx context.Context, state keyState, hints *Hints, current *bucket.Object) (bool, error) {
	if current == nil || current.Refusal != nil {
		return false, nil
	}
	missing := current.Metadata.FindMissingAttributes() & protocol.SetPermissions
	candidates := slices.Concat(hints.Created, hints.Skipped)
	if missing != 0 && hints.HasUnlistedVersions && !state.Record.Base.Exists() && current.Version != hints.FirstVersion && !isMarker(current) {
		var err error
		if candidates, err = e.listPredecessors(ctx, &current.ObjectRef); err != nil {
			return false, err
		}
	}
	skipped := slices.DeleteFunc(candidates, func(version model.VersionID) bool {
		return missing == 0 || version == current.Version || state.Record.Knows(version)
	})
	var isFound atomic.Bool
	err := e.runConcurrently(ctx, len(skipped), predecessorConcurrency, func(ctx context.Context, index int) error {
		if isFound.Load() {
			return nil
		}
		object, err := e.headListedObject(ctx, current.Key, skipped[index])
		if object != nil && missing&^object.Metadata.FindMissingAttributes() != 0 {
			isFound.Store(true)
		}
		return err
	})
	return isFound.Load(), err
}

// addSkippedPermissions completes request, if it has HasSkippedPermissions, from the versions between base and object.
// It clears that field if those supply nothing. An older version can precede a chmod that no version states.
func (e *Engine) addSkippedPermissions(ctx context.Context, request *keytable.Import, object *bucket.Object, base model.VersionID) error {
	if !request.HasSkippedPermissions {
		return nil
	}
	metadata := &namespace.Metadata{Kind: request.Kind, Attributes: request.Attributes, Missing: request.Missing}
	err := e.inheritFromVersionsAbove(ctx, metadata, &object.ObjectRef, base)
	request.Attributes, request.Missing = metadata.Attributes, metadata.Missing
	request.HasSkippedPermissions = request.Missing != object.Metadata.FindMissingAttributes()
	return err
}

// correctSkippedPermissions gives the file that was imported from current the permissions of the versions below it.
// Those up to its PermissionBase can precede a chmod that no version states, so they never open the file.
// It leaves a file that a program has changed last.
func (e *Engine) correctSkippedPermissions(ctx context.Context, current *bucket.Object) error {
	source, err := e.readSource(ctx, current.Key, 0)
	if err != nil || isMarker(current) || !source.Sync.RefersTo(current.Key, current.Version) || source.Sync.Host != "" {
		return err
	}
	stat := &source.Snapshot.Stat
	metadata, err := e.readMarkerAttributes(ctx, current, Defaults{File: stat.Attributes})
	if err == nil && !source.NeedsMetadata && IsExposedBy(stat.Attributes, metadata.Attributes) {
		base := source.Sync.PermissionBase
		if base == nil || *base == current.Version {
			return nil
		}
		metadata.Attributes, metadata.Missing = stat.Attributes, current.Metadata.FindMissingAttributes()
		err = e.inheritFromVersionsAbove(ctx, metadata, &current.ObjectRef, *base)
	}
	if err != nil || !source.NeedsMetadata && metadata.Attributes.GetPermissions() == stat.Attributes.GetPermissions() {
		return err
	}
	request := &namespace.Metadata{File: source.File, Revision: stat.Revision, Attributes: metadata.Attributes, Missing: metadata.Missing}
	_, err = bucketsync.SetSkippedPermissions.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request)
	return err
}
