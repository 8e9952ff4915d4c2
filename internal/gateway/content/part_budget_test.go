package content

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestHugeUploadSharesThePartBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := partBudget{bytes: semaphore.NewWeighted(partBudgetBytes)}
		uploadParts := func(ctx context.Context, partCount int, partBytes uint64, partDuration time.Duration) {
			share := budget.openShare()
			defer share.close()
			var senders sync.WaitGroup
			defer senders.Wait()
			for range partCount {
				release, err := share.acquire(ctx, partBytes)
				if err != nil {
					return
				}
				senders.Go(func() {
					time.Sleep(partDuration)
					release()
				})
			}
		}
		const hugePartDuration = time.Minute
		var hugeUpload sync.WaitGroup
		t.Cleanup(hugeUpload.Wait)
		hugeUpload.Go(func() { uploadParts(t.Context(), 10_000, 500<<20, hugePartDuration) })
		synctest.Wait()
		startTime := time.Now()
		uploadParts(t.Context(), 100, uploadedPartBytes, time.Second)
		require.Less(t, time.Since(startTime), 2*hugePartDuration, "on the simulated clock")
	})
}

func TestUploadWhosePartsHangLeavesRoomForOtherFiles(t *testing.T) {
	for _, partBytes := range []uint64{uploadedPartBytes, 10 << 20, 500 << 20} {
		synctest.Test(t, func(t *testing.T) {
			budget := partBudget{bytes: semaphore.NewWeighted(partBudgetBytes)}
			share := budget.openShare()
			releases := make(chan func(), partConcurrency)
			go func() {
				for range partConcurrency {
					release, _ := share.acquire(context.Background(), partBytes)
					releases <- release
				}
				close(releases)
			}()
			synctest.Wait()
			hasRoom := budget.bytes.TryAcquire(uploadedPartBytes)
			for release := range releases {
				release()
			}
			require.True(t, hasRoom, "beside parts of %d bytes", partBytes)
		})
	}
}
