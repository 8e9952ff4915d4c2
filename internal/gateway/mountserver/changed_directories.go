package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (s *Server) recallIfChanged(ctx context.Context, _ *rpc.Conn, recall *dirlease.Recall) (*wire.Empty, error) {
	term, err := s.getTerm(recall.Shard)
	if err != nil || !term.directories.MayBeOutdated(recall.Directory) {
		return nil, err
	}
	return nil, term.recallDirectory(ctx, recall.Directory)
}
