package shard

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The controller's polls bring each revocation. A node that has just started or resumed can have missed one, so it asks
// its peers before it serves a host or an operator. It serves if they do not answer, since the tools for a lost quorum
// need it.

const peerTopologyTimeout = time.Second

// revocationCheck has the times of the last poll and of the last fetchPeerTopologies on clock.Now, or 0.
type revocationCheck struct {
	pollTime, fetchTime atomic.Int64
	fetches             singleflight.Group
}

// needsFetch reports whether a call by role must wait for the peers. Hosts wait only once in a silence of the
// controller, so that an isolated node sends them elsewhere quickly.
func (r *revocationCheck) needsFetch(role pki.Role, now time.Duration) bool {
	pollTime, fetchTime := time.Duration(r.pollTime.Load()), time.Duration(r.fetchTime.Load())
	if last := max(pollTime, fetchTime); last != 0 && now-last < maxPollSilence {
		return false
	}
	return role != pki.RoleHost || fetchTime <= pollTime
}

// recordPollForRevocations extends only an unbroken series, because a poll can have waited in its socket for a pause.
func (n *Node) recordPollForRevocations() {
	if now := clock.Now(); n.revocations.needsFetch(pki.RoleAdmin, now) {
		n.revocations.fetches.DoChan("", n.fetchPeerTopologies)
	} else {
		n.revocations.pollTime.Store(int64(now))
	}
}

func (n *Node) checkRevocation(ctx context.Context, identity pki.Identity) error {
	if identity.NodeID != 0 || identity.Role == pki.RoleNode {
		return nil
	}
	if n.revocations.needsFetch(identity.Role, clock.Now()) {
		select {
		case <-n.revocations.fetches.DoChan("", n.fetchPeerTopologies):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := n.router.Topology().AuthorizePeer(identity)
	if err != nil { // The connection is about to close, and the caller can have a renewed certificate for the next.
		return status.Errorf(status.Unavailable, "%v", err)
	}
	return nil
}

// fetchPeerTopologies returns once half of the peers have answered, all have failed, or after peerTopologyTimeout.
func (n *Node) fetchPeerTopologies() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), peerTopologyTimeout)
	defer cancel()
	topology := n.router.Topology()
	nodes := topology.ListNodes()
	answers, peerCount := make(chan error, len(nodes)), 0
	for _, node := range nodes {
		if node != n.ID() {
			peerCount++
			go func() { answers <- n.fetchPeerTopology(ctx, node, topology.Version) }()
		}
	}
	for missingCount := len(nodes) / 2; missingCount > 0 && peerCount > 0; peerCount-- {
		if <-answers == nil {
			missingCount--
		}
	}
	n.revocations.fetchTime.Store(int64(clock.Now()))
	return nil, nil
}

func (n *Node) fetchPeerTopology(ctx context.Context, node membership.NodeID, knownVersion uint64) error {
	conn, err := n.router.GetConn(ctx, node)
	if err != nil {
		return err
	}
	fetched, err := membership.FetchTopology.Call(ctx, conn, &membership.TopologyRequest{KnownVersion: knownVersion})
	if err == nil {
		n.router.OfferTopology(fetched)
	}
	return err
}
