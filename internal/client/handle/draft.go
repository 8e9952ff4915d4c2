package handle

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

const endOfFile = math.MaxUint64

// Segment is a log of written bytes that becomes one chunk. Drafts refer to it, so its upload changes none of them.
type Segment struct {
	// Data is only appended to, so slices of it never change. It is nil once Chunk is set.
	Data  []byte
	Chunk *chunkref.Ref
	// IsShared means that an extent has a slice of Data, so its buffer cannot be reused.
	IsShared bool
}

// source says where written bytes are: the byte at an offset of the file is at that offset minus shift in segment.
type source struct {
	segment *Segment
	shift   uint64
}

// ChangeKind says what a handle has changed since its base.
//
//	from                O_APPEND write  write at the end  other write  resize
//	Unchanged, Touched  Appended        Extended          Edited       Resized
//	Resized             Edited*         Edited*           Edited       Resized
//	Appended            Appended        Extended          Edited       Edited
//	Extended            Extended        Extended          Edited       Edited
//
// (*) As from Unchanged if the draft has the content of its base, as after a create.
type ChangeKind uint8

// The kinds, ordered so that those above Touched need a save, and those above Resized have written bytes.
const (
	Unchanged ChangeKind = iota
	// Touched follows the truncation of an empty file, which changes only its modification time.
	Touched
	// Resized is a create, a truncation or an extension without a write.
	Resized
	Appended
	Extended
	Edited
)

// draft is a saved revision plus changes. Its content is the first retained bytes of base, overlaid with writes and
// extended with zeros to size.
type draft struct {
	base           model.Snapshot
	writes         model.Ranges[source]
	retained, size uint64
	kind           ChangeKind
	modifyTime     int64
	// isTimeExplicit means that a program has set modifyTime since the last change.
	isTimeExplicit bool
	deferred       deferredAttributes
	// padding lists written bytes that equal those of base. See padding.go.
	padding model.Ranges[bool]

	// isInexact means that base has other bytes than the revision that it names. Only appends can replace that.
	isInexact bool
	// isRacing means that the changes replace bytes that their author has not seen, so they must not merge.
	isRacing bool
	// isUnfinished means that a writer was killed, so the changes must not replace the base.
	isUnfinished bool
	// isOvertaken means that the only change is a truncation, and that it would remove bytes that were saved after it.
	isOvertaken bool
	// isTruncatedAway means that the writer has since truncated the file below writes, through another handle.
	isTruncatedAway bool
	// hasOnlySavedWrites means that the draft is a truncation plus the writes of the saves that it has followed.
	hasOnlySavedWrites bool
	// isStaged means that a gateway has stored the changes without publishing them.
	isStaged bool
}

func newDraft(base model.Snapshot) draft {
	stat := &base.Stat
	return draft{base: base, size: stat.Size, retained: stat.Size, modifyTime: stat.Attributes.ModifyTime}
}

// clone returns a draft that later changes of d do not affect.
func (d *draft) clone() *draft {
	cloned := *d
	cloned.writes, cloned.padding = slices.Clone(d.writes), slices.Clone(d.padding)
	return &cloned
}

// Kind returns the kind of the unsaved changes.
func (d *draft) Kind() ChangeKind { return d.kind }

// Base returns the revision to which the changes apply. The caller must not modify it.
func (d *draft) Base() *model.Snapshot { return &d.base }

// HasWrites reports whether bytes were written since the last save.
func (d *draft) HasWrites() bool { return d.kind > Resized }

// CountWrites returns the number of extents that a save would carry.
func (d *draft) CountWrites() int { return len(d.writes) }

// IsStaged reports whether FinishStage has followed the last change.
func (d *draft) IsStaged() bool { return d.isStaged }

// IsTruncated reports whether a save would remove a byte of the base.
func (d *draft) IsTruncated() bool { return d.retained < d.base.Stat.Size }

// IsOverwriting reports whether a save would replace or remove a byte of the base.
func (d *draft) IsOverwriting() bool {
	return d.IsTruncated() || len(d.writes) > 0 && d.writes[0].Start < d.retained
}

// IsTruncatedAway reports whether the save of another handle's truncation would drop the writes.
func (d *draft) IsTruncatedAway() bool { return d.isTruncatedAway }

// HasOnlySavedWrites reports whether the draft is a truncation plus the writes of the saves that it has followed.
func (d *draft) HasOnlySavedWrites() bool { return d.hasOnlySavedWrites }

// IsBare reports whether the only change is a create, a truncation or an extension.
func (d *draft) IsBare() bool { return d.kind == Resized }

// IsTailRemoval reports whether the only change is a truncation that keeps some bytes.
func (d *draft) IsTailRemoval() bool {
	return d.IsBare() && d.IsTruncated() && d.size == d.retained && d.size > 0
}

// IsEmptied reports whether the draft has no content and no writes.
func (d *draft) IsEmptied() bool { return d.size == 0 && !d.HasWrites() }

func (d *draft) hasBaseContent() bool {
	return !d.HasWrites() && !d.IsTruncated() && d.size == d.retained
}

func (d *draft) getKindAfterWrite(offset uint64, isAppend bool) ChangeKind {
	switch {
	case offset != d.size, d.kind == Edited, !d.HasWrites() && !d.hasBaseContent():
		return Edited
	case isAppend && d.kind != Extended:
		return Appended
	}
	return Extended
}

func (d *draft) addWrite(start, end uint64, written source, isAppend bool) {
	d.kind = d.getKindAfterWrite(start, isAppend)
	d.writes.SetRange(model.Range[source]{Start: start, End: end, Value: written}, nil)
	d.size = max(d.size, end)
	if len(d.padding) > 0 {
		d.padding.SetRange(model.Range[bool]{Start: start, End: end}, nil)
	}
}

// addWritesOf repeats the writes of other. Its O_APPEND writes move to the end of d.
func (d *draft) addWritesOf(other *draft) {
	isAppend := other.kind == Appended
	var distance uint64 // It can wrap around, which the additions undo.
	if isAppend {
		distance = d.size - other.base.Stat.Size
	}
	for _, write := range other.writes {
		moved := source{write.Value.segment, write.Value.shift + distance}
		d.addWrite(write.Start+distance, write.End+distance, moved, isAppend)
	}
}

func (d *draft) setSize(size uint64) {
	switch {
	case size == d.size && size == 0:
		d.kind = max(d.kind, Touched)
	case size == d.size:
	case d.HasWrites():
		d.kind = Edited
	default:
		d.kind = Resized
	}
	d.writes.SetRange(model.Range[source]{Start: size, End: endOfFile}, nil)
	d.size, d.retained = size, min(d.retained, size)
}

// rebaseOnto returns the changes of d applied to target, which it modifies.
func (d *draft) rebaseOnto(target draft) draft {
	if d.IsTruncated() {
		target.setSize(min(d.retained, target.size))
	}
	target.addWritesOf(d)
	if d.kind != Appended && d.size > d.retained {
		target.setSize(max(target.size, d.size))
	}
	d.copyAttributesTo(&target)
	return target
}

// copyAttributesTo gives what travels with the changes of d to target, if that has changes.
func (d *draft) copyAttributesTo(target *draft) {
	if target.kind > Touched {
		target.modifyTime, target.isTimeExplicit, target.deferred = d.modifyTime, d.isTimeExplicit, d.deferred
		target.isUnfinished = d.isUnfinished
	}
}

// listWrites returns the written parts of [start, end), each as inline bytes or as a part of a chunk.
func (d *draft) listWrites(start, end uint64) (writes model.Extents) {
	for _, write := range d.writes.ListOverlaps(start, end) {
		segment, offset := write.Value.segment, max(start, write.Start)
		extent := model.Extent{Offset: offset, Length: min(end, write.End) - offset}
		if segment.Chunk != nil {
			extent.Chunk, extent.SourceOffset = segment.Chunk, offset-write.Value.shift
		} else {
			extent.Data, segment.IsShared = segment.Data[offset-write.Value.shift:][:extent.Length], true
		}
		writes = append(writes, extent)
	}
	return writes
}

func (d *draft) listExtents(start, end uint64) model.Extents {
	retained := d.base.Extents.Clip(start, min(end, d.retained))
	if len(d.writes) == 0 || start >= end {
		return retained
	}
	return retained.Overlay(d.listWrites(start, end))
}

// ListBufferedSegments returns the segments of the writes that are not chunks yet, and their written bytes.
// Some can have been filled by another handle.
func (d *draft) ListBufferedSegments() (segments []*Segment, byteCount uint64) {
	for _, write := range d.writes {
		if segment := write.Value.segment; segment.Chunk == nil {
			byteCount += write.End - write.Start
			if !slices.Contains(segments, segment) {
				segments = append(segments, segment)
			}
		}
	}
	return segments, byteCount
}

// FindDensestRange returns the shortest byte range that covers writeCount consecutive writes, and the number of its
// bytes that are not holes.
func (d *draft) FindDensestRange(writeCount int) (start, end, dataBytes uint64) {
	end = endOfFile
	for index := 0; index+writeCount <= len(d.writes); index++ {
		first, last := d.writes[index], d.writes[index+writeCount-1]
		if last.End-first.Start < end-start {
			start, end = first.Start, last.End
		}
	}
	for _, extent := range d.listExtents(start, end) {
		dataBytes += extent.Length
	}
	return start, end, dataBytes
}

func (d *draft) appendChunks(refs []chunkref.Ref) []chunkref.Ref {
	refs = append(refs, d.base.Extents.ListChunks()...)
	for _, write := range d.writes {
		if ref := write.Value.segment.Chunk; ref != nil {
			refs = append(refs, *ref)
		}
	}
	return refs
}

// AppendChunks appends to refs, with repetitions, the chunks that h reads or can return to.
func (h *Handle) AppendChunks(refs []chunkref.Ref) []chunkref.Ref {
	if h.unread.before != nil {
		refs = h.unread.before.appendChunks(refs)
	}
	if h.preview != nil && h.preview.writer == nil {
		refs = h.preview.shown.appendChunks(refs)
	}
	return h.appendChunks(refs)
}
