package mountserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// On an NFS host, close can return once its writes are committed, while a kernel thread has yet to send the CLOSE that
// publishes them. No request tells that commit from an fsync. So a lookup of the file waits for the next save, or until
// the host has answered a callback without having sent the CLOSE. A slow network, a paused host and a takeover delay
// that answer as they delay the CLOSE.

// closeDelay is the time from a commit to that callback, in which a running kernel sends the CLOSE.
const closeDelay = 200 * time.Millisecond

// expectedCloses maps a model.Location and a model.InodeID to the *expectedClose of that file, for up to a lease.
type expectedCloses struct{ sync.Map }

type expectedClose struct {
	host string
	file model.FileRef
	// conn leads to the gateway that serves host. commitTime is on clock.Now.
	conn       atomic.Pointer[rpc.Conn]
	commitTime time.Duration
	timer      *time.Timer
	probe      sync.Once
	// isSaving means that only the end of the save ends the wait.
	isSaving atomic.Bool
	// ctx lasts until end, which can be called more than once.
	ctx context.Context
	end func()
}

// expectClose follows the staging of a draft of file by the caller.
func (c *call) expectClose(file model.FileRef) {
	e := &c.term.closes
	ctx, cancel := context.WithCancel(context.Background())
	added := &expectedClose{host: c.identity.Name, file: file, commitTime: clock.Now(), ctx: ctx}
	added.conn.Store(c.conn)
	added.end = func() {
		e.CompareAndDelete(file.Location, added)
		e.CompareAndDelete(file.Inode, added)
		cancel()
	}
	added.timer = time.AfterFunc(time.Hour, added.end) // It must not fire before the stores.
	e.Store(file.Location, added)
	e.Store(file.Inode, added)
	added.timer.Reset(c.LeaseDuration)
}

// beginSave precedes request of host. The lookups that wait for it go on when the caller calls endSave.
func (e *expectedCloses) beginSave(host string, request *protocol.SaveRequest) (endSave func()) {
	value, _ := e.Load(request.File.Inode)
	expected, isExpected := value.(*expectedClose)
	if !isExpected || expected.host != host {
		return func() {}
	}
	expected.isSaving.Store(true)
	expected.timer.Stop()
	if request.Stage { // The file was not being closed.
		expected.end()
	}
	return expected.end
}

// recordTakeover follows the adoption of the lease of host by the gateway at conn.
func (e *expectedCloses) recordTakeover(host string, conn *rpc.Conn) {
	for _, value := range e.Range {
		if expected := value.(*expectedClose); expected.host == host {
			expected.conn.Store(conn)
		}
	}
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
	value, _ := e.Load(key)
	expected, isExpected := value.(*expectedClose)
	if isExpected && expected.host != exemptHost {
		expected.probe.Do(func() { go expected.probeHost() })
		select {
		case <-expected.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// probeHost runs until e ends.
func (e *expectedClose) probeHost() {
	for delay := e.commitTime + closeDelay - clock.Now(); clock.Sleep(e.ctx, delay) == nil; delay = retryDelay {
		_, err := mountrpc.FlushCloses.Call(e.ctx, e.conn.Load(), &e.file)
		if err == nil && !e.isSaving.Load() {
			e.end()
		}
	}
}

// awaitCloseOfName precedes a lookup. The host that may be closing the file waits only in its opens, which need the
// content, since it knows its own draft.
func (c *call) awaitCloseOfName(ctx context.Context, location model.Location, needsContent bool) {
	exemptHost := c.identity.Name
	if needsContent {
		exemptHost = ""
	}
	c.term.closes.awaitClose(ctx, location, exemptHost)
}

func (c *call) isNFSHost() bool { return c.identity.NodeID != 0 }

// mayPrecedeClose reports whether a close can follow request without the host's program waiting for it. That of a lock
// holder follows an unlock, which the program does wait for.
func (c *call) mayPrecedeClose(request *protocol.SaveRequest) bool {
	return c.isNFSHost() && request.Stage && len(request.Writes) > 0 && !request.Locked
}
