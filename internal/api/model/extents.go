package model

import (
	"math"
	"sort"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// End returns the offset after the last byte.
func (e *Extent) End() uint64 { return e.Offset + e.Length }

// Clip returns the part of e in [start, end), which must overlap it.
func (e Extent) Clip(start, end uint64) Extent {
	start, end = max(start, e.Offset), min(end, e.End())
	skipped := start - e.Offset
	e.Offset, e.Length = start, end-start
	if len(e.Data) > 0 {
		e.Data = e.Data[skipped : skipped+e.Length]
	} else {
		e.SourceOffset += skipped
	}
	return e
}

// Clip returns a new list with the parts of list in [start, end).
func (list Extents) Clip(start, end uint64) Extents { return list.appendClipped(nil, start, end) }

func (list Extents) appendClipped(result Extents, start, end uint64) Extents {
	index := sort.Search(len(list), func(index int) bool { return list[index].End() > start })
	for ; start < end && index < len(list) && list[index].Offset < end; index++ {
		result = append(result, list[index].Clip(start, end))
	}
	return result
}

// Overlay returns a new list in which writes replace the bytes of list that they cover.
func (list Extents) Overlay(writes Extents) Extents {
	result := make(Extents, 0, len(list)+2*len(writes))
	var position uint64
	for _, write := range writes {
		result = append(list.appendClipped(result, position, write.Offset), write)
		position = write.End()
	}
	return list.appendClipped(result, position, math.MaxUint64)
}

// CountInlineBytes returns the total length of the inline extents.
func (list Extents) CountInlineBytes() int {
	byteCount := 0
	for index := range list {
		byteCount += len(list[index].Data)
	}
	return byteCount
}

// ListChunks returns the distinct chunks of list, in its order.
func (list Extents) ListChunks() (refs []chunkref.Ref) {
	isListed := map[chunkref.Ref]bool{}
	for index := range list {
		if ref := list[index].Chunk; ref != nil && !isListed[*ref] {
			isListed[*ref], refs = true, append(refs, *ref)
		}
	}
	return refs
}

// FindObject returns the first version that an extent refers to, or nil.
func (list Extents) FindObject() *ObjectRef {
	for index := range list {
		if list[index].Object != nil {
			return list[index].Object
		}
	}
	return nil
}
