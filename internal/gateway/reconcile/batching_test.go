package reconcile

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (s *scheduler) submitHints(keys []engine.KeyHints, isInteractive bool, timeout time.Duration) []HintResult {
	return s.awaitHints(context.Background(), s.startHints(keys, isInteractive), timeout)
}

// Node 1 leads shard 1 and has lost shard 2. Node 2 is down, and only shard 3 of its two has a new leader.
func TestHintThatMissesItsLeaderIsSentAgainOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 4
		router := &eventRouter{nodeBatchers: map[membership.NodeID]*hintBatcher{}}
		router.getLeader = func(shard statemachine.ShardID) membership.NodeID { return membership.NodeID(shard+1) / 2 }
		router.sendToNode = func(
			_ context.Context, node membership.NodeID, keys []engine.KeyHints,
		) (results []HintResult, err error) {
			if node == 2 {
				return nil, errTermEnded
			}
			for _, key := range keys {
				if keytable.GetShard(key.Key, shardCount) == 1 {
					results = append(results, HintResult{Cause: "node " + key.Key})
				} else {
					results = append(results, resultNotLeader)
				}
			}
			return results, nil
		}
		sendToShard := func(
			_ context.Context, shard statemachine.ShardID, keys []engine.KeyHints,
		) (results []HintResult, err error) {
			if shard == 4 {
				return nil, errTermEnded
			}
			for _, key := range keys {
				results = append(results, HintResult{Cause: "shard " + key.Key})
			}
			return results, nil
		}
		for shard := range statemachine.ShardID(shardCount + 1) {
			router.shardBatchers = append(router.shardBatchers, newHintBatcher(shard, sendToShard))
		}
		var keys []engine.KeyHints
		var expected []HintResult
		for index := range 100 {
			key := fmt.Sprint(index, "/a")
			resultsByShard := []HintResult{
				{}, {Cause: "node " + key}, {Cause: "shard " + key}, {Cause: "shard " + key},
				{status.Unavailable, errTermEnded.Error()},
			}
			keys = append(keys, engine.KeyHints{Key: key})
			expected = append(expected, resultsByShard[keytable.GetShard(key, shardCount)])
		}
		require.Equal(t, expected, router.routeHints(t.Context(), keys))
	})
}

func TestWorkerIsPacedOnlyWhileNothingWaitsForIt(t *testing.T) {
	started := make(chan string, 16)
	s := startScheduler(t, fakeWorker{importKey: func(key string, _ engine.Hints) error {
		started <- key
		<-t.Context().Done()
		return nil
	}})
	startImport := func(key string, isInteractive bool) {
		s.startHints(announceVersion(key, "v1"), isInteractive)
		require.Equal(t, key, <-started)
	}
	startImport("opened", true)
	require.False(t, s.canPace("opened"))

	for _, key := range []string{"a", "b", "c", "d"} {
		startImport(key, false)
	}
	require.True(t, s.canPace("a"))
	s.startHints(announceVersion("a", "v2"), true)
	require.False(t, s.canPace("a"))

	require.True(t, s.canPace("b"))
	s.startHints(announceVersion("queued", "v1"), false)
	require.False(t, s.canPace("b"))
}
