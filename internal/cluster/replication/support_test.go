package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that does not know of its removal can win an election, and be deleted while it leads.
func TestFollowersAbandonDeletedLeaderOnLiveNode(t *testing.T) {
	c := startCluster(t, 3, 3, 2)
	runtime := c.getRuntime(1)
	groups := runtime.GetStatus()
	deleted := groups[0].Group
	c.moveLeader(groups[1].Group, 1) // its frames renew the support for every group of node 1
	c.moveLeader(deleted, 1)
	require.NoError(t, runtime.callOnLoop(func() error {
		runtime.handleRemoval(deleted, runtime.getReplicas()[deleted].id)
		return nil
	}))
	c.waitUntil("another node leads", func() bool {
		return c.getRuntime(2).GetLeader(deleted) == 2 || c.getRuntime(3).GetLeader(deleted) == 3
	})
}
