package filestate

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// preview is what a handle without changes sees of the unsaved content of another.
type preview struct {
	// shown is the writer's own draft while the preview follows it, and then a frozen copy.
	shown *draft
	// isObserved means that the handle's user knows of the bytes, so its writes do not race with them.
	isObserved bool
	// isConflictCopy means that the writer has lost a race, and that shown is its conflict copy.
	isConflictCopy bool
}

func (h *Handle) getShownDraft() *draft {
	if h.preview != nil {
		return h.preview.shown
	}
	return &h.draft
}

// IsVisible reports whether other handles on this host see h's unsaved bytes.
func (h *Handle) IsVisible() bool { return h.size > h.base.Stat.Size && h.isVisibleIn(h.phase) }

// isVisibleIn excludes the extension of a base that has bytes: the same save may yet overwrite them.
func (h *Handle) isVisibleIn(phase Phase) bool {
	base := &h.base.Stat
	return h.condition == usable && h.isAttached() && (base.Revision == h.file.createdRevision || phase == Appended || phase == Extended && base.Size == 0)
}

// IsPreviewing reports whether h shows each change of writer.
func (h *Handle) IsPreviewing(writer *Handle) bool {
	return h.preview != nil && h.preview.shown == &writer.draft
}

func (h *Handle) hasFrozenPreview() bool {
	return h.preview != nil && !slices.ContainsFunc(h.file.handles, h.IsPreviewing)
}

// StartPreview shows h the unsaved bytes of writer, if they are visible and extend what h reads.
func (h *Handle) StartPreview(writer *Handle) {
	if h.preview == nil && h.hasBaseContent() && h.isAttached() && h.base.Stat.Revision == writer.base.Stat.Revision && writer.IsVisible() {
		h.preview = &preview{shown: &writer.draft}
		h.advanceCounts.Extensions++
		h.onChange()
	}
}

// ObservePreview records that h's user has learned of the content before end.
func (h *Handle) ObservePreview(end uint64) {
	if h.emptyDraft = nil; h.preview != nil && end > h.size {
		h.preview.isObserved = true
	}
}

// PrepareChange reports whether a change at offset builds on previewed bytes. Their writer must
// then be saved first, which makes them h's base. Otherwise h races with it from the same revision.
func (h *Handle) PrepareChange(offset uint64) (needsSave bool) {
	if h.preview != nil && offset >= h.preview.shown.size {
		h.preview.isObserved = true
	}
	return h.preview != nil && h.preview.isObserved
}

// EndPreview returns h to its base.
func (h *Handle) EndPreview() {
	if h.preview != nil {
		h.replaceDraft(h.draft, &h.advanceCounts.Replacements)
	}
}

// AdoptConflictedPreview precedes a change. If h's user has observed bytes that have become a conflict copy,
// they become h's base. That keeps its revision number, so h's save loses the same race.
func (h *Handle) AdoptConflictedPreview() {
	if h.preview != nil && h.preview.isObserved && h.preview.isConflictCopy {
		base := model.Snapshot{Stat: h.base.Stat, Extents: h.preview.shown.extents}
		base.Stat.Size = h.preview.shown.size
		h.draft, h.preview, h.lineage = newDraft(base), nil, Diverged
	}
}

// freezeConflictedPreviews is freezePreviews after a save of h has become conflictCopy.
func (h *Handle) freezeConflictedPreviews(conflictCopy *model.Snapshot) {
	for _, other := range h.file.handles {
		if other.IsPreviewing(h) {
			other.preview.shown, other.preview.isConflictCopy = new(newDraft(*conflictCopy)), true
		}
	}
}

// freezePreviews lets the handles that preview h keep what they show now.
func (h *Handle) freezePreviews() {
	for _, other := range h.file.handles {
		if other.IsPreviewing(h) {
			other.preview.shown = new(h.draft)
			other.preview.shown.extents = slices.Clone(h.extents)
		}
	}
}

// ResolveFrozenPreviews lets resolve replace, in place, the sources that a writer is about to free.
func (f *File) ResolveFrozenPreviews(resolve func(model.Extents) model.Extents) {
	for _, handle := range f.handles {
		if handle.hasFrozenPreview() {
			resolve(handle.preview.shown.extents)
		}
	}
}

// GetVisibleStat adds to saved what a new handle would see of unsaved changes.
func (f *File) GetVisibleStat(saved model.Stat) model.Stat {
	for _, writer := range f.handles {
		if writer.base.Stat.Revision == saved.Revision && writer.IsVisible() {
			saved.Size, saved.Attributes.ModifyTime = writer.size, writer.modifyTime
			break
		}
	}
	return saved
}
