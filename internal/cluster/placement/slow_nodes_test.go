package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

func TestOnlyPersistentOutlierLosesItsLeadership(t *testing.T) {
	topology := NewLayout([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}}, 12, 3)
	detector, now := slowNodeDetector{}, time.Duration(0)
	// observeFor returns the slow nodes after links with node 2 have had outlier as their round trip.
	observeFor := func(duration, normal, outlier time.Duration) (slow []membership.NodeID) {
		for end := now + duration; now <= end; now += planInterval {
			detector.markMembers(topology, []PeerLatency{
				{1, normal}, {1, outlier}, {2, outlier}, {2, outlier}, {3, normal}, {3, outlier},
			}, now)
		}
		Plan(topology)
		for _, member := range topology.Members {
			if member.IsSlow {
				slow = append(slow, member.ID)
			}
		}
		return slow
	}
	const fast, slow = 3 * time.Millisecond, 100 * time.Millisecond
	require.Empty(t, observeFor(time.Minute, slow, slow), "the whole network is slow")
	for range 3 {
		require.Empty(t, observeFor(slowDelay-time.Second, fast, slow))
		require.Empty(t, observeFor(0, fast, fast))
	}
	require.Equal(t, []membership.NodeID{2}, observeFor(slowDelay, fast, slow))
	for _, shard := range topology.Shards {
		require.NotEqualValues(t, 2, shard.Leader)
	}
	require.Equal(t, []membership.NodeID{2}, observeFor(recoveryDelay-time.Second, fast, fast))
	require.Empty(t, observeFor(time.Second, fast, fast))
	require.Len(t, groupByLeader(topology)[2], 4)
	require.NotEmpty(t, observeFor(slowDelay, fast, slow))
	require.NotEmpty(t, observeFor(3*recoveryDelay, fast, fast), "a relapse extends the delay")
	require.Empty(t, observeFor(recoveryDelay, fast, fast))
}

func TestOnlyOneOfFiveNodesIsMarkedSlow(t *testing.T) {
	topology := NewLayout([]membership.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}, 12, 3)
	detector := slowNodeDetector{}
	for _, now := range []time.Duration{0, slowDelay} {
		detector.markMembers(topology, []PeerLatency{{1, time.Second}, {2, time.Second}, {3, 1}, {4, 1}, {5, 1}}, now)
	}
	require.True(t, topology.GetMember(1).IsSlow)
	require.False(t, topology.GetMember(2).IsSlow)
}
