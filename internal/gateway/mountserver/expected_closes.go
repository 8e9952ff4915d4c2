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
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// On an NFS host, close can return once its writes are committed, while a kernel thread has yet to send the CLOSE that
// publishes them. No request tells that commit from an fsync. So a lookup of the file waits for the next save, or until
// the host has answered a callback without having sent the CLOSE. A slow network, a paused host and a takeover delay
// that answer as they delay the CLOSE. Without an answer the wait ends with the draft, or the lookup fails.

const (
	// closeDelay is the time from a commit to that callback, in which a running kernel sends the CLOSE.
	closeDelay = 200 * time.Millisecond
	// These bound expectedClose.silenceTimeout, which must end a wait before the call of the waiter times out.
	minSilenceTimeout, maxSilenceTimeout = 25 * time.Second, 50 * time.Second
	// overdueProbeInterval replaces closeDelay between the probes once the lookups fail.
	overdueProbeInterval = time.Second
)

// expectedCloses maps a model.Location and a model.InodeID to the *expectedClose of that file. See also refusePages.
type expectedCloses struct {
	sync.Map
	// rewrites maps a model.InodeID to its *guardedRewrite.
	rewrites sync.Map
}

type expectedClose struct {
	host string
	file model.FileRef
	// draft has the Epoch 0 if the call that is expected is a RENAME: see expectReplacement.
	draft namespace.DraftRef
	// node is the gateway that serves host, or 0 if that is unknown. commitTime is on clock.Now.
	node       atomic.Uint64
	commitTime atomic.Int64
	router     *membership.Router
	leader     *shard.Leader
	// silenceTimeout, from the commit on, outlasts a silent host that has a working gateway or a contended lock.
	silenceTimeout time.Duration
	// timer starts the probes if no lookup does.
	timer *time.Timer
	probe sync.Once
	// isAnnounced means that the host has asked for the wait, which its further commits therefore do not end.
	isAnnounced bool
	// isSaving means that only the end of the save ends the wait.
	isSaving atomic.Bool
	// ctx lasts until end, which can be called more than once. The cause of overdue is the error of the lookups.
	ctx, overdue context.Context
	end          func()
	failLookups  context.CancelCauseFunc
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
		namespace.VisitExpectedCloses(view, func(host string, request *protocol.SaveRequest) {
			s.expectClose(t, pki.Identity{Name: host}, request.File, request)
		})
	})
}

// expectClose follows request, with which host has staged a draft of file.
func (s *Server) expectClose(t *term, host pki.Identity, file model.FileRef, request *protocol.SaveRequest) {
	draft := namespace.DraftRef{Epoch: request.ID.Epoch, DraftID: request.DraftID}
	if request.MayStayOpen && len(request.GuardFiles) > 0 {
		s.recordGuardedRewrite(t, &guardedRewrite{host: host.Name, file: file, draft: draft, lockFiles: request.GuardFiles})
	}
	previous := t.closes.findClose(file.Inode)
	if previous != nil && previous.isAnnounced && previous.draft == draft {
		previous.commitTime.Store(int64(clock.Now()))
		return
	}
	added := &expectedClose{file: file, draft: draft, isAnnounced: request.MayStayOpen}
	s.addExpectedClose(t, host, added, file.Location, file.Inode)
}

// addExpectedClose completes added, and stores it under keys.
func (s *Server) addExpectedClose(t *term, host pki.Identity, added *expectedClose, keys ...any) {
	ctx, cancel := context.WithCancel(context.Background())
	added.host, added.router, added.leader, added.ctx = host.Name, s.Node.Router(), t.leader, ctx
	added.overdue, added.failLookups = context.WithCancelCause(context.Background())
	added.silenceTimeout = min(max(5*s.LeaseDuration, minSilenceTimeout), maxSilenceTimeout)
	added.node.Store(host.NodeID)
	added.commitTime.Store(int64(clock.Now()))
	added.timer = time.AfterFunc(time.Hour, added.startProbes) // It must not fire before the stores.
	added.end = func() {
		for _, key := range keys {
			t.closes.CompareAndDelete(key, added)
		}
		added.timer.Stop()
		cancel()
	}
	for _, key := range keys {
		t.closes.Store(key, added)
	}
	added.timer.Reset(s.LeaseDuration / 4)
}

// beginSave precedes request. The lookups that wait for it go on when it has applied, since the host can repeat it.
func (c *call) beginSave(request *protocol.SaveRequest) (endSave func(hasApplied bool)) {
	expected := c.term.closes.findClose(request.File.Inode)
	if expected == nil || expected.host != c.identity.Name || expected.isAnnounced && request.Stage {
		return func(bool) {}
	}
	expected.isSaving.Store(true)
	if request.Stage { // The file was not being closed.
		expected.end()
	}
	return func(hasApplied bool) {
		if hasApplied {
			expected.end()
		}
		expected.isSaving.Store(false)
	}
}

// recordTakeover follows the adoption of epoch by node. Machines behind one address can have the same host name.
func (e *expectedCloses) recordTakeover(epoch model.LeaseEpoch, node membership.NodeID) {
	for _, value := range e.Range {
		if expected := value.(*expectedClose); expected.draft.Epoch == epoch {
			expected.node.Store(node)
		}
	}
}

// refusePages keeps the directory of request from being leased between its staging and expectClose.
func (e *expectedCloses) refusePages(request *protocol.SaveRequest) (allowPages func()) {
	e.Store(request, &expectedClose{file: request.File})
	return func() { e.Delete(request) }
}

// isExpectedIn reports whether a lookup of a name in directory can have to wait, or fail.
func (e *expectedCloses) isExpectedIn(directory model.InodeID) bool {
	for _, value := range e.Range {
		if value.(*expectedClose).file.Location.Directory == directory {
			return true
		}
	}
	for _, value := range e.rewrites.Range {
		if value.(*guardedRewrite).file.Location.Directory == directory {
			return true
		}
	}
	return false
}

// awaitClose precedes a read of the file with key. The host that may be closing the file knows its own draft, so it
// waits only if needsContent, as in its opens, and never fails.
func (c *call) awaitClose(ctx context.Context, key any, needsContent bool) error {
	expected := c.term.closes.findClose(key)
	if expected == nil || expected.host == c.identity.Name && !needsContent {
		return nil
	}
	expected.startProbes()
	select {
	case <-expected.ctx.Done():
	case <-expected.overdue.Done():
	case <-ctx.Done():
	}
	if expected.ctx.Err() != nil || expected.host == c.identity.Name {
		return ctx.Err()
	}
	if expected.overdue.Err() != nil {
		return context.Cause(expected.overdue)
	}
	return ctx.Err()
}

// awaitCloseForLookup is awaitClose that fails only if needsContent, so that the file can still be listed and removed.
func (c *call) awaitCloseForLookup(ctx context.Context, key any, needsContent bool) error {
	err := c.awaitClose(ctx, key, needsContent)
	if !needsContent && status.Is(err, status.DataLoss) {
		return nil
	}
	return err
}

// mayRefuseContent reports whether a request for the content of inode can fail. No lookup may then offer it unasked.
func (e *expectedCloses) mayRefuseContent(inode model.InodeID) bool {
	return e.findClose(inode) != nil || e.findRewrite(inode) != nil
}

func (e *expectedClose) startProbes() { e.probe.Do(func() { go e.runProbes() }) }

// runProbes runs until e ends, which it does itself if the draft or the term has ended.
func (e *expectedClose) runProbes() {
	probedNodes := map[membership.NodeID]bool{}
	delay := time.Duration(e.commitTime.Load()) + closeDelay - clock.Now()
	for ; clock.Sleep(e.ctx, delay) == nil; delay = e.getProbeInterval() {
		for _, node := range e.router.Topology().ListNodes() {
			if e.canBeServedBy(node) && !probedNodes[node] {
				probedNodes[node] = true
				go e.probeGateway(node)
			}
		}
		isSilent := clock.Now() > time.Duration(e.commitTime.Load())+e.silenceTimeout
		if e.draft.Epoch == 0 && isSilent || e.draft.Epoch != 0 && hasDraftEnded(e.ctx, e.leader, e.draft) {
			e.end()
		} else if isSilent {
			e.failLookups(status.Errorf(status.DataLoss, "host %q does not answer whether it has closed %q",
				e.host, e.file.Location.Name))
		}
	}
}

// hasDraftEnded is also true once the term of leader has ended.
func hasDraftEnded(ctx context.Context, leader *shard.Leader, draft namespace.DraftRef) (hasEnded bool) {
	err := leader.Read(ctx, func(view *statemachine.View) { hasEnded = !namespace.HasLiveDraft(view, draft) })
	return err == nil && hasEnded || leader.Context().Err() != nil
}

func (e *expectedClose) getProbeInterval() time.Duration {
	if e.overdue.Err() != nil {
		return overdueProbeInterval
	}
	return closeDelay
}

func (e *expectedClose) canBeServedBy(node membership.NodeID) bool {
	known := e.node.Load()
	return known == 0 || known == node
}

// probeGateway runs until e ends, and calls node while that can be the gateway of the host.
func (e *expectedClose) probeGateway(node membership.NodeID) {
	request := &protocol.FlushClosesRequest{Host: e.host, Inode: e.file.Inode}
	for delay := time.Duration(0); clock.Sleep(e.ctx, delay) == nil; delay = e.getProbeInterval() {
		if !e.canBeServedBy(node) {
			continue
		}
		conn, err := e.router.GetConn(e.ctx, node)
		if err == nil {
			_, err = mountrpc.FlushCloses.Call(e.ctx, conn, request)
		}
		if err == nil && !e.isSaving.Load() {
			e.end()
		} else if status.Is(err, status.DataLoss) { // The host can have bytes of the file that it has not sent.
			e.failLookups(err)
		}
	}
}

func (c *call) isNFSHost() bool { return c.identity.NodeID != 0 }

// mayPrecedeClose reports whether a close can follow request without the host's program waiting for it. That of a lock
// holder follows an unlock, which the program does wait for.
func (c *call) mayPrecedeClose(request *protocol.SaveRequest) bool {
	return c.isNFSHost() && request.Stage && (request.Size > 0 || request.MayStayOpen) && !request.Locked
}

// replacedName is the key of an expectedClose that stands for the RENAME onto a location.
type replacedName model.Location

// expectReplacement precedes the removal of location by an NFS host, which can be the first half of a rename onto it.
func (c *call) expectReplacement(location model.Location) {
	added := &expectedClose{file: model.FileRef{Location: location}}
	c.addExpectedClose(c.term, c.identity, added, replacedName(location))
}

// awaitReplacement follows a lookup that has found location absent, and reports whether that must be repeated.
func (c *call) awaitReplacement(ctx context.Context, location model.Location) bool {
	expected := c.term.closes.findClose(replacedName(location))
	return expected != nil && expected.host != c.identity.Name && c.awaitClose(ctx, replacedName(location), false) == nil
}
