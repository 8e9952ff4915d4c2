package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

// confirmForeignChunks fails with status.DataLoss if save names a collected chunk of another shard
// than the one that is about to apply it. That shard checks its own chunks, so only a file that has
// moved costs a call. The deadline of save ends long before the grace period that starts here.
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

// reserveHolds keeps the chunks of base if holder becomes absent before its next pin. The reply to the
// open does not wait for it. Holder 0 reserves nothing.
func (s *Server) reserveHolds(holder model.LeaseEpoch, base model.Extents) {
	if holder == 0 {
		return
	}
	var refs []chunkref.Ref
	for index := range base {
		if chunk := base[index].Chunk; chunk != nil {
			refs = append(refs, *chunk)
		}
	}
	if len(refs) > 0 {
		// The call has its own timeout. After a failure, the host's next pin still holds the chunks.
		go func() { _ = s.Chunks.ReserveHolds(context.Background(), uint64(holder), refs) }()
	}
}
