package keytable_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

func TestDeletionIsKeptUntilTwoGenerationsPassWithoutAnUpload(t *testing.T) {
	f, markerCount := newFixture(t), uint64(0)
	deleteKey := func() {
		markerCount++
		f.sendNotice(keytable.Notice{Key: key})
		require.True(t, f.applyTransition(keytable.Transition{Intent: &keytable.Intent{Nonce: markerCount}}))
		require.True(t, f.applyTransition(makeOutcome(markerCount, model.VersionID(fmt.Sprint("marker", markerCount)))))
	}
	for range 40 {
		deleteKey()
	}
	for range 5 {
		f.advanceGeneration()
		require.True(t, f.applyTransition(keytable.Transition{HasUpload: true}))
		deleteKey()
	}
	for range 3 {
		require.True(t, f.getRecord().History.HasMarker("marker1"))
		f.advanceGeneration()
		deleteKey()
	}
	require.False(t, f.getRecord().History.HasMarker("marker1"))
	require.Len(t, f.getRecord().History.Deletions, 32)
}
