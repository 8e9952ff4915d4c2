package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// listAncestors returns the prefixes above key, outermost first.
func listAncestors(key string) (prefixes []string) {
	for index, character := range strings.TrimSuffix(key, "/") {
		if character == '/' {
			prefixes = append(prefixes, key[:index+1])
		}
	}
	return prefixes
}

// restoreDirectories restores the markers among versions and the directories above all of them, outermost
// first, so that nothing appears in a directory without its permissions.
func (r *restorer) restoreDirectories(ctx context.Context, versions []bucket.Version) error {
	markerByPrefix, descendantsByPrefix := map[string]*bucket.Version{}, map[string][]bucket.Version{}
	for _, version := range versions {
		for _, prefix := range listAncestors(version.Key) {
			descendantsByPrefix[prefix] = append(descendantsByPrefix[prefix], version)
		}
		if strings.HasSuffix(version.Key, "/") {
			markerByPrefix[version.Key], descendantsByPrefix[version.Key] = &version, nil
		}
	}
	return runByDepth(ctx, maps.Keys(descendantsByPrefix), func(ctx context.Context, prefix *string) error {
		switch marker := markerByPrefix[*prefix]; {
		case marker != nil:
			return r.restoreSelected(ctx, marker)
		case len(*prefix) <= len(r.request.Key):
			return r.undeleteAncestor(ctx, *prefix, &versions[0])
		default:
			return r.restoreUnselectedDirectory(ctx, *prefix, descendantsByPrefix[*prefix])
		}
	})
}

// runByDepth calls run for each of prefixes, outermost first, and concurrently for those of equal depth.
func runByDepth(ctx context.Context, prefixes iter.Seq[string], run func(context.Context, *string) error) error {
	prefixesByDepth := map[int][]string{}
	for prefix := range prefixes {
		depth := strings.Count(prefix, "/")
		prefixesByDepth[depth] = append(prefixesByDepth[depth], prefix)
	}
	for _, depth := range slices.Sorted(maps.Keys(prefixesByDepth)) {
		if err := admin.RunConcurrently(ctx, prefixesByDepth[depth], run); err != nil {
			return err
		}
	}
	return nil
}

// undeleteAncestor restores the marker of a directory above the requested key, if it is deleted.
func (r *restorer) undeleteAncestor(ctx context.Context, prefix string, descendant *bucket.Version) error {
	marker, err := r.findVersionAt(ctx, prefix, r.request.Time)
	if err == nil && marker == nil { // A directory keeps its permissions after the delete of its marker.
		marker, err = r.findDeletedMarker(ctx, prefix, r.request.Time)
	}
	if err == nil && marker == nil { // The marker can be newer than descendant.
		var history []bucket.Version
		if history, err = r.listVersionsSince(ctx, descendant); len(history) > 1 {
			lastTime := history[len(history)-2].LastModified.Add(-time.Nanosecond)
			marker, err = r.findVersionAt(ctx, prefix,
				slices.MaxFunc([]time.Time{lastTime, descendant.LastModified}, time.Time.Compare))
		}
	}
	if err != nil || marker == nil {
		return err
	}
	if current, err := r.HeadCurrent(ctx, prefix); err != nil || current.Version != "" {
		return err
	}
	r.restoreVersion(ctx, marker)
	return ctx.Err()
}

// errMarkerUnknown stops no key below its directory, since no later run could restore that.
var errMarkerUnknown = errors.New(
	"the bucket no longer has the directory's marker of that time: check its owner and mode")

// restoreUnselectedDirectory handles a directory in the requested tree whose marker is in an earlier page, or which had
// none.
func (r *restorer) restoreUnselectedDirectory(ctx context.Context, prefix string, descendants []bucket.Version) error {
	history, err := r.listMarkerVersions(ctx, prefix)
	if err != nil {
		return err
	}
	marker, err := r.findVersionAt(ctx, prefix, r.request.Time)
	if err != nil {
		return err
	}
	if marker != nil {
		r.restoreVersion(ctx, marker)
		return ctx.Err()
	}
	if len(history) == 0 {
		r.changeKey(ctx, RestoredKey{Key: prefix, Time: r.request.Time, WasDeleted: true},
			func(*RestoredKey) (bool, error) { return r.recreateImplicitDirectory(ctx, prefix, descendants) })
		return ctx.Err()
	}
	restored := RestoredKey{Key: prefix, Time: r.request.Time, WasDeleted: history[0].IsDeleteMarker}
	isReported := r.changeKey(ctx, restored, func(*RestoredKey) (bool, error) {
		return r.resetMarker(ctx, history, descendants)
	})
	if !isReported && history[0].IsDeleteMarker {
		return r.undeleteAncestor(ctx, prefix, &descendants[0])
	}
	return ctx.Err()
}

// resetMarker gives a directory that had no marker the permissions that it inherited then. history is that of its later
// markers.
func (r *restorer) resetMarker(ctx context.Context, history, descendants []bucket.Version) (isChanged bool, err error) {
	isKnown, err := r.isMarkerKnownAt(ctx, history[0].Key, r.request.Time)
	switch {
	case err != nil || !hasObjectVersion(history):
		return false, err // A client can delete a marker that never existed.
	case isKnown:
		return r.writeInheritedMarker(ctx, history, descendants, true)
	case history[len(history)-1].IsDeleteMarker: // The deleted marker has expired or never existed.
		_, err = r.writeInheritedMarker(ctx, history, descendants, false)
	}
	return false, cmp.Or(err, errMarkerUnknown)
}

// writeInheritedMarker makes the change of resetMarker. Unless isAbsenceKnown is set, it widens no permissions.
func (r *restorer) writeInheritedMarker(
	ctx context.Context, history, descendants []bucket.Version, isAbsenceKnown bool,
) (isChanged bool, err error) {
	current := history[0]
	if isOpaque, err := r.isMarkerOpaque(ctx, current.Key); err != nil || isOpaque {
		return false, cmp.Or(err, errMarkerUnknown)
	}
	index := slices.IndexFunc(history, func(version bucket.Version) bool { return !version.IsDeleteMarker })
	if index < 0 || !history[index].LastModified.After(r.request.Time) {
		return false, nil
	}
	last := history[index]
	if err := r.FetchMetadata(ctx, &last); err != nil || last.Size > 0 || last.Refusal != nil {
		return false, err
	}
	if stored, err := r.findMarkerAttributes(ctx, &last, model.Attributes{}); stored == nil {
		return false, err
	}
	implicit, err := r.findImplicitPermissions(ctx, current.Key, descendants)
	if implicit == nil {
		return false, err
	}
	inherited := &implicit.permissions
	attributes, err := r.findMarkerAttributes(ctx, &last, *inherited)
	// The marker of a private directory can have been stuck.
	if attributes == nil || (!implicit.isProven || !isAbsenceKnown) && attributes.IsExposedBy(*inherited) {
		return false, err
	}
	if isChanged = current.IsDeleteMarker || attributes.GetPermissions() != *inherited; !isChanged || r.request.IsDryRun {
		return isChanged, nil
	}
	source := &namespace.ExportSource{Sync: namespace.EntrySync{Source: &last.ObjectRef}}
	attributes.Mode, attributes.UID, attributes.GID = inherited.Mode, inherited.UID, inherited.GID
	source.Snapshot.Stat = model.Stat{Kind: model.KindDirectory, Attributes: *attributes}
	err = r.uploadSource(ctx, source, last.Version, &current)
	if err == nil && implicit.isEstimate {
		err = errInheritanceUnknown
	}
	return true, err
}

// implicitPermissions are those that a directory had without a marker.
type implicitPermissions struct {
	permissions model.Attributes
	// isProven is that of findImplicitOrigin, and isEstimate that of findInheritedPermissions.
	isProven, isEstimate bool
}

// findImplicitPermissions returns those that the directory at prefix had without a marker at the requested time, or nil
// if nothing shows that it existed so.
func (r *restorer) findImplicitPermissions(
	ctx context.Context, prefix string, descendants []bucket.Version,
) (*implicitPermissions, error) {
	var permissions *model.Attributes
	deleted, err := r.findDeletedMarker(ctx, prefix, r.request.Time)
	if deleted != nil {
		deleted, err = r.dropIfRecreated(ctx, deleted)
	}
	if deleted != nil { // The directory has kept its permissions.
		permissions, err = r.findMarkerAttributes(ctx, deleted, r.Syncer.GetDefaults().Directory)
	}
	if err != nil {
		return nil, err
	}
	if permissions != nil {
		return &implicitPermissions{permissions: permissions.GetPermissions(), isProven: true}, nil
	}
	origin, isProven, err := r.findImplicitOrigin(ctx, prefix, descendants)
	if err != nil || origin.IsZero() {
		return nil, err
	}
	origin, _, err = r.Syncer.FindPrefixStart(ctx, prefix, origin) // Replaced or removed keys can be older.
	if err != nil {
		return nil, err
	}
	permissions, isEstimate, err := r.findInheritedPermissions(ctx, prefix, origin)
	if err != nil || permissions == nil {
		return nil, cmp.Or(err, errMarkerUnknown)
	}
	return &implicitPermissions{*permissions, isProven, isEstimate}, nil
}

// dropIfRecreated returns nil if the directory of deleted, a marker, had no key at some time between that delete and
// the requested one. Otherwise it returns deleted.
func (r *restorer) dropIfRecreated(ctx context.Context, deleted *bucket.Version) (*bucket.Version, error) {
	history, err := r.listMarkerVersions(ctx, deleted.Key)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(history, func(version bucket.Version) bool { return version.Version == deleted.Version })
	start, isComplete, err := r.Syncer.FindPrefixStart(ctx, deleted.Key, r.request.Time)
	if err != nil || index > 0 && isComplete && start.Sub(history[index-1].LastModified) > versionTimeTolerance {
		return nil, err
	}
	return deleted, nil
}

// checkAncestors fails if a directory above key could not be restored.
func (r *restorer) checkAncestors(key string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, restored := range r.reply.Keys {
		if restored.Failure != "" && restored.Failure != errMarkerUnknown.Error() &&
			restored.Failure != errInheritanceUnknown.Error() && strings.HasSuffix(restored.Key, "/") &&
			strings.HasPrefix(key, restored.Key) {
			return fmt.Errorf("the directory %q could not be restored", restored.Key)
		}
	}
	return nil
}
