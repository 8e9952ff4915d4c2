package bucket_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestBacklogAddsReceiversAlthoughBatchesArePartial(t *testing.T) {
	t.Parallel()
	const expectedReceiverCount = 16
	for _, batchLimit := range []uint{1, 9} {
		t.Run(fmt.Sprint(batchLimit), func(t *testing.T) {
			t.Parallel()
			store := s3simtest.Start(t, s3simtest.Options{})
			client := buckettest.OpenConfig(t, buckettest.MakeSimulatorConfig(store))
			for index := range 128 * batchLimit {
				putObject(t, client, fmt.Sprint(index), "body")
			}
			require.NoError(t, store.Admin.SetFaults(t.Context(), control.Faults{
				Feed: control.FeedFaults{BatchLimit: batchLimit},
				Rules: []control.Rule{
					{Action: control.Delay, Delay: 500 * time.Millisecond, Operations: []string{"ReceiveMessage"}},
				},
			}))
			var consumer sync.WaitGroup
			t.Cleanup(consumer.Wait)
			consumer.Go(func() {
				assert.NoError(t, client.ConsumeFeed(t.Context(), func(_ context.Context, events []bucket.Event) []error {
					return make([]error, len(events))
				}))
			})
			require.Eventually(t, func() bool {
				statistics, err := store.Admin.GetStatistics(t.Context())
				return err == nil && statistics.HeldRequests >= expectedReceiverCount
			}, time.Minute, 20*time.Millisecond)
		})
	}
}
