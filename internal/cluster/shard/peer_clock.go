package shard

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// BoundNodeClock returns a time that the boot clock of node had reached when this node's showed localTime, or 0.
func (n *Node) BoundNodeClock(node membership.NodeID, localTime time.Duration) time.Duration {
	if node == n.ID() {
		return localTime
	}
	return n.runtime.BoundPeerClock(node, localTime)
}
