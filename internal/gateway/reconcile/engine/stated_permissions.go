package engine

import (
	"context"
	"maps"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A change of permissions keeps the ETag, so no condition orders it against another write. A write of either side
// therefore changes only the permissions in which it differs from the version that it has started from.

// maxExaminedVersionCount bounds the HEAD requests in the search for that version, and for the later ones.
const maxExaminedVersionCount = 64

// omitRepeatedPermissions adds to request.Missing the permissions that object only passes on from the version that its
// writer has read. That is the newest earlier one with its export id.
func (e *Engine) omitRepeatedPermissions(
	ctx context.Context, request *keytable.Import, object *bucket.Object, state keyState,
) error {
	base := state.Record.GetCurrent()
	if !base.Exists() && !request.MayHavePredecessor || base.ID == object.Version || request.Kind != model.KindFile ||
		request.Mode != keytable.ImportAnnounced && request.Mode != keytable.ImportCurrent {
		return nil
	}
	read, err := e.findReadVersion(ctx, object)
	if read != nil {
		request.RepeatedPermissions = new(request.Attributes.GetPermissions())
		request.Missing |= selectRepeatedPermissions(object, read)
	}
	return err
}

// canRepeatExport reports whether object, which may be nil, has an export id and is no marker.
func canRepeatExport(object *bucket.Object) bool {
	id, _ := parseExportMetadata(object)
	return id != "" && !isMarker(object) && version.GetActive() >= 5
}

// findReadVersion returns the version whose metadata object passes on, or nil.
func (e *Engine) findReadVersion(ctx context.Context, object *bucket.Object) (*bucket.Object, error) {
	if !canRepeatExport(object) {
		return nil, nil
	}
	_, replaced := parseExportMetadata(object)
	var earlier []model.VersionID
	isEarlier := false
	err := e.Store.ScanHistory(ctx, object.Key, func(listed *bucket.Version) bool {
		if !isEarlier {
			isEarlier = listed.Version == object.Version
			return true
		}
		if listed.IsDeleteMarker || listed.Version == replaced {
			return false
		}
		earlier = append(earlier, listed.Version)
		return len(earlier) < maxExaminedVersionCount
	})
	if err != nil {
		return nil, err
	}
	read, _, err := selectReadVersion(ctx, object, earlier,
		func(ctx context.Context, version model.VersionID) (*bucket.Object, error) {
			return e.headListedObject(ctx, object.Key, version)
		})
	return read, err
}

// selectReadVersion is findReadVersion among earlier, the versions directly below object. isKnown is false if an older
// one can be the result.
func selectReadVersion(
	ctx context.Context, object *bucket.Object, earlier []model.VersionID,
	headVersion func(context.Context, model.VersionID) (*bucket.Object, error),
) (read *bucket.Object, isKnown bool, _ error) {
	id, replaced := parseExportMetadata(object)
	for index, version := range earlier {
		if version == replaced || index == maxExaminedVersionCount {
			return nil, true, nil
		}
		candidate, err := headVersion(ctx, version)
		if candidateID, _ := parseExportMetadata(candidate); err != nil || candidateID == id {
			return candidate, true, err
		}
	}
	return nil, false, nil
}

// findRepeatedPermissions returns the permissions that object, which may be nil, states and does not change.
func (e *Engine) findRepeatedPermissions(ctx context.Context, object *bucket.Object) (protocol.AttributeMask, error) {
	read, err := e.findReadVersion(ctx, object)
	return selectRepeatedPermissions(object, read), err
}

// removeRepeatedPermissions returns object, the version at index of search or nil, without those permissions.
func (e *Engine) removeRepeatedPermissions(
	ctx context.Context, search *permissionSearch, index int, object *bucket.Object,
) (*bucket.Object, error) {
	if !canRepeatExport(object) {
		return object, nil
	}
	read, isKnown, err := selectReadVersion(ctx, object, search.versions[index+1:], search.headVersion)
	if !isKnown && search.isPartial {
		read, err = e.findReadVersion(ctx, object)
	}
	repeated := selectRepeatedPermissions(object, read)
	if repeated == 0 {
		return object, err
	}
	reduced := *object
	reduced.Metadata.User = maps.Clone(object.Metadata.User)
	for name := range bucket.FormatPermissions(model.KindFile, model.Attributes{}, repeated) {
		delete(reduced.Metadata.User, name)
	}
	return &reduced, nil
}

// selectRepeatedPermissions returns the permissions that object and other state equally, if both have one export id.
func selectRepeatedPermissions(object, other *bucket.Object) protocol.AttributeMask {
	id, _ := parseExportMetadata(object)
	if otherID, _ := parseExportMetadata(other); id == "" || otherID != id {
		return 0
	}
	_, attributes := object.GetAttributes(model.Attributes{})
	_, otherAttributes := other.GetAttributes(model.Attributes{})
	stated := protocol.SetPermissions &^ object.Metadata.FindMissingAttributes() &^ other.Metadata.FindMissingAttributes()
	return stated.SelectUnchanged(&attributes, &otherAttributes)
}

// describeBuriedChange sets the BuriedChange of request, the import of object with keytable.ImportShadowed.
func (e *Engine) describeBuriedChange(ctx context.Context, request *keytable.Import, object *bucket.Object) error {
	stated := protocol.SetPermissions &^ object.Metadata.FindMissingAttributes()
	if request.Mode != keytable.ImportShadowed || request.Kind != model.KindFile || isMarker(object) || stated == 0 {
		return nil
	}
	later, err := e.headLaterVersions(ctx, object)
	if len(later) == 0 {
		return err
	}
	_, replaced := parseExportMetadata(later[0])
	if replaced == "" {
		return nil
	}
	base, err := e.headListedObject(bucket.WithPermissionRecords(ctx), object.Key, replaced)
	if base == nil || base.Refusal != nil || base.ETag != object.ETag {
		return err
	}
	// What the base does not state, the file has kept or inherited, and so the export states it.
	_, exported := later[0].GetAttributes(model.Attributes{})
	change := &keytable.BuriedChange{Attributes: request.Attributes}
	_, change.Base = base.GetAttributes(exported)
	change.Mask = stated & selectChangedPermissions(&change.Base, &change.Attributes)
	for index := 1; index < len(later); index++ {
		id, _ := parseExportMetadata(later[index])
		if previousID, _ := parseExportMetadata(later[index-1]); id == "" || id == previousID { // of an object client
			change.Mask &= later[index].Metadata.FindMissingAttributes() |
				selectRepeatedPermissions(later[index], later[index-1])
		}
	}
	if change.Mask != 0 {
		request.BuriedChange = change
	}
	return nil
}
