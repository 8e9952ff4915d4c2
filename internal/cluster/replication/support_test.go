package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that does not know of its removal can win an election, and be deleted while it leads.
func TestFollowersAbandonDeletedLeaderOnLiveNode(t *testing.T) {
	c := startCluster(t, 3, 3, 2)
	host := c.getHost(1)
	groups := host.GetStatus()
	deleted := groups[0].Group
	c.moveLeader(groups[1].Group, 1) // its frames renew the support for every group of node 1
	c.moveLeader(deleted, 1)
	require.NoError(t, host.callOnLoop(func() error {
		host.handleRemoval(deleted, host.getReplicas()[deleted].id)
		return nil
	}))
	c.waitUntil("another node leads", func() bool {
		return c.getHost(2).GetLeader(deleted) == 2 || c.getHost(3).GetLeader(deleted) == 3
	})
}
