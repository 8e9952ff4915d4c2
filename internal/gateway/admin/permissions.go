package admin

import (
	"context"
	"sync"

	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const maxListedArchivedKeys = 1000

var storePermissionsMethod = rpc.NewMethod[wire.Empty, ArchivedKeys](577, "admin.store_permissions")

func (s *Server) serveStorePermissions(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*ArchivedKeys, error) {
	var mutex sync.Mutex
	archived := &ArchivedKeys{}
	return archived, s.Syncer.StorePermissions(ctx, func(key string) {
		mutex.Lock()
		defer mutex.Unlock()
		if archived.Count++; archived.Count <= maxListedArchivedKeys {
			archived.Keys = append(archived.Keys, key)
		}
	})
}
