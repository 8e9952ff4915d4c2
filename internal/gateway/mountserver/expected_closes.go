package mountserver

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// On an NFS host, close can return once its writes are committed, while a kernel thread has yet to send the CLOSE that
// publishes them. No request tells that commit from an fsync. So a lookup of the file waits briefly for the next save.

// closeWait is how long after a commit that save can begin. It is what an fsync costs the file's other users at most.
const closeWait = 200 * time.Millisecond

// expectedCloses maps a model.Location and a model.InodeID to the *expectedClose of that file, for up to closeWait.
type expectedCloses struct{ sync.Map }

type expectedClose struct {
	host  string
	timer *time.Timer
	// end closes done. It can be called more than once.
	end  func()
	done chan struct{}
}

// expectClose follows the staging of a draft of file by host.
func (e *expectedCloses) expectClose(host string, file model.FileRef) {
	added := &expectedClose{host: host, done: make(chan struct{})}
	added.end = sync.OnceFunc(func() {
		e.CompareAndDelete(file.Location, added)
		e.CompareAndDelete(file.Inode, added)
		close(added.done)
	})
	added.timer = time.AfterFunc(time.Hour, added.end) // It must not fire before the stores.
	e.Store(file.Location, added)
	e.Store(file.Inode, added)
	added.timer.Reset(closeWait)
}

// beginSave precedes request of host. The lookups that wait for it go on when the caller calls endSave.
func (e *expectedCloses) beginSave(host string, request *protocol.SaveRequest) (endSave func()) {
	value, _ := e.Load(request.File.Inode)
	expected, isExpected := value.(*expectedClose)
	if !isExpected || expected.host != host {
		return func() {}
	}
	expected.timer.Stop()
	if request.Stage { // The file was not being closed.
		expected.end()
	}
	return expected.end
}

// awaitClose precedes a read of the file with key, unless exemptHost is the one that may be closing it.
func (e *expectedCloses) awaitClose(ctx context.Context, key any, exemptHost string) {
	value, _ := e.Load(key)
	expected, isExpected := value.(*expectedClose)
	if isExpected && expected.host != exemptHost {
		select {
		case <-expected.done:
		case <-ctx.Done():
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

// mayPrecedeClose reports whether a close can follow request without the host's program waiting for it. That of a lock
// holder follows an unlock, which the program does wait for.
func (c *call) mayPrecedeClose(request *protocol.SaveRequest) bool {
	isNFSHost := c.identity.NodeID != 0
	return isNFSHost && request.Stage && len(request.Writes) > 0 && !request.Locked
}
