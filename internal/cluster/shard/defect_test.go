package shard_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var (
	panicAfterWrites = statemachine.NewCommand[wire.Empty, wire.Empty](903, "test.panic")
	abandonedKey     = []byte{0xf1}
)

func startDefectiveCluster(t *testing.T) *shardtest.Cluster {
	t.Parallel()
	return shardtest.Start(t, shardtest.Options{Register: func(registry *statemachine.Registry) {
		registerCounter(registry)
		panicAfterWrites.Handle(registry, func(txn *statemachine.Txn, _ *wire.Empty) (*wire.Empty, error) {
			txn.Delete(counterKey)
			kv.SetUint64(txn, counterKey, outOfOrder)
			kv.Increment(txn, abandonedKey)
			counterMessage.Send(txn, 2, &statemachine.Envelope{})
			panic("defect")
		})
	}})
}

func requireCounterOnEveryReplica(t *testing.T, c *shardtest.Cluster, shard statemachine.ShardID, expected uint64) {
	t.Helper()
	_, err := awaitCounter.Call(t.Context(), c.Node(1), shard, &statemachine.Envelope{Sequence: expected})
	require.NoError(t, err)
	c.WaitUntilHealthy()
	for _, node := range c.Nodes() {
		require.NoError(t, node.ReadLocal(shard, func(view *statemachine.View) {
			require.Equal(t, expected, kv.GetUint64(view, counterKey))
			require.Nil(t, view.Get(abandonedKey))
		}))
	}
}

func TestCommandThatPanicsHasNoEffectAndStopsNoReplica(t *testing.T) {
	c := startDefectiveCluster(t)
	for sequence := uint64(1); sequence <= 2; sequence++ {
		_, err := advanceCounter.Call(t.Context(), c.Node(1), 1, &statemachine.Envelope{Sequence: sequence})
		require.NoError(t, err)
		c.StopAll() // the second start replays the first panic
		for id := range membership.NodeID(3) {
			c.StartNode(id + 1)
		}
		_, err = panicAfterWrites.Call(t.Context(), c.Node(1), 1, &wire.Empty{})
		require.ErrorContains(t, err, "rolled back")
		requireCounterOnEveryReplica(t, c, 1, sequence)
		requireCounterOnEveryReplica(t, c, 2, sequence)
	}
}

func TestInvalidMessageBlocksNoLaterMessage(t *testing.T) {
	c := startDefectiveCluster(t)
	position, err := statemachine.Deliver.Call(t.Context(), c.Node(1), 2, &statemachine.Delivery{Source: 3,
		Envelopes: []statemachine.Envelope{
			{Sequence: 1, ID: counterMessageID, Payload: wire.Encode(&statemachine.Envelope{Sequence: 1})},
			{Sequence: 2, ID: 999},
			{Sequence: 3, ID: counterMessageID, Payload: []byte("malformed")},
			{Sequence: 4, ID: panicAfterWrites.ID, Payload: wire.Encode(&wire.Empty{})},
			{Sequence: 5, ID: counterMessageID, Payload: wire.Encode(&statemachine.Envelope{Sequence: 2})},
		}})
	require.NoError(t, err)
	require.EqualValues(t, 5, position.Sequence)
	requireCounterOnEveryReplica(t, c, 2, 2)
}

func TestMessageThatPanicsAppliesOnceAfterTheUpgradeThatFixesIt(t *testing.T) {
	t.Parallel()
	var defectiveTerm atomic.Uint64 // The replay of that term panics too, so only a retry can apply the message.
	c := shardtest.Start(t, shardtest.Options{Register: func(registry *statemachine.Registry) {
		registerCounter(registry)
		panicAfterWrites.Handle(registry, func(txn *statemachine.Txn, _ *wire.Empty) (*wire.Empty, error) {
			counterMessage.Send(txn, txn.Shard, &statemachine.Envelope{Sequence: 1})
			defectiveTerm.CompareAndSwap(0, txn.Term)
			if txn.Term == defectiveTerm.Load() {
				panic("defect")
			}
			return nil, nil
		})
	}})
	restartNodes := func() {
		c.StopAll()
		for id := range membership.NodeID(3) {
			c.StartNode(id + 1)
		}
	}
	envelope := statemachine.Envelope{Sequence: 1, ID: panicAfterWrites.ID, Payload: wire.Encode(&wire.Empty{})}
	delivery := &statemachine.Delivery{Source: 3, Envelopes: []statemachine.Envelope{envelope}}
	_, err := statemachine.Deliver.Call(t.Context(), c.Node(1), 2, delivery)
	require.NoError(t, err)
	restartNodes()
	requireCounterOnEveryReplica(t, c, 2, 1)
	restartNodes()
	requireCounterOnEveryReplica(t, c, 2, 1)
	require.NoError(t, c.Node(1).ReadLocal(2, func(view *statemachine.View) {
		require.False(t, statemachine.HasSkippedMessages(view))
	}))
}

func TestInvalidCommandIsNotProposed(t *testing.T) {
	c := startDefectiveCluster(t)
	topology := c.Node(1).Router().Topology().Clone()
	topology.Shards[1] = membership.Placement{}
	_, err := membership.ReplaceTopology.Call(t.Context(), c.Node(1), statemachine.SystemShard, topology)
	require.Equal(t, status.InvalidArgument, status.GetCode(err))
	_, err = c.Node(1).Call(t.Context(), 1, 999, &wire.Empty{})
	require.Equal(t, status.Unsupported, status.GetCode(err))
	c.WaitUntilHealthy()
}
