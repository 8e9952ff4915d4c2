package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Within one event no frame leaves and no tick runs, so the entry cannot commit.
func TestDeferredEntryIsSentOnceItsCommitIsOverdue(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.waitUntil("an entry has been deferred", func() bool {
		leader, term := c.findLeader(0)
		isDeferred := false
		return leader != nil && leader.callOnLeader(0, func(r *replica) error {
			countDeferred := func() (count int) {
				for _, remote := range r.remotes {
					count += min(1, len(remote.peer.deferred))
				}
				return count
			}
			leader.Submit(0, term, make([]byte, 8), PriorityBackground)
			r.proposeQueued()
			r.processReady()
			if isDeferred = countDeferred() == 1 && len(r.leadership.proposed) == 1; isDeferred {
				leader.sendOverdueEntries()
				assert.Equal(t, 1, countDeferred())
				r.leadership.proposed[0][0].appendTime -= commitTimeout
				leader.sendOverdueEntries()
				assert.Zero(t, countDeferred())
			}
			return nil
		}) == nil && isDeferred
	})
}

func TestPeersShareTheConnectionOfTheLowerNode(t *testing.T) {
	c := startCluster(t, 2, 2, 1)
	checkPeer := func(id NodeID, check func(*peer) bool) (result bool) {
		runtime := c.getRuntime(id)
		require.NoError(t, runtime.callOnLoop(func() error {
			result = check(runtime.getPeer(3 - id))
			return nil
		}))
		return result
	}
	for range 2 {
		c.waitUntil("node 2 sends on the connection that node 1 has dialed", func() bool {
			return checkPeer(2, func(p *peer) bool { return p.isLive() && p.selectConnection() == p.inbound })
		})
		c.waitUntil("node 1 has lost that connection", func() bool {
			return checkPeer(1, func(p *peer) bool {
				defer p.closeOutbound()
				return p.outbound != nil && p.selectConnection() == p.outbound
			})
		})
		c.waitUntilHealthy()
	}
}

func TestOvertakenFrameIsDropped(t *testing.T) {
	p := &peer{runtime: &Runtime{now: time.Hour}, inbound: &connection{}, outbound: &connection{}}
	p.receiveFrame(p.outbound, frameHeader{sendTime: 2, echo: time.Minute, supportEpoch: 8}, nil)
	p.receiveFrame(p.inbound, frameHeader{sendTime: 1, echo: time.Second, supportEpoch: 7}, nil)
	require.Equal(t, &grant{8, time.Minute + leaderLeaseDuration}, p.grant.Load())
}
