package membership

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// announcementLifetime is how long an address from SetAddress replaces that of the Topology.
const announcementLifetime = 10 * time.Second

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

// CheckLink restores the connections that r has needed to node, and returns the first failure. It does
// no I/O while they are open. A connection closes when its calls get no answer.
func (r *Router) CheckLink(ctx context.Context, node NodeID) error {
	address, err := r.getAddress(node)
	for index, view := range []*Router{{routerState: r.routerState}, r.bulk} {
		if _, wasNeeded := r.endpoints[index].Load(address); wasNeeded && err == nil {
			_, err = view.GetConn(ctx, node)
		}
	}
	return err
}
