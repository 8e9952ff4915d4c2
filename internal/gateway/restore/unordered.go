package restore

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The time of a marker does not say which keys have inherited from it: it has whole seconds, and an export follows its
// chmod. See journal/bugs/restore-in-the-second-of-a-chmod.md.

// inheritedDefaults is what a key has inherited from one directory.
type inheritedDefaults struct {
	engine.Defaults
	// isEstimate means that the key can have inherited others, which these do not expose.
	isEstimate bool
}

// resolveNearbyMarkers corrects defaults, those of the marker at markerKey at creationTime, by the changes that a key
// of that time can have preceded or followed.
func (r *restorer) resolveNearbyMarkers(
	ctx context.Context, markerKey string, creationTime time.Time, kind model.Kind, defaults engine.Defaults,
) (inheritedDefaults, error) {
	result := inheritedDefaults{Defaults: defaults}
	history, err := r.listMarkerVersions(ctx, markerKey)
	if err != nil {
		return result, err
	}
	var candidates []engine.Defaults
	isExported := true
	for index, marker := range slices.Backward(history) {
		if marker.LastModified.Before(creationTime) {
			continue
		}
		isAfterRequest := marker.LastModified.After(r.request.Time)
		if marker.IsDeleteMarker || marker.LastModified.Sub(creationTime) > maxExportLag ||
			isAfterRequest && marker.LastModified.After(creationTime) {
			break
		}
		if index+1 == len(history) || history[index+1].IsDeleteMarker {
			continue
		}
		next, err := r.findMarkerDefaults(ctx, &marker, defaults)
		if err != nil {
			return result, err
		}
		if engine.GetChangeTime(&marker.Object).After(creationTime) {
			break
		}
		previous, err := r.findMarkerDefaults(ctx, new(history[index+1]), defaults)
		if err != nil {
			return result, err
		}
		candidates, result.Defaults, isExported = append(candidates, previous), next, !isAfterRequest
	}
	last := result.Defaults
	for _, candidate := range candidates {
		// A key that the change would have exposed has got a record or a marker first.
		isRecorded := isExported && getPermissions(candidate, kind).IsExposedBy(getPermissions(last, kind))
		if !isRecorded && getPermissions(candidate, kind) != getPermissions(last, kind) {
			result.File = result.File.Intersect(candidate.File)
			result.Directory = result.Directory.Intersect(candidate.Directory)
			result.isEstimate = true
		}
	}
	return result, nil
}

// findMarkerDefaults returns what keys inherit from marker, or fallback if it has no permissions or is gone.
func (r *restorer) findMarkerDefaults(
	ctx context.Context, marker *bucket.Version, fallback engine.Defaults,
) (engine.Defaults, error) {
	attributes, err := r.findMarkerAttributes(ctx, marker, fallback.Directory)
	if status.Is(err, status.NotFound) {
		return fallback, nil
	}
	if attributes == nil {
		return fallback, err
	}
	return r.Syncer.GetDefaults().InheritFrom(*attributes), err
}

func getPermissions(defaults engine.Defaults, kind model.Kind) model.Attributes {
	if kind == model.KindDirectory {
		return defaults.Directory
	}
	return defaults.File
}
