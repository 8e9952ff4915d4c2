package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallTimesOutOneTimeoutAfterItsLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithChangeGuard(newCallContext(t.Context(), time.Minute), nil)
		for range 5 {
			time.Sleep(59 * time.Second)
			require.NoError(t, ctx.Err())
			RestartTimeout(ctx)
		}
		progressTime := time.Now()
		<-ctx.Done()
		require.Equal(t, time.Minute, time.Since(progressTime))
		RestartTimeout(ctx)
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
		deadline, _ := ctx.Deadline()
		require.Equal(t, time.Now(), deadline)
	})
}
