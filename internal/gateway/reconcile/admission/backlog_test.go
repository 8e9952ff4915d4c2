package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests run on a simulated clock.

func TestAdmittedSavesAreExportedInTime(t *testing.T) {
	for _, test := range []struct {
		fileSize       uint64
		exportDuration time.Duration
	}{{100, 6 * time.Millisecond}, {20 << 20, time.Second}, {500 << 20, 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			saveCount := 5 * time.Minute / test.exportDuration
			backlog, store := NewBacklog(), make(chan struct{}, 1)
			var saves sync.WaitGroup
			startTime := time.Now()
			for range saveCount {
				time.Sleep(test.exportDuration / 20)
				saves.Go(func() {
					if !backlog.HasCapacity(test.fileSize) {
						assert.NoError(t, backlog.AwaitCapacity(t.Context(), "host", test.fileSize))
					}
					saveTime := time.Now()
					time.Sleep(250 * time.Millisecond)
					var export Export
					backlog.QueueExport(&export, test.fileSize)
					store <- struct{}{}
					backlog.StartExport(&export, test.fileSize)
					time.Sleep(test.exportDuration)
					export.Remove(true)
					<-store
					assert.Less(t, time.Since(saveTime), 45*time.Second)
				})
			}
			saves.Wait()
			require.InEpsilon(t, saveCount*test.exportDuration, time.Since(startTime), 0.05, "the store must stay busy")
		})
	}
}

func TestHostWithManyWaitingSavesDelaysAnotherByOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileSize = 64 << 20
		backlog := NewBacklog()
		for range minCapacities[ClassMedium]/fileSize - 1 { // Each reservation takes the rest for reservationTime.
			backlog.StartExport(&Export{}, fileSize)
		}
		var saves sync.WaitGroup
		for range 100 {
			saves.Go(func() { assert.NoError(t, backlog.AwaitCapacity(t.Context(), "busy", fileSize)) })
		}
		synctest.Wait()
		for _, maxDelay := range []time.Duration{0, 3 * reservationTime} {
			startTime := time.Now()
			require.NoError(t, backlog.AwaitCapacity(t.Context(), "other", fileSize))
			require.LessOrEqual(t, time.Since(startTime), maxDelay)
		}
		saves.Wait()
		time.Sleep(reservationTime)
	})
}

func TestOneHugeExportBlocksNoSave(t *testing.T) {
	backlog := NewBacklog()
	backlog.StartExport(&Export{}, 1<<40)
	require.True(t, backlog.HasCapacity(1<<30))
}

func TestOldQueuedExportBlocksItsClassOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := NewBacklog()
		var export Export
		backlog.QueueExport(&export, 2<<20)
		time.Sleep(maxQueueTime + time.Second)
		require.False(t, backlog.HasCapacity(2<<20))
		require.True(t, backlog.HasCapacity(100))
		backlog.StartExport(&export, 2<<20)
		require.True(t, backlog.HasCapacity(2<<20))
	})
}
