// Package filestate owns the state of a file's open handles on one host: which revision each reads,
// what it has changed, and what it sees of the others. It does no I/O and reads no clock. The caller
// serializes the calls for one File, sends the requests that a Handle builds, and reports the replies.
//
// The state of a Handle is the product of its Phase, its Lineage and its condition.
package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// File is what the open handles of one inode share.
type File struct {
	// Ref and Newest are the newest location and state that a gateway has reported.
	Ref    model.FileRef
	Newest model.Stat
	// NewestLocation is the name for which Newest was reported. Ref can have moved on since.
	NewestLocation model.Location
	// IsUnlinked means that the file had no name when a gateway last reported on it.
	IsUnlinked bool

	// createdRevision is the revision before the first save. It is not 0 if the create has reused the inode of a deleted object.
	createdRevision model.Revision
	// isLocal means that this host has removed the file. See removed.go.
	isLocal bool
	// hasLocalRevisions means that SaveLocally has published a revision, which no gateway can store.
	hasLocalRevisions bool
	// lastRevision is the newest revision that was read just before a removal, or saved after it.
	lastRevision *model.Snapshot
	// unlockedRevision is the newest revision that this host has saved without a lock.
	unlockedRevision model.Revision

	handles []*Handle
	// changeCount orders the changes of different handles.
	changeCount uint64
}

// Open adds a clean handle that reads base. onChange is called when the handle's content or
// attributes change, or may have, other than by its own write.
func (f *File) Open(base model.Snapshot, isWritable bool, onChange func()) *Handle {
	opened := &Handle{draft: newDraft(base), creationRevision: base.Stat.CreationRevision, ownBytesStart: base.Stat.Size, file: f, isWritable: isWritable, onChange: onChange}
	f.handles = append(f.handles, opened)
	return opened
}

// IsExcludedFrom reports whether stat is that of a new file that has reused h's inode, and that h must not reach.
func (h *Handle) IsExcludedFrom(stat *model.Stat) bool {
	return stat.CreationRevision > h.creationRevision
}

// Close removes h from its file. Its unsaved changes are never published.
func (h *Handle) Close() {
	h.freezePreviews()
	if h.file.IsUnlinked && h.isAttached() {
		h.file.RecordLastRevision(new(h.base))
	}
	h.condition = closed
	h.file.handles = slices.DeleteFunc(h.file.handles, func(other *Handle) bool { return other == h })
}

// RecordStat takes a gateway's report, which may be older than an earlier one.
func (f *File) RecordStat(location model.Location, stat *model.Stat) {
	f.IsUnlinked = f.isLocal
	if stat.Revision > f.Newest.Revision || stat.Revision == f.Newest.Revision && stat.ChangeTime >= f.Newest.ChangeTime {
		f.Ref.Location, f.NewestLocation, f.Newest = location, location, *stat
	}
}

// IsNeverSaved reports whether f has no save since its creation.
func (f *File) IsNeverSaved() bool { return f.Newest.Revision == f.createdRevision }

// FindSnapshot returns a copy of revision if that is the base of a handle, and otherwise nil.
func (f *File) FindSnapshot(revision model.Revision) *model.Snapshot {
	for _, handle := range f.handles {
		if handle.isAttached() && handle.base.Stat.Revision == revision {
			return new(handle.base)
		}
	}
	return nil
}

const permissionMask = protocol.SetMode | protocol.SetUID | protocol.SetGID

// ApplyAttributes keeps a later save from undoing request.
func (f *File) ApplyAttributes(request *protocol.SetAttributesRequest) {
	request.Mask.Copy(&f.Newest.Attributes, &request.Attributes)
	for _, handle := range f.handles {
		if handle.conflictCopy == nil {
			request.Mask.Copy(&handle.deferredAttributes, &request.Attributes)
			(request.Mask & permissionMask).Copy(&handle.base.Stat.Attributes, &request.Attributes) // for a conflict copy
		} else if request.Mask&protocol.SetMode != 0 {
			handle.revokedCopyMode |= ^request.Attributes.Mode
		}
		if request.Mask&protocol.SetModifyTime != 0 {
			handle.modifyTime, handle.isTimeExplicit = request.Attributes.ModifyTime, true
		}
		handle.onChange()
	}
}

// ClearExplicitTimes lets unsaved writes advance the modification time that ApplyAttributes has set.
func (f *File) ClearExplicitTimes() {
	for _, handle := range f.handles {
		handle.isTimeExplicit = handle.isTimeExplicit && !handle.HasWrites()
	}
}

// DeferExtendedChange makes change, a result of AttributeChange.Defer, part of the next save of h.
func (h *Handle) DeferExtendedChange(change protocol.AttributeChange) {
	isReplaced := func(other protocol.AttributeChange) bool { return other.Attribute.Name == change.Attribute.Name }
	h.deferredChanges = append(slices.DeleteFunc(slices.Clone(h.deferredChanges), isReplaced), change)
}

// ApplyDeferredChanges returns the extended attributes that the next save of h would make of attributes.
func (h *Handle) ApplyDeferredChanges(attributes []model.ExtendedAttribute) []model.ExtendedAttribute {
	for _, change := range h.deferredChanges {
		attributes, _ = change.Apply(attributes)
	}
	return attributes
}

// HasDeferredChanges reports whether the next save of h changes an extended attribute.
func (h *Handle) HasDeferredChanges() bool { return len(h.deferredChanges) > 0 }

// SetCopyAttributes records a change of h's conflict copy. If h has none yet, request becomes part of its next save.
func (h *Handle) SetCopyAttributes(request *protocol.SetAttributesRequest) {
	if h.conflictCopy == nil {
		h.deferredMask |= request.Mask &^ protocol.SetModifyTime
		request.Mask.Copy(&h.deferredAttributes, &request.Attributes)
	} else if request.Mask.Copy(&h.base.Stat.Attributes, &request.Attributes); request.Mask&protocol.SetMode != 0 {
		h.revokedCopyMode = 0
	}
	if request.Mask&protocol.SetModifyTime != 0 {
		h.modifyTime, h.isTimeExplicit = request.Attributes.ModifyTime, true
	}
}
