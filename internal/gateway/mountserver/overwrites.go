package mountserver

import (
	"context"
	"maps"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// Wider permissions must not expose the bytes that another host has overwritten and not yet saved. A host tells nobody
// of an overwrite, so the leader remembers who has opened a file for writing or has reported progress, and asks them.

const (
	// maxWriterGenerationSize bounds each of the two generations of a writerTable.
	maxWriterGenerationSize = 32 << 10
	// writerDiscoveryDelay is the time in which each host with unsaved writes reports its progress to a new leader.
	writerDiscoveryDelay = 2 * time.Second
)

// writerTable has the connections of the hosts that can have a file open for writing. It is not replicated.
type writerTable struct {
	mutex sync.Mutex
	// The values are when the host last had or could have had unsaved writes, on clock.Now, or 0 after its save.
	current, previous map[model.InodeID]map[*rpc.Conn]time.Duration
	// completeTime, on clock.Now, is when the table has the writers of earlier terms.
	completeTime time.Duration
}

// recordWriter follows an open for writing or a progress report of the file with stat through conn. It skips a file
// that everybody may read.
func (w *writerTable) recordWriter(stat *model.Stat, conn *rpc.Conn) {
	if stat.Kind != model.KindFile || isPublic(stat.Attributes) {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	writers := w.findWriters(stat.Inode)
	if writers == nil {
		writers = map[*rpc.Conn]time.Duration{}
	}
	maps.DeleteFunc(writers, func(other *rpc.Conn, time time.Duration) bool { return time == 0 && other.IsClosed() })
	writers[conn] = clock.Now()
	if w.current == nil || len(w.current) >= maxWriterGenerationSize {
		w.previous, w.current = w.current, map[model.InodeID]map[*rpc.Conn]time.Duration{}
	}
	w.current[stat.Inode] = writers
}

func isPublic(attributes model.Attributes) bool {
	const readBits = 0o044
	return attributes.Mode&readBits == readBits
}

// findWriters requires the mutex.
func (w *writerTable) findWriters(inode model.InodeID) map[*rpc.Conn]time.Duration {
	if writers := w.current[inode]; writers != nil {
		return writers
	}
	return w.previous[inode]
}

func (w *writerTable) recordSave(inode model.InodeID, conn *rpc.Conn) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if writers := w.findWriters(inode); writers[conn] != 0 {
		writers[conn] = 0
	}
}

func (w *writerTable) listWriters(inode model.InodeID) map[*rpc.Conn]time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.findWriters(inode))
}

// findForeignOverwrite returns the unsaved overwrite of another host for which request must wait, or nil. stat is that
// of its file. It fails if a host that has had unsaved writes within a lease does not answer.
func (c *call) findForeignOverwrite(
	ctx context.Context, request *protocol.SetAttributesRequest, stat *model.Stat,
) (*protocol.UnsavedOverwrite, error) {
	requested := stat.Attributes
	request.Mask.Copy(&requested, &request.Attributes)
	// A new owner can be in a group that has fewer rights than other users.
	isExposing := stat.Attributes.IsExposedBy(requested) || requested.UID != stat.Attributes.UID
	if stat.Kind != model.KindFile || stat.Size == 0 || isPublic(stat.Attributes) || !isExposing ||
		version.GetActive() < 5 {
		return nil, nil
	}
	err := clock.Sleep(ctx, c.term.writers.completeTime-clock.Now())
	if err != nil {
		return nil, err
	}
	for conn, writeTime := range c.term.writers.listWriters(stat.Inode) {
		if conn == c.conn {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, pingTimeout)
		reply, callErr := mountrpc.DescribeOverwrite.Call(callCtx, conn, &request.File)
		cancel()
		switch {
		case callErr == nil && reply.Overwrite != nil:
			return reply.Overwrite, nil
		case callErr == nil, status.Is(callErr, status.Unsupported): // The previous release cannot answer.
		case writeTime != 0 && clock.Now()-writeTime < c.LeaseDuration && !c.hasEndedLeases(ctx, conn):
			err = status.Errorf(status.Unavailable, "a host that writes inode %d does not answer: %v", stat.Inode, callErr)
		}
	}
	return nil, err
}

// hasEndedLeases reports whether the host of conn is known to have no lease left, and so no unsaved writes.
func (c *call) hasEndedLeases(ctx context.Context, conn *rpc.Conn) (hasEnded bool) {
	err := c.term.leader.Read(ctx, func(view *statemachine.View) {
		hasEnded = !namespace.HasLeaseOfHost(view, conn.Identity().Name)
	})
	return err == nil && hasEnded
}
