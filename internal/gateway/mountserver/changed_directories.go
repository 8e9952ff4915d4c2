package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (s *Server) recallIfChanged(ctx context.Context, conn *rpc.Conn, recall *dirlease.Recall) (*wire.Empty, error) {
	if term, err := s.getTerm(recall.Shard); err != nil || !term.directories.MayBeOutdated(recall.Directory) {
		return nil, err
	}
	return s.recallReplacedDirectory(ctx, conn, recall)
}
