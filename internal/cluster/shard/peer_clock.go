package shard

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// BoundNodeClock returns a time that the boot clock of node had reached when the leader's showed localTime, or 0.
func (l *Leader) BoundNodeClock(node membership.NodeID, localTime time.Duration) time.Duration {
	if node == l.node.ID() {
		return localTime
	}
	return l.node.host.BoundPeerClock(node, localTime)
}
