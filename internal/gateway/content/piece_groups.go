package content

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// groupPieces returns the indexes of the pieces that are not inline. The pieces of a group lie within
// chunkref.MaxSize bytes of one source, so that scattered edits do not cost a request for each gap.
func groupPieces(pieces model.Extents) (groups [][]int) {
	type source struct {
		object model.ObjectRef
		chunk  chunkref.Ref
	}
	lastGroups := map[source]int{}
	for index := range pieces {
		piece, key := &pieces[index], source{}
		switch {
		case piece.Chunk != nil:
			key.chunk = *piece.Chunk
		case piece.Object != nil:
			key.object = *piece.Object
		default:
			continue
		}
		last, isInGroup := lastGroups[key]
		if isInGroup && piece.Object != nil {
			start := pieces[groups[last][0]].SourceOffset
			isInGroup = piece.SourceOffset >= start && piece.SourceOffset+piece.Length-start <= chunkref.MaxSize
		}
		if !isInGroup {
			last, groups = len(groups), append(groups, nil)
			lastGroups[key] = last
		}
		groups[last] = append(groups[last], index)
	}
	return groups
}

// readGroup sets the segments at indexes with one read of the range that covers their pieces.
func (s *Service) readGroup(ctx context.Context, pieces model.Extents, indexes []int, segments [][]byte) error {
	covering, end := pieces[indexes[0]], uint64(0)
	for _, index := range indexes {
		covering.SourceOffset, end = min(covering.SourceOffset, pieces[index].SourceOffset), max(end,
			pieces[index].SourceOffset+pieces[index].Length)
	}
	covering.Length = end - covering.SourceOffset
	data, err := s.ReadExtent(ctx, &covering)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		segments[index] = data[pieces[index].SourceOffset-covering.SourceOffset:][:pieces[index].Length]
		if len(indexes) > 1 {
			segments[index] = slices.Clone(segments[index]) // The caller's budget does not cover the gaps.
		}
	}
	return nil
}
