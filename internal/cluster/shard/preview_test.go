package shard_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Both operations concern the scope in Sequence.
var (
	storePayload = statemachine.NewCommand[statemachine.Envelope, statemachine.Envelope](920, "test.store_payload")
	readPayload  = statemachine.NewQuery[statemachine.Envelope, statemachine.Envelope](921, "test.read_payload")
)

const changedScope, otherScope = 1, 2

func makePayloadKey(scope uint64) []byte { return kv.MakeKey(0xf1, scope) }

func registerPayloads(registry *statemachine.Registry) {
	storePayload.Handle(registry,
		func(txn *statemachine.Txn, request *statemachine.Envelope) (*statemachine.Envelope, error) {
			txn.RecordChange(statemachine.Scope(request.Sequence))
			txn.Set(makePayloadKey(request.Sequence), request.Payload)
			return request, nil
		})
	readPayload.Handle(registry,
		func(view *statemachine.View, request *statemachine.Envelope) (*statemachine.Envelope, error) {
			view.Scope = statemachine.Scope(request.Sequence)
			return &statemachine.Envelope{Payload: view.Get(makePayloadKey(request.Sequence))}, nil
		})
}

// checkUncommittedPreview reports false if the isolated leader lost its lease too early to tell.
func checkUncommittedPreview(t *testing.T, node *shard.Node, leader *shard.Leader) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	tag := []byte(rand.Text())
	go func() {
		_, _ = storePayload.Call(ctx, leader, 1, &statemachine.Envelope{Sequence: changedScope, Payload: tag})
	}()
	stored, err := node.AwaitStored(ctx, 1, tag)
	if err != nil {
		return false
	}
	if _, mayReveal := leader.PreviewCommand(ctx, stored, 0, func(view *statemachine.View, response wire.Message) {
		require.Equal(t, tag, response.(*statemachine.Envelope).Payload)
		require.Equal(t, tag, view.Get(makePayloadKey(changedScope)))
	}); !mayReveal {
		return false
	}
	require.Len(t, stored.Voters, 3)
	lease, _ := leader.ReadWithLease(ctx, 0, time.Millisecond, func(view *statemachine.View) { view.Scope = changedScope })
	require.Zero(t, lease)
	queryCtx, cancelQuery := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancelQuery()
	_, err = readPayload.Call(queryCtx, leader, 1, &statemachine.Envelope{Sequence: changedScope})
	require.Error(t, err)
	_, err = readPayload.Call(ctx, leader, 1, &statemachine.Envelope{Sequence: otherScope})
	return err == nil
}

func TestNoAnswerPrecedesAPreviewedCommandOfItsScope(t *testing.T) {
	t.Parallel()
	c := shardtest.Start(t, shardtest.Options{ShardCount: 1, Register: registerPayloads})
	for range 30 {
		node, leader := c.WaitForLeader(1)
		require.NoError(t, leader.AwaitReadLeases(t.Context()))
		if c.IsolateNode(node.ID()); checkUncommittedPreview(t, node, leader) {
			return
		}
		c.HealNode(node.ID())
		c.WaitUntilHealthy()
	}
	t.Fatal("no leader previewed the command and then answered for another scope")
}
