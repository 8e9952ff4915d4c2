package membership

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// announcementLifetime is how long an address from SetAddress replaces that of the Topology.
	announcementLifetime = 10 * time.Second
	linkCheckTimeout     = 5 * time.Second
)

type announcement struct {
	address string
	expiry  time.Duration
}

// SetAddress makes r dial node at address for a few seconds.
func (r *Router) SetAddress(node NodeID, address string) {
	r.announcements.Store(node, announcement{address, clock.Now() + announcementLifetime})
}

func (r *Router) getMemberAddress(member *Member) string {
	if stored, found := r.announcements.Load(member.ID); found && clock.Now() < stored.(announcement).expiry {
		return stored.(announcement).address
	}
	return member.Address
}

// CheckLink calls node on each connection that r has needed and that is closed or silent, and returns the
// first failure. isForced includes the other connections, because a handshake does not prove that calls pass.
func (r *Router) CheckLink(ctx context.Context, node NodeID, isForced bool) error {
	address, err := r.getAddress(node)
	if err != nil {
		return err
	}
	for index := range r.views {
		needed, wasNeeded := r.endpoints[index].Load(address)
		if !wasNeeded {
			continue
		}
		if conn := needed.(*endpoint).conn.Load(); isForced || conn == nil || conn.IsClosed() || conn.IsSuspect() {
			err := CallNodes(ctx, &r.views[index], []NodeID{node}, linkCheckTimeout, FetchLeaders, &wire.Empty{})[0].Err
			if err != nil && !status.Is(err, status.Overloaded) {
				return err
			}
		}
	}
	return nil
}
