package restore

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// maxExportLag is the time within which a healthy cluster exports the marker of a new directory.
const maxExportLag = time.Minute

// findImplicitOrigin returns when prefix, which had no marker at the requested time, became an implicit directory. It
// returns the zero time if its marker can just have been waiting for its export. descendants are the selected versions
// below prefix. isProven is false if only a long wait for the next marker indicates the result.
func (r *restorer) findImplicitOrigin(
	ctx context.Context, prefix string, descendants []bucket.Version,
) (origin time.Time, isProven bool, err error) {
	if origin, err = r.findObjectWrite(ctx, descendants); err != nil || !origin.IsZero() {
		return origin, true, err
	}
	markers, err := r.listMarkerVersions(ctx, prefix)
	if err != nil {
		return origin, false, err
	}
	var removalTime time.Time
	if index := slices.IndexFunc(markers, func(marker bucket.Version) bool {
		return !marker.LastModified.After(r.request.Time)
	}); index >= 0 {
		// A client can delete a marker that never existed. Only an older one can have expired.
		if hasObjectVersion(markers[index:]) || r.Bucket.GetTime().Sub(markers[len(markers)-1].LastModified) >= minExpiryAge {
			removalTime = markers[index].LastModified
		}
		markers = markers[:index]
	}
	// A program can have edited, renamed or removed the object that created the directory.
	page, err := r.Bucket.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix})
	if err != nil {
		return origin, false, err
	}
	earlier := slices.DeleteFunc(page.Versions, func(version bucket.Version) bool {
		return version.IsDeleteMarker || version.Key == prefix || !version.LastModified.After(removalTime) ||
			version.LastModified.After(r.request.Time)
	})
	slices.SortStableFunc(earlier, compareWriteTimes)
	if origin, err = r.findObjectWrite(ctx, earlier); err != nil || !origin.IsZero() {
		return origin, true, err
	}
	if oldest := slices.MinFunc(descendants, compareWriteTimes).LastModified; len(markers) > 0 &&
		markers[len(markers)-1].LastModified.Sub(oldest) > maxExportLag {
		origin = oldest
	}
	return origin, false, nil
}

// recreateImplicitDirectory gives a marker to a directory that never had one and has vanished, if it would now inherit
// other permissions than at its creation.
func (r *restorer) recreateImplicitDirectory(
	ctx context.Context, prefix string, descendants []bucket.Version,
) (isChanged bool, err error) {
	page, err := r.Bucket.List(ctx, bucket.ListRequest{Prefix: prefix, Limit: 1})
	if err != nil || len(page.Versions) > 0 || page.IsTruncated {
		return false, err
	}
	oldestWrite := slices.MinFunc(descendants, compareWriteTimes).LastModified
	origin, _, err := r.Syncer.FindPrefixStart(ctx, prefix, oldestWrite)
	if err != nil {
		return false, err
	}
	permissions, isEstimate, err := r.findInheritedPermissions(ctx, prefix, origin)
	isOriginUnknown := false
	if err == nil && permissions != nil && origin.Before(oldestWrite) {
		// The earlier keys can be those of another directory, which a rename has replaced without a gap.
		var later *model.Attributes
		if later, _, err = r.findInheritedPermissions(ctx, prefix, oldestWrite); later != nil && *later != *permissions {
			permissions, isEstimate, isOriginUnknown = new(later.Intersect(*permissions)), true, true
		}
	}
	if err != nil || permissions == nil {
		return false, err
	}
	defaults, err := r.Syncer.FindDefaults(ctx, prefix)
	if err != nil || defaults.Directory == *permissions && !isOriginUnknown {
		return false, err
	}
	if r.request.IsDryRun { // The parents are not restored, so defaults can lack their permissions.
		restored, _, err := r.findInheritedPermissions(ctx, prefix, r.request.Time)
		return isEstimate || restored != nil && *restored != *permissions, err
	}
	stat := model.Stat{Kind: model.KindDirectory, Attributes: *permissions}
	stat.Attributes.ModifyTime, stat.Attributes.AccessTime = origin.UnixNano(), origin.UnixNano()
	absent := &bucket.Version{Object: bucket.Object{ObjectRef: model.ObjectRef{Key: prefix}}}
	err = r.uploadSource(ctx, &namespace.ExportSource{Snapshot: model.Snapshot{Stat: stat}}, "", absent)
	if err == nil && isEstimate {
		err = errInheritanceUnknown
	}
	return true, err
}

func compareWriteTimes(left, right bucket.Version) int {
	return left.LastModified.Compare(right.LastModified)
}

// findObjectWrite returns the time of the first of versions that an object client wrote, or the zero time.
func (r *restorer) findObjectWrite(ctx context.Context, versions []bucket.Version) (time.Time, error) {
	for _, version := range versions {
		if err := r.FetchMetadata(ctx, &version); err != nil {
			return time.Time{}, err
		}
		if version.Refusal == nil && (!version.Metadata.HasAttributes() || engine.DescribeExport(&version.Object).ID == "") {
			return version.LastModified, nil
		}
	}
	return time.Time{}, nil
}
