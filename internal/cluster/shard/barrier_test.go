package shard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestQueryWaitsOnlyForOverdueCommands(t *testing.T) {
	var barrier commitBarrier
	before, done := clock.Now(), make(chan struct{})
	barrier.addCommand(func(time.Duration) <-chan struct{} { return done })
	require.Nil(t, barrier.findUnfinished(before))

	ended, cancel := context.WithTimeout(t.Context(), statemachine.MaxCommitDelay+time.Millisecond)
	defer cancel()
	<-ended.Done()
	require.Equal(t, status.Unavailable, status.GetCode(barrier.awaitOverdue(ended)))
	close(done)
	require.NoError(t, barrier.awaitOverdue(ended))
}
