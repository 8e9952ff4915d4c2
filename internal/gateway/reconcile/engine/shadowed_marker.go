package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// All empty markers have one ETag, so the condition of an export passes over a marker that is not imported yet. The
// audit merges the permissions of the two. See journal/bugs/marker-below-an-export.md.

// describeShadowedMarker completes request, the import of marker with keytable.ImportShadowed.
func (e *Engine) describeShadowedMarker(ctx context.Context, request *keytable.Import, marker *bucket.Object) error {
	shadowed := &keytable.ShadowedMarker{}
	request.Shadowed = shadowed
	later, err := e.headLaterVersions(ctx, marker)
	if err != nil || later == nil {
		return err
	}
	_, replaced := parseExportMetadata(later[0])
	if replaced == "" {
		return nil
	}
	base, err := e.headListedObject(ctx, marker.Key, replaced)
	if base == nil || base.Refusal != nil {
		return err
	}
	getInherited := func() (model.Attributes, error) {
		defaults, _, err := e.findDefaults(ctx, getParentPrefix(marker.Key), e.LookupName)
		return defaults.Directory, err
	}
	previous, err := e.readMarkerPermissions(ctx, base, getInherited)
	if err != nil {
		return err
	}
	// These include what other markers between base and marker state.
	permissions, err := e.readMarkerPermissions(ctx, marker, getInherited)
	if err != nil {
		return err
	}
	protocol.SetPermissions.Copy(&request.Attributes, &permissions)
	request.Missing = marker.Metadata.FindMissingAttributes() &^ selectChangedPermissions(&previous, &permissions)
	shadowed.Base = &previous
	var exportIDs []string
	for _, version := range later {
		id, _ := parseExportMetadata(version)
		if id == "" || slices.Contains(exportIDs, id) { // An object client has written it.
			request.Missing |= protocol.SetPermissions &^ version.Metadata.FindMissingAttributes()
		} else {
			_, attributes := version.GetAttributes(previous)
			shadowed.Changed |= selectChangedPermissions(&previous, &attributes)
		}
		exportIDs = append(exportIDs, id)
	}
	return nil
}

func selectChangedPermissions(previous, current *model.Attributes) protocol.AttributeMask {
	return protocol.SetPermissions &^ protocol.SetPermissions.SelectUnchanged(previous, current)
}

// headLaterVersions returns the versions above object, oldest first. It returns nil unless all are readable, and are
// markers exactly if object is one.
func (e *Engine) headLaterVersions(ctx context.Context, object *bucket.Object) (later []*bucket.Object, _ error) {
	history, err := e.readHistory(ctx, object.Key, object.Version)
	count := findHistoryIndex(history, object.Version)
	if err != nil || count < 0 || count > maxExaminedVersionCount {
		return nil, err
	}
	for _, item := range slices.Backward(history[:count]) {
		if item.isMarker {
			return nil, nil
		}
		version, err := e.headListedObject(ctx, object.Key, item.ID)
		if version == nil || version.Refusal != nil || isMarker(version) != isMarker(object) {
			return nil, err
		}
		later = append(later, version)
	}
	return later, nil
}
