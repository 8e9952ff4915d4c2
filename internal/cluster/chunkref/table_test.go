package chunkref

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var testRef = Ref{Shard: 1, ID: ID{7}, Size: 100}

func newSimulatorWithChunk(t *testing.T) *statemachine.Simulator {
	registry := statemachine.NewRegistry()
	Register(registry)
	simulator := statemachine.NewSimulator(registry, 3)
	_, err := Create.Call(t.Context(), simulator, testRef.Shard, &testRef)
	require.NoError(t, err)
	return simulator
}

// collectChunk runs one collection of testRef and reports whether its record is gone.
func collectChunk(t *testing.T, simulator *statemachine.Simulator, expected status.Code) bool {
	request := &CollectRequest{Refs: []Ref{testRef}}
	for shard := range simulator.ShardCount() {
		counts, err := GetRetainCounts.Call(t.Context(), simulator, statemachine.ShardID(shard+1), &wire.Empty{})
		require.NoError(t, err)
		request.Barrier = append(request.Barrier, counts.Counts...)
	}
	_, err := Collect.Call(t.Context(), simulator, testRef.Shard, request)
	require.Equal(t, expected, status.GetCode(err))
	collected, err := FindCollected.Call(t.Context(), simulator, testRef.Shard, &RefList{request.Refs})
	require.NoError(t, err)
	return len(collected.Refs) == 1
}

func TestReferencedChunkSurvivesCollection(t *testing.T) {
	simulator := newSimulatorWithChunk(t)
	simulator.Update(1, func(txn *statemachine.Txn) { Retain(txn, testRef) })
	_, err := Create.Call(t.Context(), simulator, 1, &testRef)
	require.NoError(t, err)
	require.False(t, collectChunk(t, simulator, status.OK), "a duplicate Create must keep the reference count")

	simulator.Update(2, func(txn *statemachine.Txn) { Release(txn, testRef) })
	simulator.DeliverAll()
	require.True(t, collectChunk(t, simulator, status.OK))
}

func TestUndeliveredRetainBlocksCollection(t *testing.T) {
	simulator := newSimulatorWithChunk(t)
	simulator.Update(2, func(txn *statemachine.Txn) { Retain(txn, testRef) })
	require.False(t, collectChunk(t, simulator, status.Stale))
	simulator.DeliverAll()
	require.False(t, collectChunk(t, simulator, status.OK))
}

func TestCheck(t *testing.T) {
	newSimulatorWithChunk(t).Update(1, func(txn *statemachine.Txn) {
		for ref, expected := range map[Ref]status.Code{
			testRef:                 status.OK,
			{2, ID{8}, 100}:         status.OK,
			{1, ID{8}, 100}:         status.DataLoss,
			{1, testRef.ID, 101}:    status.DataLoss,
			{4, testRef.ID, 100}:    status.InvalidArgument,
			{2, ID{8}, MaxSize + 1}: status.InvalidArgument,
		} {
			require.Equal(t, expected, status.GetCode(Check(txn, ref)), "ref %v", ref)
		}
	})
}
