package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreachableLeaderIsReplacedAndServesNoStaleRead(t *testing.T) {
	for name, applyFault := range map[string]func(*testCluster){
		"paused":         func(c *testCluster) { c.pauseLoop(1) },
		"isolated":       func(c *testCluster) { c.blockTraffic(1, true, true) },
		"cannot send":    func(c *testCluster) { c.blockTraffic(1, true, false) },
		"cannot receive": func(c *testCluster) { c.blockTraffic(1, false, true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1)
			oldTerm := c.moveLeader(0, 1)
			applyFault(c)
			c.waitUntil("another node commits", func() bool {
				leader, term := c.findLeader(0)
				return leader != nil && leader.config.NodeID != 1 && c.tryAppend(leader, 0, term) == nil
			})
			require.Error(t, c.tryRead(c.getHost(1), 0, oldTerm))
		})
	}
}
