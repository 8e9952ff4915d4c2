package mountserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServiceTimerExcludesTimeWithoutQuorum(t *testing.T) {
	const duration, outageStart, outageDuration = 10 * time.Second, 4 * time.Second, time.Minute
	synctest.Test(t, func(t *testing.T) {
		serviceTime, start, fired := newServiceClock(), time.Now(), make(chan struct{})
		go serviceTime.run(t.Context(), func(context.Context) error {
			if time.Since(start) == outageStart {
				time.Sleep(outageDuration)
			}
			return nil
		})
		timer := serviceTime.AfterFunc(duration, func() { close(fired) })
		<-fired
		require.WithinRange(t, time.Now(), start.Add(duration+outageDuration),
			start.Add(duration+outageDuration+maxServiceStep))
		require.False(t, timer.Stop())
	})
}
