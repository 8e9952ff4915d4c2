package restore

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// This file restores a directory on a store that keeps no versions of markers. See journal/decisions/marker-records.md.

// findReplacedMarker returns the recorded marker that prefix had at moment, or nil.
func (r *restorer) findReplacedMarker(ctx context.Context, prefix string, moment time.Time) (*bucket.Version, error) {
	cached, isCached := r.replacedMarkersByPrefix.Load(prefix)
	if !isCached {
		listed, err := r.Bucket.ListReplacedMarkers(ctx, prefix)
		if err != nil {
			return nil, err
		}
		cached, _ = r.replacedMarkersByPrefix.LoadOrStore(prefix, listed)
	}
	markers := cached.([]bucket.ReplacedMarker)
	index := slices.IndexFunc(markers, func(marker bucket.ReplacedMarker) bool { return marker.EndTime.After(moment) })
	if index < 0 || markers[index].LastModified.After(moment) {
		return nil, nil
	}
	return new(markers[index].Version), nil
}

// restoreChangedDirectory restores the recorded marker of prefix, if there is one. The directory need not have had a
// file.
func (r *restorer) restoreChangedDirectory(ctx context.Context, prefix *string) error {
	marker, err := r.findReplacedMarker(ctx, *prefix, r.request.Time)
	if marker == nil {
		return err
	}
	r.restoreVersion(ctx, marker)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reply.FoundCount++
	return ctx.Err()
}

// restoreRemovedDirectories restores the directories of the requested tree, in one page of the marker records, that
// have no marker and no restored key below them. It includes their removed ancestors.
func (r *restorer) restoreRemovedDirectories(ctx context.Context) error {
	records, next, err := r.Bucket.ListMarkerRecords(ctx, r.request.Time, r.request.After)
	if err != nil {
		return err
	}
	r.reply.Next = next
	prefixes := map[string]bool{}
	if err := admin.RunConcurrently(ctx, records, func(ctx context.Context, record *model.ObjectRef) error {
		key, err := r.Bucket.ReadMarkerKey(ctx, record)
		if key == "" || r.request.Key != "" && !strings.HasPrefix(key, r.request.Key+"/") {
			return err
		}
		marker, err := r.findReplacedMarker(ctx, key, r.request.Time)
		if marker != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for _, prefix := range append(listAncestors(key), key) {
				prefixes[prefix] = true
			}
		}
		return err
	}); err != nil {
		return err
	}
	return runByDepth(ctx, maps.Keys(prefixes), func(ctx context.Context, prefix *string) error {
		if current, err := r.HeadCurrent(ctx, *prefix); err != nil || current.Version != "" {
			return err
		}
		return r.restoreChangedDirectory(ctx, prefix)
	})
}

// restoreReplacedMarker gives a directory the attributes of marker, unless its current marker has those permissions.
func (r *restorer) restoreReplacedMarker(
	ctx context.Context, marker *bucket.Version, restored *RestoredKey,
) (isChanged bool, err error) {
	current, err := r.HeadCurrent(ctx, marker.Key)
	if err != nil {
		return false, err
	}
	_, attributes := marker.GetAttributes(r.Syncer.GetDefaults().Directory)
	if _, present := current.GetAttributes(attributes); current.Size > 0 ||
		current.Metadata.HasAttributes() && present.GetPermissions() == attributes.GetPermissions() {
		return false, nil
	}
	if restored.WasDeleted = current.Version == ""; r.request.SelectsRemovedDirectories {
		if err := r.checkDirectoryIsListable(ctx, marker.Key); err != nil {
			return false, err
		}
	}
	if r.request.IsDryRun {
		return true, nil
	}
	source := &namespace.ExportSource{
		Snapshot: model.Snapshot{Stat: model.Stat{Kind: model.KindDirectory, Attributes: attributes}},
	}
	if current.Key = marker.Key; !restored.WasDeleted {
		source.Sync.Source = &current.ObjectRef
	}
	return true, r.uploadSource(ctx, source, marker.Version, &bucket.Version{Object: *current})
}

// checkDirectoryIsListable fails if the store would not list prefix, because a file has had its name or that of an
// ancestor.
func (r *restorer) checkDirectoryIsListable(ctx context.Context, prefix string) error {
	if capabilities, err := r.Bucket.GetCapabilities(); err != nil || capabilities.ListsBelowObjects {
		return err
	}
	for _, directory := range append(listAncestors(prefix), prefix) {
		if err := r.Bucket.CheckDirectoryKey(ctx, strings.TrimSuffix(directory, "/")); err != nil {
			return err
		}
	}
	return nil
}
