package shard

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	linkCheckInterval = time.Second
	// cutLinkFailureCount is the number of consecutive failed checks after which a peer is unreachable.
	cutLinkFailureCount = 3
)

var announceAddressMethod = rpc.NewMethod[membership.Member, wire.Empty](56, "shard.announce_address")

// monitorLinks maintains placement.NodeReport.Unreachable.
func (n *Node) monitorLinks(ctx context.Context) error {
	var failureCounts map[membership.NodeID]int
	for clock.Sleep(ctx, linkCheckInterval) == nil {
		var unreachable []membership.NodeID
		nextCounts := map[membership.NodeID]int{}
		for _, peer := range n.listFailingLinks(ctx, failureCounts) {
			if nextCounts[peer] = failureCounts[peer] + 1; nextCounts[peer] >= cutLinkFailureCount {
				unreachable = append(unreachable, peer)
			}
		}
		failureCounts = nextCounts
		if !slices.Equal(unreachable, n.listUnreachablePeers()) {
			slog.Warn("the set of unreachable nodes changed", "nodes", unreachable)
			n.unreachablePeers.Store(&unreachable)
		}
	}
	return nil
}

func (n *Node) listUnreachablePeers() []membership.NodeID {
	if peers := n.unreachablePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// listFailingLinks returns the peers that are up and fail membership.Router.CheckLink.
func (n *Node) listFailingLinks(ctx context.Context, failureCounts map[membership.NodeID]int) []membership.NodeID {
	topology := n.router.Topology()
	peers := listOtherNodes(topology, n.ID())
	var checks sync.WaitGroup
	for index, peer := range peers {
		checks.Go(func() {
			if !topology.IsUp(peer) || n.router.CheckLink(ctx, peer, failureCounts[peer] > 0) == nil {
				peers[index] = 0
			}
		})
	}
	checks.Wait()
	return slices.DeleteFunc(peers, func(peer membership.NodeID) bool { return peer == 0 })
}

// announceAddress tells the peers a new address until the Topology has it. The system shard can need
// this node for the quorum that registers it.
func (n *Node) announceAddress(ctx context.Context) error {
	for err := ctx.Err(); err == nil; err = clock.Sleep(ctx, linkCheckInterval) {
		topology := n.router.Topology()
		if member := topology.GetMember(n.ID()); member == nil || member.Address == n.Address() {
			break
		}
		membership.CallNodes(ctx, n.router, listOtherNodes(topology, n.ID()), reportTimeout, announceAddressMethod,
			&membership.Member{Address: n.Address()})
	}
	return nil
}

func (n *Node) serveAnnouncement(_ context.Context, conn *rpc.Conn, member *membership.Member) (*wire.Empty, error) {
	n.router.SetAddress(conn.Identity().NodeID, member.Address)
	return nil, nil
}
