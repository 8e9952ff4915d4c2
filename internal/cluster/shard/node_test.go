package shard_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The test machine keeps one counter per shard. advanceCounter increments that of shard 1 and sends
// the value to shard 2, whose counter becomes outOfOrder unless each message applies once, in order.
var (
	advanceCounter = statemachine.NewCommand[statemachine.Envelope, wire.Empty](900, "test.advance")
	awaitCounter   = statemachine.NewQuery[statemachine.Envelope, statemachine.Envelope](901, "test.await")
	counterMessage = statemachine.NewMessage[statemachine.Envelope](counterMessageID, "test.message")
	counterKey     = []byte{0xf0}
)

const (
	counterMessageID = 902
	outOfOrder       = 1 << 60
)

func registerCounter(registry *statemachine.Registry) {
	advanceCounter.Handle(registry, func(txn *statemachine.Txn, request *statemachine.Envelope) (*wire.Empty, error) {
		if kv.GetUint64(txn, counterKey)+1 != request.Sequence {
			return nil, nil
		}
		if kv.Increment(txn, counterKey)%2 == 0 {
			counterMessage.Send(txn, 2, request)
		} else {
			counterMessage.SendLazily(txn, 2, request)
		}
		return nil, nil
	})
	counterMessage.Handle(registry, func(txn *statemachine.Txn, request *statemachine.Envelope) {
		if kv.Increment(txn, counterKey) != request.Sequence {
			kv.SetUint64(txn, counterKey, outOfOrder)
		}
		txn.Raise(1)
	})
	awaitCounter.Handle(registry,
		func(view *statemachine.View, request *statemachine.Envelope) (*statemachine.Envelope, error) {
			if counter := kv.GetUint64(view, counterKey); counter >= request.Sequence {
				return &statemachine.Envelope{Sequence: counter}, nil
			}
			return nil, statemachine.NewPending(1, "the counter is lower")
		})
}

func newClient(c *shardtest.Cluster, role pki.Role) shard.Client {
	client := shard.Client{
		Router: c.NewRouter(pki.Identity{Role: role, Name: "client"}, nil), Registry: statemachine.NewRegistry(),
	}
	registerCounter(client.Registry)
	membership.Register(client.Registry)
	return client
}

// startLoad advances the counter until the returned function is called, which checks both shards.
func startLoad(t *testing.T, c *shardtest.Cluster) (stopAndCheck func()) {
	client := newClient(c, pki.RoleNode)
	var isStopped atomic.Bool
	var group errgroup.Group
	var counter uint64
	group.Go(func() error {
		for ; counter == 0 || !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
			counter++
			// The payload overflows the mailbox's queue whenever shard 2 has no leader.
			if _, err := advanceCounter.Call(t.Context(), client, 1, &statemachine.Envelope{
				Sequence: counter, Payload: make([]byte, 8<<10),
			}); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		isStopped.Store(true)
		require.NoError(t, group.Wait())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, id := range []statemachine.ShardID{1, 2} {
			actual, err := awaitCounter.Call(ctx, client, id, &statemachine.Envelope{Sequence: counter})
			require.NoError(t, err)
			require.Equal(t, counter, actual.Sequence)
		}
		waitUntil(t, func() bool {
			remaining, err := statemachine.ReadOutbox.Call(ctx, client, 1, &statemachine.OutboxPosition{Target: 2})
			return err == nil && len(remaining.Envelopes) == 0
		})
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 90*time.Second, 20*time.Millisecond)
}

func waitForLeaderCounts(t *testing.T, c *shardtest.Cluster, expected ...int) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var counts []int
		for _, node := range c.Nodes() {
			counts = append(counts, len(node.ListLeaders()))
		}
		require.Equal(collect, expected, counts)
	}, 90*time.Second, 20*time.Millisecond)
}

func TestMessagesApplyOnceAcrossLeaderFailures(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{Register: registerCounter})
	stopAndCheck := startLoad(t, c)
	for _, id := range []statemachine.ShardID{2, 1} {
		node, leader := c.WaitForLeader(id)
		c.IsolateNode(node.ID())
		waitUntil(t, func() bool {
			_, successor := c.WaitForLeader(id)
			return successor.Term > leader.Term
		})
		c.HealNode(node.ID())
		<-leader.Context().Done()
		_, err := awaitCounter.Call(t.Context(), leader, id, &statemachine.Envelope{})
		require.Equal(t, status.NotLeader, status.GetCode(err))
		c.WaitUntilHealthy()
	}
	stopAndCheck()
}

func TestRollingRestartFailsNoCallAndRestoresLeaderBalance(t *testing.T) {
	t.Parallel()
	var workerCount atomic.Int32
	c := shardtest.Start(t, shardtest.Options{ShardCount: 6, Register: registerCounter,
		Setup: func(node *shard.Node) func(context.Context) {
			node.OnLeader(func(ctx context.Context, _ *shard.Leader) {
				workerCount.Add(1)
				<-ctx.Done()
				workerCount.Add(-1)
			})
			return nil
		}})
	stopAndCheck := startLoad(t, c)
	for _, node := range c.Nodes() {
		c.StopNode(node.ID())
		switch node.ID() {
		case 1:
			c.WipeNode(1)
		case 2:
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory(), "topology"), []byte("corrupted content"), 0o600))
		}
		c.StartNode(node.ID())
		c.WaitUntilHealthy()
	}
	waitForLeaderCounts(t, c, 2, 2, 2)
	waitUntil(t, func() bool { return workerCount.Load() == 6 })
	stopAndCheck()
	c.StopAll()
	require.Zero(t, workerCount.Load())
}

func TestImpairedNodeGivesUpLeadership(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{ShardCount: 6})
	c.Node(2).SetImpaired(true)
	waitForLeaderCounts(t, c, 3, 0, 3)
}

func TestEveryFounderCanBeReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	var undrainedCount, drainCheckCount atomic.Int32
	c := shardtest.Start(t, shardtest.Options{NodeCount: 1, ShardCount: 6, Register: registerCounter,
		Setup: func(node *shard.Node) func(context.Context) {
			node.AddDrainCheck(func() int {
				drainCheckCount.Add(1)
				return int(undrainedCount.Load())
			})
			return nil
		}})
	stopAndCheck := startLoad(t, c)
	for range 3 {
		c.AddNode()
	}
	c.WaitUntilHealthy()
	admin := newClient(c, pki.RoleAdmin)
	setState := func(state membership.MemberState) error {
		_, err := membership.SetNodeState.Call(t.Context(), admin, statemachine.SystemShard,
			&membership.NodeStateRequest{ID: 1, State: state})
		return err
	}
	undrainedCount.Store(1)
	require.NoError(t, setState(membership.StateDraining))
	waitUntil(t, func() bool { return drainCheckCount.Load() >= 3 })
	require.False(t, c.Node(2).Router().Topology().GetMember(1).IsDrained)
	undrainedCount.Store(0)
	waitUntil(t, func() bool { return c.Node(2).Router().Topology().GetMember(1).IsDrained })
	require.NoError(t, setState(membership.StateRemoved))
	<-c.Node(1).Router().Removed()
	c.StopNode(1)
	waitForLeaderCounts(t, c, 2, 2, 2)
	stopAndCheck()
}

func TestReplicasOfLostNodeAreRebuilt(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{NodeCount: 4, ReplicaCount: 3, Register: registerCounter,
		Configure: func(config *shard.Config) { config.RepairDelay = time.Second }})
	stopAndCheck := startLoad(t, c)
	c.WaitUntilHealthy()
	c.IsolateNode(1)
	c.StopNode(1)
	waitUntil(t, func() bool { return c.Node(2).Router().Topology().CountReplicas(1) == 0 })
	c.WaitUntilHealthy()
	c.IsolateNode(3)
	c.StopNode(3)
	c.WaitUntilReady()
	stopAndCheck()
}

func TestRolesLimitOperations(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{NodeCount: 1, Register: registerCounter})
	host, admin := newClient(c, pki.RoleHost), newClient(c, pki.RoleAdmin)
	_, err := awaitCounter.Call(t.Context(), host, 1, &statemachine.Envelope{})
	require.Equal(t, status.PermissionDenied, status.GetCode(err))
	_, err = advanceCounter.Call(t.Context(), admin, 1, &statemachine.Envelope{})
	require.Equal(t, status.PermissionDenied, status.GetCode(err))
	_, err = awaitCounter.Call(t.Context(), admin, 1, &statemachine.Envelope{})
	require.NoError(t, err)
	_, err = awaitCounter.Call(t.Context(), admin, 5000, &statemachine.Envelope{})
	require.Equal(t, status.InvalidArgument, status.GetCode(err))
}

func TestInvalidConfigurationNamesTheCause(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{NodeCount: 1})
	tlsDirectory := t.TempDir()
	require.NoError(t,
		c.Authority.IssueDirectory(pki.Identity{Role: pki.RoleNode, Name: "node-2", NodeID: 2}, tlsDirectory))
	for expected, change := range map[string]func(*shard.Config){
		"--data-dir is required":     func(config *shard.Config) { config.DataDirectory = "" },
		"is for node 2":              func(config *shard.Config) { config.ID = 3 },
		"belongs to no cluster":      func(config *shard.Config) { config.Join = nil },
		`--peers entry "x"`:          func(config *shard.Config) { config.Peers = []string{"x"} },
		"other machines can reach":   func(config *shard.Config) { config.Advertise = "0.0.0.0:1" },
		"--replicas 0":               func(config *shard.Config) { config.ReplicaCount = 0 },
		"--repair-delay is 0s":       func(config *shard.Config) { config.RepairDelay = 0 },
		"--cache-size is 0":          func(config *shard.Config) { config.CacheBytes = 0 },
		"--shards 5000":              func(config *shard.Config) { config.ShardCount = 5000 },
		`is configured for "bucket"`: func(config *shard.Config) { config.Scope = "bucket" },
		"belongs to node 1": func(config *shard.Config) {
			require.NoError(t, shard.SaveTopology(config.DataDirectory, 1, c.Node(1).Router().Topology()))
		},
	} {
		config := shard.Config{
			DataDirectory: t.TempDir(), TLSDirectory: tlsDirectory, Listen: "127.0.0.1:0", Join: c.Addresses(),
			Registry:     statemachine.NewRegistry(),
			ReplicaCount: shard.DefaultReplicaCount, RepairDelay: time.Minute, CacheBytes: 16 << 20,
		}
		change(&config)
		node, err := shard.NewNode(t.Context(), config)
		if err == nil {
			err = errors.Join(errors.New("the node started"), node.Close())
		}
		require.ErrorContains(t, err, expected)
	}
}
