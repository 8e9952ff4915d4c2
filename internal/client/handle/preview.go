package handle

import "duplexfs.dev/duplexfs/internal/api/model"

// preview is what a handle without changes sees of the unsaved content of another handle on its host.
type preview struct {
	// shown is the draft of writer. If writer is nil, it is a frozen copy.
	shown  *draft
	writer *Handle
	// isObserved means that the handle's user knows of the bytes, so its changes follow them instead of racing.
	isObserved bool
	// hasLost means that the bytes of shown will never be a revision of the file, because another save came first.
	hasLost bool
}

func (h *Handle) getShownDraft() *draft {
	if h.preview != nil {
		return h.preview.shown
	}
	return &h.draft
}

// IsNeverSaved reports whether the base of h is the empty content before the first save of its file.
func (h *Handle) IsNeverSaved() bool {
	return h.copy == nil && h.base.Stat.Size == 0 && h.base.Stat.Revision == h.firstRevision
}

// IsVisible reports whether the host's other handles see the unsaved bytes of h. That excludes the extension of a base
// that has bytes, because the same save may yet overwrite those.
func (h *Handle) IsVisible() bool {
	isGrowing := h.kind == Appended || h.kind == Extended && h.base.Stat.Size == 0
	return (h.state == Dirty || h.state == Saving) && h.IsAttached() && !h.isUnfinished &&
		h.size > h.base.Stat.Size && (isGrowing || h.IsNeverSaved())
}

// IsPreviewing reports whether h shows each change of writer.
func (h *Handle) IsPreviewing(writer *Handle) bool {
	return h.preview != nil && h.preview.writer == writer
}

// StartPreview shows h the unsaved bytes of writer, if they are visible and extend what h reads. O_APPEND writes have
// no final offset before their save, so they are never previewed. It reports whether the content of h has changed.
func (h *Handle) StartPreview(writer *Handle) bool {
	canPreview := writer.IsVisible() && h.canPreview(writer)
	if canPreview {
		h.preview = &preview{shown: &writer.draft, writer: writer}
		h.advances.Extensions++
	}
	return canPreview
}

func (h *Handle) canPreview(writer *Handle) bool {
	return h.preview == nil && h.canChange() && h.hasBaseContent() && h.IsAttached() &&
		h.base.Stat.Revision == writer.base.Stat.Revision && writer.kind != Appended
}

// HasInheritableChanges reports whether h has changes of revision that only InheritChanges can show.
func (h *Handle) HasInheritableChanges(revision model.Revision) bool {
	hasChanges := h.kind > Appended || h.IsBare() && !h.hasBaseContent()
	return (h.state == Dirty || h.state == Saving) && hasChanges && h.IsAttached() && !h.IsVisible() &&
		!h.isUnfinished && !h.isOvertaken && h.base.Stat.Revision == revision
}

// CanInherit reports whether InheritChanges would show h anything of writer. A writable h follows a bare resize when
// its own save does.
func (h *Handle) CanInherit(writer *Handle) bool {
	return writer.HasInheritableChanges(h.base.Stat.Revision) && (writer.HasWrites() || !h.isWritable) &&
		h.canPreview(writer)
}

// InheritChanges is StartPreview for changes that are not visible, because they replace bytes. h has read nothing yet.
func (h *Handle) InheritChanges(writer *Handle) bool {
	canInherit := h.CanInherit(writer)
	if canInherit {
		h.preview = &preview{shown: &writer.draft, writer: writer}
		h.advances.Replacements++
	}
	return canInherit
}

// KeepsVisible reports whether h, which is previewed, is still visible after a write at offset or after its end.
func (h *Handle) KeepsVisible(offset uint64) bool {
	return h.IsNeverSaved() || offset == h.size || offset == endOfFile
}

// FreezePreview precedes a change that h must not see of the handle that it previews. h keeps what it shows now.
func (h *Handle) FreezePreview() {
	if h.preview != nil && h.preview.writer != nil {
		h.preview.shown, h.preview.writer = h.preview.shown.clone(), nil
	}
}

// FinishFreeze follows FreezePreview and an attempt to advance writer. If that has not advanced, the preview goes on.
func (h *Handle) FinishFreeze(writer *Handle, hasAdvanced bool) {
	h.preview.hasLost = hasAdvanced
	if !hasAdvanced {
		h.preview.shown, h.preview.writer = &writer.draft, writer
	}
}

// ObservePreview records that the user of h has learned of the content before end.
func (h *Handle) ObservePreview(end uint64) {
	if h.preview != nil && end > h.size {
		h.preview.isObserved = true
	}
}

// BuildsOnPreview reports whether a change at offset follows the previewed bytes. Their writer must then be saved
// first, which makes them the base of h. Otherwise h races with that writer from the same revision.
func (h *Handle) BuildsOnPreview(offset uint64) bool {
	if h.preview != nil && offset >= h.preview.shown.size {
		h.preview.isObserved = true
	}
	return h.preview != nil && h.preview.isObserved
}

// FinishPreview follows the save of the handle that h has previewed. isOwn is that of ByOwnSave.
func (h *Handle) FinishPreview(saved *Saved, isOwn bool) {
	switch next := newDraft(saved.Snapshot); {
	case saved.Snapshot.Stat.Inode != h.inode:
		h.preview = &preview{shown: &next, isObserved: h.preview.isObserved, hasLost: true}
	case !saved.IsExact || !h.canChange():
		h.preview.shown, h.preview.writer = saved.changes, nil
	case h.preview.isObserved || !h.isWritable:
		h.origin = originOpen
		h.replaceDraft(next, true)
	case isOwn:
		h.moveTo(next, ByOwnSave)
	default:
		h.replaceDraft(h.draft, false)
	}
}

// leavePreview precedes a change. If the user of h has observed bytes that have lost a race, or an overwrite that no
// save will publish as it was, h continues from them under the revision number of its base, and so loses a race too.
// An append merges instead.
func (h *Handle) leavePreview(isAppend bool) {
	switch shown := h.preview; {
	case shown == nil:
	case shown.isObserved && (shown.hasLost || shown.writer == nil && shown.shown.IsOverwriting()) && !isAppend:
		stat := h.base.Stat
		stat.Size = shown.shown.base.Stat.Size
		h.draft, h.preview = *shown.shown.clone(), nil
		h.base.Stat, h.deferred, h.isInexact, h.isRacing = stat, deferredAttributes{}, true, true
	default:
		h.replaceDraft(h.draft, false)
	}
}
