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

var (
	errHostSilent = status.Errorf(status.Unavailable, "the NFS host has not answered a callback")
	errUnflushed  = status.Errorf(status.DataLoss, "an NFS host has renamed the file, and has yet to flush or close it")
)

const (
	// closeTimeout bounds the wait of other opens after expectClose. The next holder of the lock then fails, and after
	// a rename each reader does.
	closeTimeout = 5 * time.Second
	// flushTimeout ends those failures after a rename. Linux flushes within 35 s by default, so it had nothing to flush.
	flushTimeout = time.Minute
	// noLockFile never has a lock, so that no open fails after closeTimeout.
	noLockFile = model.RootDirectory
)

// expectClose precedes a call after which other programs would have the content of v, had the host flushed it: the
// unlock of lockFile, or a rename if that is 0. Opens of the file wait for the close instead. It requires the mutex of
// the openFile.
func (c *compound) expectClose(v *view, lockFile model.InodeID) {
	if v.getContent() != nil && v.getMode().hasWrite() {
		v.setCloseDeadlines(lockFile == 0)
		c.convertError(v.file.StageBeforeClose(c.user.getCaller(), lockFile)) // The next write or close reports the error.
	}
}

func (v *view) setCloseDeadlines(isRenamed bool) {
	v.closeDeadline.CompareAndSwap(0, int64(clock.Now()+closeTimeout))
	if isRenamed {
		v.flushDeadline.CompareAndSwap(0, int64(clock.Now()+flushTimeout))
	}
}

// isAwaitingFlush reports whether the host can have bytes of v that belong to the name which it has given the file.
func (v *view) isAwaitingFlush() bool {
	return int64(clock.Now()) < v.flushDeadline.Load() && v.file.GetStatus().IsDirty
}

func (v *view) clearCloseDeadlines() {
	v.closeDeadline.Store(0)
	v.flushDeadline.Store(0)
}

// expectCreatorClose precedes the rename of the file with stat. Linux flushes nothing within one directory. The core
// would publish what has arrived, and with hasTarget even an empty file, and that save would end the wait.
func (c *compound) expectCreatorClose(stat *model.Stat, hasTarget bool) {
	if stat.Kind != model.KindFile || stat.Revision != 0 {
		return
	}
	file := c.client.lockFile(stat.Inode)
	defer c.client.unlockFile(file)
	for _, v := range file.views {
		if v.getContent() == nil || !v.getMode().hasWrite() || !v.usage.hasOverwritten ||
			v.file.GetOpener() != c.user.getCaller().Actor {
			continue
		}
		hasWrites := v.file.GetStatus().HasWrites
		if v.file.GetStat().Size > 0 && (v.draft.isCommitted || !hasWrites) { // This can follow an fsync.
			continue
		}
		if hasTarget || hasWrites {
			if c.publishOpenView(v) != nil { // The rename reports the error.
				continue
			}
			v.draft = draft{}
		}
		c.expectClose(v, 0)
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
	if !isCloseDue && slices.ContainsFunc(c.listViews(inode), (*view).isAwaitingFlush) {
		return errUnflushed
	}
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
	awaited := []nfsv4.NfsOpnum4{nfsv4.OP_CLOSE, nfsv4.OP_OPEN_DOWNGRADE} // Any other call can be waiting for these.
	// The inode 0 stands for the second half of a replacement: see silly_rename.go.
	if inode == 0 {
		awaited = []nfsv4.NfsOpnum4{nfsv4.OP_RENAME}
	}
	for _, conn := range connections {
		err := conn.AwaitCalls(ctx, func(arguments oncrpc.Decoder) bool { return hasOperation(arguments, awaited) })
		if err != nil {
			return err
		}
	}
	c.unlockFile(c.lockFile(inode)) // A close can have come on another connection.
	return nil
}

// hasOperation reports whether the COMPOUND with arguments has an operation with one of numbers.
func hasOperation(arguments oncrpc.Decoder, numbers []nfsv4.NfsOpnum4) bool {
	arguments.Bytes = arguments.Bytes[:min(len(arguments.Bytes), maxArgumentBytes)]
	arguments.ReadOpaque(maxTagBytes)
	arguments.ReadUint32() // the minor version
	for range min(arguments.ReadUint32(), maxOperationCount) {
		operation, _, err := nfsv4.ReadNfsArgop4(&arguments)
		if err != nil {
			return false
		}
		if slices.Contains(numbers, operation.GetArgop()) {
			return true
		}
	}
	return false
}
