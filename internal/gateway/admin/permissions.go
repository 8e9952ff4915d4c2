package admin

import (
	"context"

	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var storePermissionsMethod = rpc.NewMethod[wire.Empty, wire.Empty](577, "admin.store_permissions")

func (s *Server) serveStorePermissions(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
	return nil, s.Syncer.StorePermissions(ctx)
}
