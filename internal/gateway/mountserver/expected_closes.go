package mountserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// On an NFS host, close can return once its writes are committed, while a kernel thread has yet to send the CLOSE that
// publishes them. No request tells that commit from an fsync. So a lookup of the file waits for the next save, or until
// the host has answered a callback without having sent the CLOSE. A slow network, a paused host and a takeover delay
// that answer as they delay the CLOSE.

// closeDelay is the time from a commit to that callback, in which a running kernel sends the CLOSE.
const closeDelay = 200 * time.Millisecond

// expectedCloses maps a model.Location and a model.InodeID to the *expectedClose of that file, for up to a lease. See
// also refusePages.
type expectedCloses struct{ sync.Map }

type expectedClose struct {
	host string
	file model.FileRef
	// node is the gateway that serves host, or 0 if that is unknown. commitTime is on clock.Now.
	node       atomic.Uint64
	router     *membership.Router
	commitTime time.Duration
	timer      *time.Timer
	probe      sync.Once
	// isAnnounced means that the host has asked for the wait, which its further commits therefore do not end.
	isAnnounced bool
	// isSaving means that only the end of the save ends the wait.
	isSaving atomic.Bool
	// ctx lasts until end, which can be called more than once.
	ctx context.Context
	end func()
}

// findClose returns nil unless the close of the file with key is expected.
func (e *expectedCloses) findClose(key any) *expectedClose {
	value, _ := e.Load(key)
	expected, _ := value.(*expectedClose)
	return expected
}

// isExpectedUnderOtherName reports whether the writer of the file with stat can have used another name than location.
func (e *expectedCloses) isExpectedUnderOtherName(location model.Location, stat *model.Stat) bool {
	expected := e.findClose(stat.Inode)
	return stat.ExtraLinkCount > 0 || expected != nil && expected.file.Location != location
}

// inheritExpectedCloses precedes the service of t. Any draft that an earlier leader has staged can await its CLOSE.
func (s *Server) inheritExpectedCloses(ctx context.Context, t *term) error {
	return t.leader.Read(ctx, func(view *statemachine.View) {
		namespace.VisitExpectedCloses(view, func(host string, file model.FileRef) {
			s.expectClose(&t.closes, pki.Identity{Name: host}, file, false)
		})
	})
}

// expectClose follows the staging of a draft of file by host.
func (s *Server) expectClose(e *expectedCloses, host pki.Identity, file model.FileRef, isAnnounced bool) {
	if previous := e.findClose(file.Inode); previous != nil && previous.isAnnounced && previous.host == host.Name {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	added := &expectedClose{host: host.Name, file: file, router: s.Node.Router(), commitTime: clock.Now(), ctx: ctx}
	added.isAnnounced = isAnnounced
	added.node.Store(host.NodeID)
	added.end = func() {
		e.CompareAndDelete(file.Location, added)
		e.CompareAndDelete(file.Inode, added)
		cancel()
	}
	added.timer = time.AfterFunc(time.Hour, added.end) // It must not fire before the stores.
	e.Store(file.Location, added)
	e.Store(file.Inode, added)
	added.timer.Reset(s.LeaseDuration)
}

// beginSave precedes request. The lookups that wait for it go on when it has applied, since the host can repeat it.
func (c *call) beginSave(request *protocol.SaveRequest) (endSave func(hasApplied bool)) {
	expected := c.term.closes.findClose(request.File.Inode)
	if expected == nil || expected.host != c.identity.Name || expected.isAnnounced && request.Stage {
		return func(bool) {}
	}
	expected.isSaving.Store(true)
	expected.timer.Stop()
	if request.Stage { // The file was not being closed.
		expected.end()
	}
	return func(hasApplied bool) {
		if hasApplied || request.Stage {
			expected.end()
			return
		}
		expected.isSaving.Store(false)
		expected.timer.Reset(c.LeaseDuration)
	}
}

// recordTakeover follows the adoption of the lease of host.
func (e *expectedCloses) recordTakeover(host pki.Identity) {
	for _, value := range e.Range {
		if expected := value.(*expectedClose); expected.host == host.Name {
			expected.node.Store(host.NodeID)
		}
	}
}

// refusePages keeps the directory of request from being leased between its staging and expectClose.
func (e *expectedCloses) refusePages(request *protocol.SaveRequest) (allowPages func()) {
	e.Store(request, &expectedClose{file: request.File})
	return func() { e.Delete(request) }
}

// isExpectedIn reports whether a lookup of a name in directory can have to wait.
func (e *expectedCloses) isExpectedIn(directory model.InodeID) bool {
	for _, value := range e.Range {
		if value.(*expectedClose).file.Location.Directory == directory {
			return true
		}
	}
	return false
}

// awaitClose precedes a read of the file with key, unless exemptHost is the one that may be closing it.
func (e *expectedCloses) awaitClose(ctx context.Context, key any, exemptHost string) {
	if expected := e.findClose(key); expected != nil && expected.host != exemptHost {
		expected.probe.Do(expected.startProbes)
		select {
		case <-expected.ctx.Done():
		case <-ctx.Done():
		}
	}
}

func (e *expectedClose) startProbes() {
	for _, node := range e.router.Topology().ListNodes() {
		go e.probeGateway(node)
	}
}

// probeGateway runs until e ends, and calls node while that can be the gateway of the host.
func (e *expectedClose) probeGateway(node membership.NodeID) {
	request := &protocol.FlushClosesRequest{Host: e.host, Inode: e.file.Inode}
	for delay := e.commitTime + closeDelay - clock.Now(); clock.Sleep(e.ctx, delay) == nil; delay = closeDelay {
		if known := e.node.Load(); known != 0 && known != node {
			continue
		}
		conn, err := e.router.GetConn(e.ctx, node)
		if err == nil {
			_, err = mountrpc.FlushCloses.Call(e.ctx, conn, request)
		}
		if err == nil && !e.isSaving.Load() {
			e.end()
		}
	}
}

// awaitCloseForLookup precedes a lookup of the file with key. The host that may be closing the file waits only in its
// opens, which need the content, since it knows its own draft.
func (c *call) awaitCloseForLookup(ctx context.Context, key any, needsContent bool) {
	exemptHost := c.identity.Name
	if needsContent {
		exemptHost = ""
	}
	c.term.closes.awaitClose(ctx, key, exemptHost)
}

func (c *call) isNFSHost() bool { return c.identity.NodeID != 0 }

// mayPrecedeClose reports whether a close can follow request without the host's program waiting for it. That of a lock
// holder follows an unlock, which the program does wait for.
func (c *call) mayPrecedeClose(request *protocol.SaveRequest) bool {
	return c.isNFSHost() && request.Stage && (request.Size > 0 || request.MayStayOpen) && !request.Locked
}
