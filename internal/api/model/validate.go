package model

import "duplexfs.dev/duplexfs/internal/platform/status"

// ValidateDirectory returns status.InvalidArgument unless the home of id is a data shard.
func (id InodeID) ValidateDirectory(shardCount int) error {
	if home := id.Home(); home < 1 || int(home) > shardCount {
		return status.Errorf(status.InvalidArgument, "directory %d is on shard %d, expected 1 to %d", id, home, shardCount)
	}
	return nil
}

// Validate returns status.InvalidArgument unless e is a part of exactly one source.
func (e *Extent) Validate(shardCount int) error {
	isValid := false
	switch {
	case len(e.Data) > 0:
		isValid = e.Chunk == nil && e.Object == nil && e.Length == uint64(len(e.Data))
	case e.Chunk != nil:
		isValid = e.Object == nil && e.Chunk.Validate(shardCount) == nil &&
			isWithin(e.SourceOffset, e.Length, uint64(e.Chunk.Size))
	case e.Object != nil:
		isValid = isWithin(e.SourceOffset, e.Length, e.Object.Size)
	}
	if !isValid {
		return status.Errorf(status.InvalidArgument, "the extent of %d bytes at offset %d does not match its source",
			e.Length, e.Offset)
	}
	return nil
}

// Validate returns status.InvalidArgument unless the extents are valid, in order, and within size.
func (list Extents) Validate(size uint64, shardCount int) error {
	var position uint64
	for index := range list {
		extent := &list[index]
		if extent.Offset < position || !isWithin(extent.Offset, extent.Length, size) {
			return status.Errorf(status.InvalidArgument, "extent %d at offset %d is out of order or beyond size %d", index,
				extent.Offset, size)
		}
		if err := extent.Validate(shardCount); err != nil {
			return err
		}
		position = extent.End()
	}
	return nil
}

// isWithin reports whether a range is not empty and ends at or before size.
func isWithin(offset, length, size uint64) bool {
	return length > 0 && length <= size && offset <= size-length
}
