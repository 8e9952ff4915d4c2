package model

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// Scattered writes split an object into many extents, and an ObjectRef can exceed 1 KB. An element of an encoded
// list is therefore either an Extent, or a pair: the index of an earlier extent, and an Extent that shares its Object.

const (
	pairHeader = 0x92 // a MessagePack array of length 2
	// recentObjectCount bounds the search for an earlier extent. A file refers to one or two objects.
	recentObjectCount = 8
)

// iterateEncoded yields each extent as it is encoded, and the index of the extent that has its Object, or -1.
func (list Extents) iterateEncoded() iter.Seq2[Extent, int] {
	return func(yield func(Extent, int) bool) {
		recent := make([]int, 0, recentObjectCount)
		for index, extent := range list {
			earlier := -1
			if object := extent.Object; object != nil {
				if found := slices.IndexFunc(recent, func(other int) bool { return *list[other].Object == *object }); found >= 0 {
					earlier, extent.Object = recent[found], nil
				} else if len(recent) < recentObjectCount {
					recent = append(recent, index)
				} else {
					recent[index%recentObjectCount] = index
				}
			}
			if !yield(extent, earlier) {
				return
			}
		}
	}
}

// MarshalMsg implements msgp.Marshaler.
func (list Extents) MarshalMsg(buffer []byte) (_ []byte, err error) {
	buffer = msgp.AppendArrayHeader(buffer, uint32(len(list)))
	for extent, earlier := range list.iterateEncoded() {
		if earlier >= 0 {
			buffer = msgp.AppendInt(append(buffer, pairHeader), earlier)
		}
		if buffer, err = extent.MarshalMsg(buffer); err != nil {
			break
		}
	}
	return buffer, err
}

// UnmarshalMsg implements msgp.Unmarshaler. Extents of one object share its ObjectRef.
func (list *Extents) UnmarshalMsg(data []byte) ([]byte, error) {
	count, data, err := msgp.ReadArrayHeaderBytes(data)
	if err != nil {
		return nil, err
	}
	if int(count) > len(data) {
		return nil, msgp.ErrShortBytes
	}
	var extents Extents
	if count > 0 {
		extents = make(Extents, count)
	}
	for index := range extents {
		var shared *ObjectRef
		if len(data) > 0 && data[0] == pairHeader {
			var earlier int
			if earlier, data, err = msgp.ReadIntBytes(data[1:]); err != nil {
				return nil, msgp.WrapError(err, index)
			}
			if earlier < 0 || earlier >= index || extents[earlier].Object == nil {
				return nil, fmt.Errorf("extent %d refers to the object of extent %d, which is not an earlier object extent",
					index, earlier)
			}
			shared = extents[earlier].Object
		}
		if data, err = extents[index].UnmarshalMsg(data); err != nil {
			return nil, msgp.WrapError(err, index)
		}
		if shared != nil {
			extents[index].Object = shared
		}
	}
	*list = extents
	return data, nil
}

// Msgsize implements msgp.Sizer.
func (list Extents) Msgsize() int {
	size := msgp.ArrayHeaderSize
	for extent := range list.iterateEncoded() {
		size += 1 + msgp.IntSize + extent.Msgsize()
	}
	return size
}
