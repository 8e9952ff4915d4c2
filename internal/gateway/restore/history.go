package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// listVersionsSince returns the history of a key from its current version down to oldest.
func (r *restorer) listVersionsSince(
	ctx context.Context, oldest *bucket.Version,
) (history []bucket.Version, err error) {
	history, isFound, err := r.readHistory(ctx, oldest.Key, func(version *bucket.Version) bool {
		return version.Version == oldest.Version
	})
	if !isFound {
		return nil, cmp.Or(err, status.Errorf(status.NotFound, "version %q has expired", oldest.Version))
	}
	return history, err
}

// listMarkerVersions returns the history of the marker of prefix. The caller must not change it.
func (r *restorer) listMarkerVersions(ctx context.Context, prefix string) (history []bucket.Version, err error) {
	if cached, isCached := r.markerVersionsByPrefix.Load(prefix); isCached {
		return cached.([]bucket.Version), nil
	}
	if err = r.Bucket.ScanHistory(ctx, prefix, func(version *bucket.Version) bool {
		history = append(history, *version)
		return true
	}); err == nil {
		r.markerVersionsByPrefix.Store(prefix, history)
	}
	return history, err
}

// findVersionAt returns the marker that prefix had at moment, or nil.
func (r *restorer) findVersionAt(ctx context.Context, prefix string, moment time.Time) (*bucket.Version, error) {
	history, err := r.listMarkerVersions(ctx, prefix)
	index := slices.IndexFunc(history, func(version bucket.Version) bool { return !version.LastModified.After(moment) })
	if err == nil && index < 0 {
		return r.findReplacedMarker(ctx, prefix, moment)
	}
	if err != nil || history[index].IsDeleteMarker {
		return nil, err
	}
	return new(history[index]), nil
}

func hasObjectVersion(history []bucket.Version) bool {
	return slices.ContainsFunc(history, func(version bucket.Version) bool { return !version.IsDeleteMarker })
}

// isMarkerKnownAt is false if the bucket has lost a version of the marker of prefix that can have been current at
// moment.
func (r *restorer) isMarkerKnownAt(ctx context.Context, prefix string, moment time.Time) (bool, error) {
	history, err := r.listMarkerVersions(ctx, prefix)
	if err != nil || len(history) == 0 || !history[len(history)-1].LastModified.After(moment) {
		return true, err
	}
	oldest := history[len(history)-1]
	err = r.FetchMetadata(ctx, &oldest)
	return !oldest.IsDeleteMarker && oldest.Refusal == nil && engine.DescribeExport(&oldest.Object).Replaced == "", err
}

// isMarkerOpaque reports whether prefix has a marker without attributes on a store that keeps no versions of markers.
// That store can have dropped them, so only the cluster knows the directory's permissions.
func (r *restorer) isMarkerOpaque(ctx context.Context, prefix string) (bool, error) {
	history, err := r.listMarkerVersions(ctx, prefix)
	if capabilities, _ := r.Bucket.GetCapabilities(); err != nil || capabilities.FlatKeys || len(history) != 1 ||
		history[0].Version != bucket.NullVersion {
		return false, err
	}
	marker := history[0]
	err = r.FetchMetadata(ctx, &marker)
	return !marker.Metadata.HasAttributes(), err
}

// findInheritedPermissions returns what key inherited if it was first written at creationTime, or nil if the bucket no
// longer tells. If the bucket leaves several candidates, the result exposes none of them, and isEstimate is set.
func (r *restorer) findInheritedPermissions(
	ctx context.Context, key string, creationTime time.Time,
) (found *model.Attributes, isEstimate bool, err error) {
	found, isEstimate, err = r.inheritFromMarkers(ctx, key, creationTime, nil)
	// A key of an existing bucket is imported at its first use, whose time is unknown.
	findLaterMarker := func(ctx context.Context, prefix string) (*bucket.Version, error) {
		return r.findVersionAt(ctx, prefix, r.request.Time)
	}
	// A directory keeps its permissions if a client deletes only its marker.
	findDeletedMarker := func(ctx context.Context, prefix string) (*bucket.Version, error) {
		return r.findDeletedMarker(ctx, prefix, creationTime)
	}
	for index, findMarker := range []markerLookup{findLaterMarker, findDeletedMarker} {
		var candidate *model.Attributes
		if err == nil {
			candidate, _, err = r.inheritFromMarkers(ctx, key, creationTime, findMarker)
		}
		switch {
		case index == 0 && (found == nil || candidate == nil):
			found = candidate
		case found != nil && candidate != nil && *candidate != *found:
			found, isEstimate = new(found.Intersect(*candidate)), true
		}
	}
	return found, isEstimate, err
}

// markerLookup returns the marker that stands in for an absent one of prefix, or nil.
type markerLookup func(ctx context.Context, prefix string) (*bucket.Version, error)

// findDeletedMarker returns the last marker of prefix, if that was deleted before moment and an older key has kept the
// directory in existence. Otherwise it returns nil.
func (r *restorer) findDeletedMarker(ctx context.Context, prefix string, moment time.Time) (*bucket.Version, error) {
	history, err := r.listMarkerVersions(ctx, prefix)
	isEarlierMarker := func(version bucket.Version) bool {
		return !version.IsDeleteMarker && !version.LastModified.After(moment)
	}
	index := slices.IndexFunc(history, isEarlierMarker)
	if err != nil || index < 1 || !history[index-1].IsDeleteMarker || history[index-1].LastModified.After(moment) {
		return nil, err
	}
	if hasKey, err := r.hasKeyThroughout(ctx, prefix, history[index-1].LastModified); err != nil || !hasKey {
		return nil, err
	}
	return new(history[index]), nil
}

// hasKeyThroughout reports whether one of the first keys below prefix existed from before deleteTime until well after
// it. A recursive delete removes the keys together with the marker.
func (r *restorer) hasKeyThroughout(ctx context.Context, prefix string, deleteTime time.Time) (bool, error) {
	if cached, isCached := r.survivalByDelete.Load(markerDelete{prefix, deleteTime}); isCached {
		return cached.(bool), nil
	}
	page, err := r.Bucket.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix})
	if err != nil {
		return false, err
	}
	hasKey := page.IsTruncated // Any other key can be such.
	var removedKey string
	for _, version := range page.Versions { // Those of one key are newest first.
		switch {
		case version.Key == prefix || version.Key == removedKey:
		case version.IsDeleteMarker && !version.LastModified.After(deleteTime.Add(versionTimeTolerance)):
			removedKey = version.Key
		case !version.IsDeleteMarker && !version.LastModified.After(deleteTime):
			hasKey = true
		}
	}
	r.survivalByDelete.Store(markerDelete{prefix, deleteTime}, hasKey)
	return hasKey, nil
}

type markerDelete struct {
	prefix string
	time   time.Time
}

// inheritFromMarkers is findInheritedPermissions for one candidate. findSubstitute, which may be nil, supplies the
// marker of a directory that had none at creationTime.
func (r *restorer) inheritFromMarkers(
	ctx context.Context, key string, creationTime time.Time, findSubstitute markerLookup,
) (_ *model.Attributes, isEstimate bool, _ error) {
	defaults, err := r.findRootDefaults(ctx, creationTime)
	if err != nil {
		return nil, false, err
	}
	markerKey := reconcile.RootKey
	for _, prefix := range slices.Backward(listAncestors(key)) {
		if isOpaque, err := r.isMarkerOpaque(ctx, prefix); err != nil {
			return nil, false, err
		} else if isOpaque {
			if marker, err := r.findVersionAt(ctx, prefix, creationTime); marker == nil { // The directory has changed since.
				return nil, false, err
			}
			if defaults, err = r.Syncer.FindDefaults(ctx, prefix); err != nil {
				return nil, false, err
			}
			markerKey = prefix
			break
		}
		marker, err := r.findVersionAt(ctx, prefix, creationTime)
		if err == nil && marker == nil && findSubstitute != nil {
			marker, err = findSubstitute(ctx, prefix)
		}
		if err != nil {
			return nil, false, err
		}
		if marker == nil {
			history, err := r.listMarkerVersions(ctx, prefix)
			if err != nil {
				return nil, false, err
			}
			if !strings.HasSuffix(key, "/") && !hasObjectVersion(history) { // A client can delete a marker that never existed.
				continue
			}
			if isKnown, err := r.isMarkerKnownAt(ctx, prefix, creationTime); err != nil || !isKnown {
				return nil, false, err
			}
		} else if attributes, err := r.findMarkerAttributes(ctx, marker, defaults.Directory); err != nil {
			return nil, false, err
		} else if attributes != nil {
			defaults, markerKey = r.Syncer.GetDefaults().InheritFrom(*attributes), prefix
			break
		}
	}
	kind := model.KindFile
	if strings.HasSuffix(key, "/") {
		kind = model.KindDirectory
	}
	inherited, err := r.resolveNearbyMarkers(ctx, markerKey, creationTime, kind, defaults)
	if err != nil {
		return nil, false, err
	}
	return new(getPermissions(inherited.Defaults, kind)), inherited.isEstimate, nil
}

// findMarkerAttributes returns the attributes that marker stores or keeps from an older version, or nil. defaults
// supplies those that it lacks.
func (r *restorer) findMarkerAttributes(
	ctx context.Context, marker *bucket.Version, defaults model.Attributes,
) (*model.Attributes, error) {
	if marker.Version != bucket.ReplacedMarkerVersion {
		if err := r.FetchMetadata(ctx, marker); err != nil || marker.Refusal != nil {
			return nil, cmp.Or(err, marker.Refusal)
		}
	}
	if marker.Metadata.HasAttributes() {
		_, attributes := marker.GetAttributes(defaults)
		return &attributes, nil
	}
	if history, err := r.listMarkerVersions(ctx, marker.Key); err != nil || len(history) < 2 {
		return nil, err
	}
	kept, _, err := r.FindKeptAttributes(ctx, marker)
	return kept, err
}

// findAttributes returns the attributes to store in a copy of the last version of history, or nil if the copy needs
// none. warning is set if they are an estimate. It fills the Metadata of that version, whose own attributes take
// precedence.
func (r *restorer) findAttributes(
	ctx context.Context, history []bucket.Version,
) (found *model.Attributes, warning, err error) {
	version := &history[len(history)-1]
	if err = r.FetchMetadata(ctx, version); err != nil || admin.FindMissingPermissions(version) == 0 {
		return nil, nil, err
	}
	found, warning, err = r.deriveAttributes(ctx, history, *version)
	if warning != nil {
		return found, warning, err
	}
	if err != nil || found == nil || strings.HasSuffix(version.Key, "/") {
		return found, nil, err
	}
	return r.applyLaterPermissions(ctx, history, *found)
}

// deriveAttributes is findAttributes for version, the last of history, which lacks permissions. Such an object write
// keeps those of the file that it replaces.
func (r *restorer) deriveAttributes(
	ctx context.Context, history []bucket.Version, version bucket.Version,
) (found *model.Attributes, warning, err error) {
	kept, err := r.FindKeptPermissions(ctx, &version, admin.FindMissingPermissions(&version))
	if err != nil || kept.Missing == 0 {
		return &kept.Attributes, nil, err
	}
	hasChanged := slices.ContainsFunc(history[:len(history)-1], func(later bucket.Version) bool {
		err = r.FetchMetadata(ctx, &later)
		return err != nil || later.IsDeleteMarker || admin.FindMissingPermissions(&later) != protocol.SetPermissions
	})
	if err != nil || !hasChanged {
		return nil, nil, err
	}
	found, isEstimate, err := r.findInheritedPermissions(ctx, version.Key, kept.CreationTime)
	if err == nil && found == nil && !strings.HasSuffix(version.Key, "/") {
		found, err = r.estimatePermissions(ctx, history)
		warning = errPermissionsUnknown
	} else if isEstimate {
		warning = errInheritanceUnknown
	}
	if found == nil {
		return nil, nil, err
	}
	kept.Missing.Copy(&kept.Attributes, found)
	return &kept.Attributes, warning, err
}

var errInheritanceUnknown = errors.New("the key is restored with the narrowest permissions that it can have " +
	"inherited, because its directory has had several: check its owner and mode")

// estimatePermissions returns the last permissions that history stores, or else those of a new file in its directory.
// Both can have been opened since the last version of history, so only the owner keeps any access.
func (r *restorer) estimatePermissions(ctx context.Context, history []bucket.Version) (*model.Attributes, error) {
	prefix, _ := keymap.SplitKey(history[0].Key)
	defaults, err := r.Syncer.FindDefaults(ctx, prefix)
	if err != nil {
		return nil, err
	}
	permissions := defaults.File
	for _, later := range history[:len(history)-1] {
		if err := r.FetchMetadata(ctx, &later); err != nil {
			return nil, err
		}
		kind, attributes := later.GetAttributes(defaults.File)
		if !later.IsDeleteMarker && kind != model.KindSymlink &&
			later.Metadata.FindMissingAttributes()&protocol.SetPermissions == 0 {
			permissions = attributes.GetPermissions()
			break
		}
	}
	permissions.Mode &= 0o600
	return &permissions, nil
}
