package shard_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const dirtyCounters statemachine.DirtySet = 200

// addDirtyCounters adds the id Sequence twice. With a Payload its event is dropped, as at a change of the leader.
var addDirtyCounters = statemachine.NewCommand[statemachine.Envelope, wire.Empty](903, "test.add_dirty_counters")

func registerDirtyCounters(registry *statemachine.Registry) {
	registerCounter(registry)
	addDirtyCounters.Handle(registry, func(txn *statemachine.Txn, request *statemachine.Envelope) (*wire.Empty, error) {
		dirtyCounters.Add(txn, request.Sequence)
		dirtyCounters.Add(txn, request.Sequence)
		if len(request.Payload) > 0 {
			txn.Events = nil
		}
		return nil, nil
	})
	dirtyCounters.Handle(registry, func(txn *statemachine.Txn, ids []uint64) {
		for _, id := range ids {
			counterMessage.SendLazily(txn, 2, &statemachine.Envelope{Sequence: id})
		}
	})
}

func TestDirtyIDsAreDrainedOnceByTheLeaderOrItsSuccessor(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{Register: registerDirtyCounters})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := newClient(c, pki.RoleNode)
	client.Registry = statemachine.NewRegistry()
	registerDirtyCounters(client.Registry)
	requireCounter := func(expected uint64) {
		actual, err := awaitCounter.Call(ctx, client, 2, &statemachine.Envelope{Sequence: expected})
		require.NoError(t, err)
		require.Equal(t, expected, actual.Sequence)
	}
	node, leader := c.WaitForLeader(1)
	_, err := addDirtyCounters.Call(ctx, leader, 1, &statemachine.Envelope{Sequence: 1})
	require.NoError(t, err)
	requireCounter(1)
	_, err = addDirtyCounters.Call(ctx, leader, 1, &statemachine.Envelope{Sequence: 2, Payload: []byte{1}})
	require.NoError(t, err)
	c.IsolateNode(node.ID())
	requireCounter(2)
}
