package nfs

import (
	"context"
	"log/slog"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The core renews the lease of a client for as long as that sends requests. After a silence the server ends the lease,
// which frees the locks and makes conflict copies of the committed drafts. It keeps the opens, so a client that held no
// lock goes on under a new lease, as a paused mount does.

const (
	// Silence is counted in ticks, so that a pause of the gateway is not blamed on its clients.
	presenceTick = 250 * time.Millisecond
	// minSilenceLimit leaves slack to Linux, which renews at most every 5 s.
	minSilenceLimit = 10 * time.Second
	// absentClientLifetime is how long the opens of a silent client last, with its uncommitted writes.
	absentClientLifetime = time.Hour
	// unconfirmedClientLifetime is how long a client has from EXCHANGE_ID to CREATE_SESSION.
	unconfirmedClientLifetime = 2 * callTimeout
)

// presence is guarded by the mutex of its client.
type presence struct {
	silence      time.Duration
	requestCount int
	// conn has carried the last request, or is nil. While the server does not read it, the client is not silent.
	conn *connection
	// isEndingLease is set from the end of the permitted silence until the lease has ended.
	isEndingLease bool
	// returned is nil while the client may have a lease. It is closed when it may again.
	returned chan struct{}
}

// getSilenceLimit is twice the lease that clients are told, because they renew only after two thirds of that.
func (s *Server) getSilenceLimit() time.Duration { return max(2*s.LeaseDuration, minSilenceLimit) }

// recordRequest follows the start or the end of a request, with a delta of 1 or -1.
func (p *presence) recordRequest(delta int) {
	p.silence, p.requestCount = 0, p.requestCount+delta
	if p.returned != nil && !p.isEndingLease {
		close(p.returned)
		p.returned = nil
	}
}

// awaitPresence is the remote.Config.AwaitHost of c.
func (c *client) awaitPresence(ctx context.Context) error {
	c.mutex.Lock()
	returned := c.presence.returned
	c.mutex.Unlock()
	if returned == nil {
		return nil
	}
	select {
	case <-returned:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watchClients runs until ctx ends, and then removes every client.
func (s *Server) watchClients(ctx context.Context) {
	clock.Repeat(ctx, presenceTick, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, c := range s.clients {
			fate := keptLease
			if c.isConfirmed {
				c.router.OfferTopology(s.Router.Topology())
				fate = releasedLease
			}
			if !c.countSilence() {
				s.removeClient(c, fate)
			}
		}
		return true
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.clients {
		s.removeClient(c, keptLease)
	}
}

// countSilence adds one tick, and reports whether the server keeps c. It requires the mutex of the server.
func (c *client) countSilence() (isKept bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := &c.presence
	if p.requestCount == 0 && (p.conn == nil || !p.conn.IsAwaitingBudget()) {
		p.silence += presenceTick
	}
	switch limit := c.server.getSilenceLimit(); {
	case !c.isConfirmed:
		return p.silence < unconfirmedClientLifetime
	case c.remote.IsSuperseded():
		return false
	case p.silence < limit:
	case len(c.states) == 0, p.silence > limit+absentClientLifetime:
		return false
	case p.returned == nil:
		p.returned, p.isEndingLease = make(chan struct{}), true
		c.server.tasks.Go(c.endLease)
	}
	return true
}

func (c *client) endLease() {
	c.cancelWaiters()
	held := c.remote.GetLease()
	slog.Warn("an NFS client is silent, and loses its lease", "audit", true, "host", c.hostName, "epoch", held.Epoch())
	c.releaseLease(held)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.presence.isEndingLease = false
	if c.presence.silence < c.server.getSilenceLimit() {
		c.presence.recordRequest(0)
	}
}

func (c *client) releaseLease(held *remote.Lease) {
	c.remote.NoteFencing(held, remote.ErrFenced)
	c.sendRelease(c.remote.NewCallContext(), held)
}

// sendRelease ends a lease that the core no longer renews. After an error it expires by itself.
func (c *client) sendRelease(ctx context.Context, held *remote.Lease) {
	_, _ = remote.Call(ctx, c.remote, mountrpc.ReleaseLease, held.Name())
}
