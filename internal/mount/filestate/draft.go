package filestate

import (
	"math"
	"slices"
	"sort"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// unsavedRevision marks the extents that a draft has written.
const unsavedRevision = model.Revision(math.MaxUint64)

// Phase says what a handle has changed since its base revision.
//
//	from                   O_APPEND write  write at the end  other write  resize to 0     other resize
//	Clean, Touched         Appended        Extended          Modified     Bare (Touched)  Resized
//	Bare, Durable, Resized Modified*       Modified*         Modified     Bare            Resized
//	Appended               Appended        Extended          Modified     Modified        Modified
//	Extended               Extended        Extended          Modified     Modified        Modified
//
// (*) As from Clean if the size has not changed. A save leads to Clean.
type Phase uint8

// The phases, ordered so that Bare and above are dirty, and Appended and above have written bytes.
const (
	Clean Phase = iota
	// Touched follows the truncation of an empty file, which changes only its modification time.
	Touched
	// Bare is a create or a truncation to 0, which only the last close publishes.
	Bare
	// Durable is Bare or Resized after a provisional save.
	Durable
	// Resized is like Bare, for a size above 0.
	Resized
	Appended
	Extended
	Modified
)

// IsBare reports whether p has changes without written bytes that no close has made durable yet.
func (p Phase) IsBare() bool { return p == Bare || p == Resized }

// draft is a saved revision plus the changes of one handle.
type draft struct {
	phase Phase
	base  model.Snapshot
	// Invariant: extents is not modified in place unless HasWrites, so it may alias base.Extents.
	extents    model.Extents
	size       uint64
	modifyTime int64
	// isTimeExplicit means that a program has set modifyTime since the last change.
	isTimeExplicit bool
	// retained is how many bytes of the base survive truncation.
	retained uint64
	// isOvertaken means that the only change is a truncation, and that it would remove bytes that were saved after it.
	isOvertaken bool
	// isDisowned means that the changes replace bytes of the base that their author has not seen.
	isDisowned bool
	// wasTouched means that the phase was Touched until its modification time was published, or that a create with O_TRUNC was saved without bytes.
	wasTouched bool
	// isTouchSettled means that a lock holder has asked for a save since then, so the truncation no longer races.
	isTouchSettled bool
	// hasProvisionalSave means that the gateway may publish a truncation of the base when the lease ends.
	hasProvisionalSave bool
	// deferredMask selects the deferredAttributes that the next save sets.
	deferredMask       protocol.AttributeMask
	deferredAttributes model.Attributes
	// deferredChanges are the changes of extended attributes that the next save makes, one for each name.
	deferredChanges []protocol.AttributeChange
}

func newDraft(base model.Snapshot) draft {
	return draft{base: base, extents: base.Extents, size: base.Stat.Size, retained: base.Stat.Size, modifyTime: base.Stat.Attributes.ModifyTime}
}

// Phase returns the kind of the unsaved changes.
func (d *draft) Phase() Phase { return d.phase }

// Base returns the revision to which the changes apply. The caller must not modify it.
func (d *draft) Base() *model.Snapshot { return &d.base }

// Size returns the size that a save would publish.
func (d *draft) Size() uint64 { return d.size }

// TakeModifyTime ends the phase Touched, and returns the time that the caller must publish.
func (d *draft) TakeModifyTime() int64 {
	if d.phase == Touched {
		d.phase, d.wasTouched = Clean, true
	}
	return d.modifyTime
}

// IsDirty reports whether there is something to publish, if only the file's existence.
func (d *draft) IsDirty() bool { return d.phase >= Bare }

// HasWrites reports whether bytes were written since the last save.
func (d *draft) HasWrites() bool { return d.phase >= Appended }

// IsDisowned reports whether DisownBase has been called since the last save.
func (d *draft) IsDisowned() bool { return d.isDisowned }

// IsOverwriting reports whether a save would replace or remove a byte of the base.
func (d *draft) IsOverwriting() bool {
	return d.isTruncated() || d.phase == Modified && len(d.ListWrites().Clip(0, d.retained)) > 0
}

func (d *draft) isTruncated() bool { return d.retained < d.base.Stat.Size }

func (d *draft) hasBaseContent() bool {
	return !d.HasWrites() && !d.isTruncated() && d.size == d.retained
}

func (d *draft) getPhaseAfterWrite(offset uint64, isAppend bool) Phase {
	switch {
	case offset != d.size, d.phase == Modified, !d.HasWrites() && !d.hasBaseContent():
		return Modified
	case isAppend && d.phase != Extended:
		return Appended
	}
	return Extended
}

func (d *draft) getPhaseAfterResize(size uint64) Phase {
	switch {
	case size == d.size && size == 0:
		return max(d.phase, Touched)
	case size == d.size:
		return d.phase
	case d.HasWrites():
		return Modified
	case size == 0:
		return Bare
	}
	return Resized
}

// recordWrite updates the phase, the size and write. The caller adds write to d.extents.
func (d *draft) recordWrite(write *model.Extent, isAppend bool) {
	if write.Revision = unsavedRevision; isAppend {
		write.Offset = d.size
	}
	d.phase = d.getPhaseAfterWrite(write.Offset, isAppend)
	d.size = max(d.size, write.End())
}

// addWrite replaces the bytes that write covers.
func (d *draft) addWrite(write model.Extent, isAppend bool) {
	if !d.HasWrites() {
		d.extents = slices.Clone(d.extents)
	}
	d.recordWrite(&write, isAppend)

	list := d.extents
	first := sort.Search(len(list), func(index int) bool { return list[index].End() >= write.Offset })
	end := sort.Search(len(list), func(index int) bool { return list[index].Offset >= write.End() })
	replacement := make(model.Extents, 0, 3)
	if first < end && list[first].Offset < write.Offset {
		replacement = append(replacement, list[first].Clip(0, write.Offset))
	}
	if len(replacement) > 0 && isContinuation(&replacement[0], &write) {
		replacement[0].Length += write.Length
	} else {
		replacement = append(replacement, write)
	}
	if first < end && list[end-1].End() > write.End() {
		replacement = append(replacement, list[end-1].Clip(write.End(), math.MaxUint64))
	}
	d.extents = slices.Replace(list, first, end, replacement...)
}

func isContinuation(previous, next *model.Extent) bool {
	return next.Chunk != nil && previous.Chunk == next.Chunk && previous.Revision == next.Revision &&
		previous.SourceOffset+previous.Length == next.SourceOffset
}

func (d *draft) setSize(size uint64) {
	if d.phase = d.getPhaseAfterResize(size); size < d.size {
		d.extents = d.extents.Clip(0, size)
	}
	d.size, d.retained = size, min(d.retained, size)
}

// ListWrites returns the unsaved extents in a new list.
func (d *draft) ListWrites() (writes model.Extents) {
	for _, extent := range d.extents {
		if extent.Revision == unsavedRevision {
			writes = append(writes, extent)
		}
	}
	return writes
}

// ListOverlaps returns the parts of newer that d overwrites and that may have changed since its base.
// An export makes every byte look changed.
func (d *draft) ListOverlaps(newer *model.Snapshot) (overlaps model.Extents) {
	if d.phase == Appended {
		return nil
	}
	for _, write := range d.ListWrites() {
		overlaps = append(overlaps, newer.Extents.Clip(write.Offset, write.End())...)
	}
	return slices.DeleteFunc(overlaps, func(saved model.Extent) bool { return saved.Revision <= d.base.Stat.Revision })
}

// rebaseOnto returns the changes of d applied to newer.
func (d *draft) rebaseOnto(newer model.Snapshot) draft {
	result := newDraft(newer)
	if d.isTruncated() {
		result.setSize(min(d.retained, result.size))
	}
	if writes := d.ListWrites(); len(writes) > 0 {
		for index := range writes {
			result.recordWrite(&writes[index], d.phase == Appended)
		}
		result.extents = result.extents.Overlay(writes)
	}
	if d.phase != Appended && d.size > d.retained {
		result.setSize(max(result.size, d.size))
	}
	d.copyAttributesTo(&result)
	return result
}

// copyAttributesTo gives the unsaved attributes of d to result, if that has changes.
func (d *draft) copyAttributesTo(result *draft) {
	if result.IsDirty() {
		result.isTimeExplicit, result.deferredChanges = d.isTimeExplicit, d.deferredChanges
		result.modifyTime, result.deferredMask, result.deferredAttributes = d.modifyTime, d.deferredMask, d.deferredAttributes
	}
}

// replaceBaseExtents switches to another description of the base's bytes.
func (d *draft) replaceBaseExtents(extents model.Extents) {
	d.base.Extents = extents.Clip(0, d.base.Stat.Size)
	d.extents = extents.Clip(0, d.retained).Overlay(d.ListWrites())
}

// FindDensestRange returns the shortest byte range that covers extentCount consecutive extents.
func (d *draft) FindDensestRange(extentCount int) (start, end uint64) {
	end = math.MaxUint64
	for index := 0; index+extentCount <= len(d.extents); index++ {
		if first, last := &d.extents[index], &d.extents[index+extentCount-1]; last.End()-first.Offset < end-start {
			start, end = first.Offset, last.End()
		}
	}
	return start, end
}
