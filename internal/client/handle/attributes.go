package handle

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// deferredAttributes are the changes of attributes that travel with the next save.
type deferredAttributes struct {
	mask   protocol.AttributeMask
	values model.Attributes
	// pendingMask selects the values that a gateway keeps until the save of overwriteID. The save does not carry them.
	pendingMask protocol.AttributeMask
	overwriteID uint64
	// changes has one element for each name. It is replaced, never modified.
	changes []protocol.AttributeChange
}

// RecordAttributes keeps a later save of h from undoing request, which has changed the file.
func (h *Handle) RecordAttributes(request *protocol.SetAttributesRequest) {
	switch base := &h.base.Stat.Attributes; {
	case h.copy == nil:
		request.Mask.Copy(&h.deferred.values, &request.Attributes)
		(request.Mask & protocol.SetPermissions).Copy(base, &request.Attributes) // for a conflict copy
	case request.Mask&protocol.SetMode != 0 && base.Mode&^request.Attributes.Mode != 0:
		// The next save takes from the copy the permissions that the file has lost.
		base.Mode &= request.Attributes.Mode
		h.deferred.mask, h.deferred.values.Mode = h.deferred.mask|protocol.SetMode, base.Mode
	}
	h.recordModifyTime(request)
}

// DeferAttributes makes request part of the next save. If h has a conflict copy, request has already changed that.
func (h *Handle) DeferAttributes(request *protocol.SetAttributesRequest) {
	if h.copy != nil {
		request.Mask.Copy(&h.base.Stat.Attributes, &request.Attributes)
		h.deferred.mask &^= request.Mask
	} else {
		h.deferred.mask |= request.Mask &^ protocol.SetModifyTime
		request.Mask.Copy(&h.deferred.values, &request.Attributes)
	}
	h.recordModifyTime(request)
}

func (h *Handle) recordModifyTime(request *protocol.SetAttributesRequest) {
	if request.Mask&protocol.SetModifyTime != 0 {
		h.modifyTime, h.isTimeExplicit = request.Attributes.ModifyTime, true
		h.isStaged = h.isStaged && !h.HasWrites() // The staged draft has the earlier time.
	}
}

// DeferExtendedChange makes change, a result of protocol.AttributeChange.Defer, part of the next save.
func (h *Handle) DeferExtendedChange(change protocol.AttributeChange) {
	isReplaced := func(other protocol.AttributeChange) bool { return other.Attribute.Name == change.Attribute.Name }
	h.deferred.changes = append(slices.DeleteFunc(slices.Clone(h.deferred.changes), isReplaced), change)
}

// HasExtendedChanges reports whether the next save changes an extended attribute.
func (h *Handle) HasExtendedChanges() bool { return len(h.deferred.changes) > 0 }

// ApplyExtendedChanges returns the extended attributes that the next save would make of attributes.
func (h *Handle) ApplyExtendedChanges(attributes []model.ExtendedAttribute) []model.ExtendedAttribute {
	for _, change := range h.deferred.changes {
		attributes, _ = change.Apply(attributes) // A removal of an absent attribute changes nothing.
	}
	return attributes
}

// GetSavedRevision returns the revision of the base if h has published it, and 0 otherwise.
func (h *Handle) GetSavedRevision() model.Revision {
	if h.savedRevision != h.base.Stat.Revision || h.copy != nil {
		return 0
	}
	return h.savedRevision
}

// AdvanceModifyTime records that h is still being written. It reports false if a program has set the time.
func (h *Handle) AdvanceModifyTime(modifyTime int64) bool {
	if !h.isTimeExplicit {
		h.modifyTime = modifyTime
	}
	return !h.isTimeExplicit
}

// ResumeModifyTime lets unsaved writes advance the modification time that a program has set.
func (h *Handle) ResumeModifyTime() { h.isTimeExplicit = h.isTimeExplicit && !h.HasWrites() }

// TakeModifyTime ends the kind Touched, and returns the time that the caller must publish.
func (h *Handle) TakeModifyTime() int64 {
	if h.kind == Touched {
		h.kind = Unchanged
	}
	return h.modifyTime
}

// DescribeOverwrite returns the unsaved truncation or overwrite of h, or nil if no save can publish one. newID becomes
// its ID unless RecordPendingPermissions has recorded another.
func (h *Handle) DescribeOverwrite(newID uint64) *protocol.UnsavedOverwrite {
	if !h.IsOverwriting() || !h.IsAttached() || h.isUnfinished || h.failure != nil {
		return nil
	}
	id, retainedSize := cmp.Or(h.deferred.overwriteID, newID), h.retained
	if len(h.writes) > 0 {
		retainedSize = min(retainedSize, h.writes[0].Start)
	}
	return &protocol.UnsavedOverwrite{ID: id, Base: h.base.Stat.Revision, RetainedSize: retainedSize}
}

// GetOverwriteID returns the ID of the overwrite for which permissions wait, or 0.
func (h *Handle) GetOverwriteID() uint64 {
	if !h.IsAttached() || h.isUnfinished || h.failure != nil {
		return 0
	}
	return h.deferred.overwriteID
}

// GetAbandonedOverwriteID returns the ID of an overwrite of h for which permissions can wait, and that no save will
// end, or 0. isClosed means that h gets no further save.
func (h *Handle) GetAbandonedOverwriteID(isClosed bool) uint64 {
	if isClosed || !h.IsOverwriting() || h.isUnfinished && !h.HasWrites() || h.failure != nil {
		return h.deferred.overwriteID
	}
	return 0
}

// RecordOverwriteID makes the next save of h end the wait of the permissions for the result of DescribeOverwrite.
func (h *Handle) RecordOverwriteID(id uint64) { h.deferred.overwriteID = id }

// RecordPendingPermissions is RecordAttributes for a request with the result of DescribeOverwrite.
func (h *Handle) RecordPendingPermissions(request *protocol.SetAttributesRequest) {
	h.RecordAttributes(request)
	h.deferred.pendingMask |= request.Mask & protocol.SetPermissions
	h.RecordOverwriteID(request.Overwrite.ID)
}
