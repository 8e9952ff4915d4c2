package chunkref

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func applyHolds(t *testing.T, simulator *statemachine.Simulator, requests ...HoldRequest) {
	for _, request := range requests {
		_, err := ChangeHolds.Call(t.Context(), simulator, testRef.Shard, &request)
		require.NoError(t, err)
	}
}

func TestChunkSurvivesUntilEachHolderHasReleasedIt(t *testing.T) {
	simulator, refs := newSimulatorWithChunk(t), []Ref{testRef}
	first, release := HoldRequest{Holder: 1, Held: refs}, HoldRequest{Holder: 2, Released: refs}
	applyHolds(t, simulator, first, first, HoldRequest{Holder: 2, Held: refs}, release, release)
	require.False(t, collectChunk(t, simulator, status.OK))
	applyHolds(t, simulator, HoldRequest{Holder: 1, Released: refs})
	require.True(t, collectChunk(t, simulator, status.OK))
}

func TestHoldOfCrashedHolderExpires(t *testing.T) {
	simulator := newSimulatorWithChunk(t)
	applyHolds(t, simulator, HoldRequest{Holder: 1, Held: []Ref{testRef}})
	for range HoldDuration / GracePeriod {
		require.False(t, collectChunk(t, simulator, status.OK))
	}
	require.True(t, collectChunk(t, simulator, status.OK))
}

func TestHoldOutlastsReferences(t *testing.T) {
	simulator := newSimulatorWithChunk(t)
	applyHolds(t, simulator, HoldRequest{Holder: 1, Held: []Ref{testRef}})
	simulator.Update(1, func(txn *statemachine.Txn) { Retain(txn, testRef) })
	simulator.Update(1, func(txn *statemachine.Txn) { Release(txn, testRef) })
	require.False(t, collectChunk(t, simulator, status.OK))
	applyHolds(t, simulator, HoldRequest{Holder: 1, Released: []Ref{testRef}})
	require.True(t, collectChunk(t, simulator, status.OK))
}

func TestPinRestartsHoldDuration(t *testing.T) {
	simulator := newSimulatorWithChunk(t)
	for range 2 {
		applyHolds(t, simulator, HoldRequest{Holder: 1, Held: []Ref{testRef}})
		for range HoldDuration / GracePeriod {
			require.False(t, collectChunk(t, simulator, status.OK))
		}
	}
}

func TestRecordOfInterruptedWriteIsNotInUse(t *testing.T) {
	simulator, request := newSimulatorWithChunk(t), HoldRequest{Holder: 1, Held: []Ref{testRef}}
	listUsages := func() (usages []Usage) {
		simulator.Update(testRef.Shard, func(txn *statemachine.Txn) {
			Scan(&statemachine.View{Reader: txn}, ID{}, func(_ Ref, usage Usage) bool {
				usages = append(usages, usage)
				return true
			})
		})
		return usages
	}
	_, err := CreateHeld.Call(t.Context(), simulator, testRef.Shard, &request)
	require.NoError(t, err)
	require.Equal(t, []Usage{{HasHolders: true}}, listUsages())
	applyHolds(t, simulator, request)
	require.Equal(t, []Usage{{IsHeld: true, HasHolders: true}}, listUsages())
}
