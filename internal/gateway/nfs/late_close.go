package nfs

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// dispatchDelay lets a request that has arrived before the answer to a callback reach the mutex of its file.
const dispatchDelay = 10 * time.Millisecond

var errHostSilent = status.Errorf(status.Unavailable, "the NFS host has not answered a callback")

// flushCloses is mountrpc.FlushCloses.
func (c *client) flushCloses(ctx context.Context, _ *rpc.Conn, file *model.FileRef) (*wire.Empty, error) {
	c.server.mutex.Lock()
	hasBackchannel := slices.ContainsFunc(c.sessions, func(candidate *protocolSession) bool {
		return candidate.backchannel.conn.Load() != nil
	})
	isServed := c.isConfirmed && len(c.sessions) > 0
	c.server.mutex.Unlock()
	if !isServed || !c.hasFinishedTakeover.Load() || hasBackchannel && !c.sendCallback() {
		return nil, errHostSilent
	}
	err := clock.Sleep(ctx, dispatchDelay)
	c.unlockFile(c.lockFile(file.Inode))
	return nil, err
}
