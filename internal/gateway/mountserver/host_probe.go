package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const pingTimeout = time.Second

// recordConnection notes that the host of epoch has acquired or renewed it through conn.
func (k *leaseKeeper) recordConnection(epoch model.LeaseEpoch, conn *rpc.Conn) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.timers[epoch] != nil {
		k.connections[epoch] = conn
	}
}

func (k *leaseKeeper) getConnection(epoch model.LeaseEpoch) *rpc.Conn {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.connections[epoch]
}

func (c *call) probeHost(ctx context.Context, request *protocol.LeaseRequest) (*wire.Empty, error) {
	conn := c.term.leases.getConnection(request.Epoch)
	if conn != nil {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		// Every release answers a recall, and this one names no directory.
		_, err := mountrpc.RecallDirectory.Call(ctx, conn, &dirlease.Recall{Shard: c.term.leader.Shard})
		if err == nil {
			return nil, nil
		}
	}
	return nil, status.Errorf(status.NotFound, "the host of lease epoch %d does not answer", request.Epoch)
}
