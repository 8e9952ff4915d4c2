package nfs

import (
	"context"
	"slices"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var errHostSilent = status.Errorf(status.Unavailable, "the NFS host has not answered a callback")

// closeTimeout bounds the wait of other opens after expectClose. They then get the previous revision.
const closeTimeout = 5 * time.Second

// expectClose precedes a call after which other programs would have the content of v, had the host flushed it. Opens of
// the file wait for the close instead. It requires the mutex of the openFile.
func (c *compound) expectClose(v *view) {
	if v.getContent() != nil && v.getMode().hasWrite() &&
		v.closeDeadline.CompareAndSwap(0, int64(clock.Now()+closeTimeout)) {
		c.convertError(v.file.StageBeforeClose(c.user.getCaller())) // The next write or close reports the error.
	}
}

// expectCreatorClose precedes the rename of the file with stat. Linux flushes nothing within one directory. With
// hasTarget, the core would publish the empty file, and that save would end the wait.
func (c *compound) expectCreatorClose(stat *model.Stat, hasTarget bool) {
	if stat.Kind != model.KindFile || stat.Revision != 0 {
		return
	}
	file := c.client.lockFile(stat.Inode)
	defer c.client.unlockFile(file)
	for _, v := range file.views {
		isBareCreate := v.getContent() != nil && v.getMode().hasWrite() && v.file.GetStat().Size == 0
		if !isBareCreate || !v.usage.hasOverwritten || v.file.GetOpener() != c.user.getCaller().Actor {
			continue
		}
		if hasTarget && c.publishOpenView(v) != nil { // The rename reports the error.
			continue
		}
		if hasTarget {
			v.draft = draft{}
		}
		c.expectClose(v)
	}
}

// flushCloses is mountrpc.FlushCloses. s is nil if the gateway has no export.
func (s *Server) flushCloses(
	ctx context.Context, _ *rpc.Conn, request *protocol.FlushClosesRequest,
) (*wire.Empty, error) {
	var owner *client
	for _, c := range s.listClients() { // Several machines behind one address can have the same name.
		if c.hostName == request.Host && (owner == nil || len(c.listViews(request.Inode)) > 0) {
			owner = c
		}
	}
	if owner == nil {
		return nil, status.Errorf(status.NotFound, "this gateway does not serve host %q", request.Host)
	}
	return nil, owner.flushCloses(ctx, request.Inode)
}

func (c *client) flushCloses(ctx context.Context, inode model.InodeID) error {
	var connections []*connection
	c.server.mutex.Lock()
	for _, candidate := range c.sessions {
		if conn := candidate.backchannel.conn.Load(); conn != nil {
			connections = append(connections, conn)
		}
	}
	isServed := c.isConfirmed && len(c.sessions) > 0
	c.server.mutex.Unlock()
	isCloseDue := slices.ContainsFunc(c.listViews(inode), func(v *view) bool {
		return int64(clock.Now()) < v.closeDeadline.Load()
	})
	if isCloseDue || !isServed || !c.hasFinishedTakeover.Load() || len(connections) > 0 && !c.sendCallback() {
		return errHostSilent
	}
	// A read-ahead keeps its descriptor open, so the CLOSE can follow its reply instead of the commit.
	var settleTime time.Duration
	for _, v := range c.listViews(inode) {
		if v.getMode() == readWriteMode {
			settleTime = max(settleTime, v.getSettleTime())
		}
	}
	if delay := settleTime - clock.Now(); delay > 0 && len(connections) > 0 {
		if clock.Sleep(ctx, delay) != nil || !c.sendCallback() {
			return errHostSilent
		}
	}
	for _, conn := range connections {
		err := conn.AwaitCalls(ctx, hasClose)
		if err != nil {
			return err
		}
	}
	c.unlockFile(c.lockFile(inode)) // A close can have come on another connection.
	return nil
}

// hasClose reports whether a COMPOUND has a CLOSE or an OPEN_DOWNGRADE. Any other can be waiting for that close.
func hasClose(arguments oncrpc.Decoder) bool {
	arguments.Bytes = arguments.Bytes[:min(len(arguments.Bytes), maxArgumentBytes)]
	arguments.ReadOpaque(maxTagBytes)
	arguments.ReadUint32() // the minor version
	for range min(arguments.ReadUint32(), maxOperationCount) {
		operation, _, err := nfsv4.ReadNfsArgop4(&arguments)
		if err != nil {
			return false
		}
		if number := operation.GetArgop(); number == nfsv4.OP_CLOSE || number == nfsv4.OP_OPEN_DOWNGRADE {
			return true
		}
	}
	return false
}
