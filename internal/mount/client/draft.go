package client

import (
	"math"
	"slices"
	"sort"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// unsavedRevision marks the extents that a draft has written.
const unsavedRevision = model.Revision(math.MaxUint64)

// draft is a saved revision plus the changes of one handle. It does no I/O.
type draft struct {
	base model.Snapshot
	// Invariant: extents is not modified in place unless hasWrites, so it may alias base.Extents.
	extents    model.Extents
	size       uint64
	modifyTime int64
	// retained is how many bytes of the base survive truncation.
	retained uint64
	// isDirty means that there is something to publish, if only the file's existence.
	isDirty   bool
	hasWrites bool
	// isTouched means that O_TRUNC found the file empty, which changes only modifyTime.
	isTouched bool
	// isExtension means that each change began at or after the size before it.
	isExtension bool
	// isAppendOnly means that each change was an O_APPEND write.
	isAppendOnly bool
	// deferredMask selects the deferredAttributes that the next save sets.
	deferredMask       protocol.AttributeMask
	deferredAttributes model.Attributes
}

func newDraft(base model.Snapshot) draft {
	return draft{
		base: base, extents: base.Extents, size: base.Stat.Size, retained: base.Stat.Size,
		modifyTime: base.Stat.Attributes.ModifyTime, isExtension: true, isAppendOnly: true,
	}
}

// addWrite replaces the bytes that write covers.
func (d *draft) addWrite(write model.Extent, isAppend bool) {
	if !d.hasWrites {
		d.extents = slices.Clone(d.extents)
	}
	write.Revision = unsavedRevision
	d.isDirty, d.hasWrites = true, true
	d.isExtension = d.isExtension && write.Offset >= d.size
	d.isAppendOnly = d.isAppendOnly && isAppend
	d.size = max(d.size, write.End())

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
	if size == d.size {
		return
	}
	if size < d.size {
		d.extents, d.isExtension = d.extents.Clip(0, size), false
	}
	d.size, d.retained = size, min(d.retained, size)
	d.isDirty, d.isAppendOnly = true, false
}

func (d *draft) listWrites() (writes model.Extents) {
	for _, extent := range d.extents {
		if extent.Revision == unsavedRevision {
			writes = append(writes, extent)
		}
	}
	return writes
}

// listOverlaps returns the parts of newer that d overwrites and that may have changed since its base.
// An export makes every byte look changed.
func (d *draft) listOverlaps(newer *model.Snapshot) (overlaps model.Extents) {
	if d.isAppendOnly {
		return nil
	}
	for _, write := range d.listWrites() {
		overlaps = append(overlaps, newer.Extents.Clip(write.Offset, write.End())...)
	}
	return slices.DeleteFunc(overlaps, func(saved model.Extent) bool { return saved.Revision <= d.base.Stat.Revision })
}

// rebaseOnto returns the changes of d applied to newer.
func (d *draft) rebaseOnto(newer model.Snapshot) draft {
	result := newDraft(newer)
	if d.retained < d.base.Stat.Size {
		result.setSize(min(d.retained, result.size))
	}
	for _, write := range d.listWrites() {
		if d.isAppendOnly {
			write.Offset = result.size
		}
		result.addWrite(write, d.isAppendOnly)
	}
	if !d.isAppendOnly && d.size > d.retained {
		result.setSize(max(result.size, d.size))
	}
	if result.isDirty {
		result.modifyTime, result.deferredMask, result.deferredAttributes = d.modifyTime, d.deferredMask, d.deferredAttributes
	}
	return result
}

// replaceBaseExtents switches to another description of the base's bytes.
func (d *draft) replaceBaseExtents(extents model.Extents) {
	d.base.Extents = extents.Clip(0, d.base.Stat.Size)
	d.extents = extents.Clip(0, d.retained).Overlay(d.listWrites())
}

// findDensestRange returns the shortest byte range that covers extentCount consecutive extents.
func (d *draft) findDensestRange(extentCount int) (start, end uint64) {
	end = math.MaxUint64
	for index := 0; index+extentCount <= len(d.extents); index++ {
		if first, last := &d.extents[index], &d.extents[index+extentCount-1]; last.End()-first.Offset < end-start {
			start, end = first.Offset, last.End()
		}
	}
	return start, end
}
