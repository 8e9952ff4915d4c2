package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// confirmForeignChunks fails with status.DataLoss if save names a collected chunk of another shard
// than the one that is about to apply it. That shard checks its own chunks, so only a file that has
// moved costs a call. The deadline of save ends before the grace period that starts here.
func (s *Server) confirmForeignChunks(ctx context.Context, save *protocol.SaveRequest) error {
	extents := save.Writes
	if save.BaseSnapshot != nil {
		extents = save.BaseSnapshot.Extents.Clip(0, save.Retained).Overlay(extents)
	}
	var foreign []chunkref.Ref
	for index := range extents {
		if chunk := extents[index].Chunk; chunk != nil && chunk.Shard != save.File.Location.Directory.Home() {
			foreign = append(foreign, *chunk)
		}
	}
	if len(foreign) == 0 {
		return nil
	}
	return s.Chunks.Confirm(ctx, foreign)
}

// holdChunks keeps the chunks of base for holder, which can be absent from the reply onwards. Holder 0 holds nothing.
func (s *Server) holdChunks(ctx context.Context, holder model.LeaseEpoch, base model.Extents) error {
	if holder == 0 {
		return nil
	}
	return s.Chunks.ChangeHolds(ctx, uint64(holder), base.ListChunks(), nil)
}
