package bucket_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestSlowHandlerStopsTheRedeliveryOfItsMessage(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	client := buckettest.OpenConfig(t, buckettest.MakeSimulatorConfig(store))
	putObject(t, client, "a", "body")
	var deliveryCount atomic.Int64
	var wasHandledAlone atomic.Bool
	var consumer sync.WaitGroup
	t.Cleanup(consumer.Wait)
	consumer.Go(func() {
		assert.NoError(t, client.ConsumeFeed(t.Context(), func(ctx context.Context, _ []bucket.Event) []error {
			if count := deliveryCount.Add(1); clock.Sleep(ctx, 4*time.Second) == nil && deliveryCount.Load() == count {
				wasHandledAlone.Store(true)
			}
			return []error{context.DeadlineExceeded}
		}))
	})
	require.Eventually(t, wasHandledAlone.Load, time.Minute, 20*time.Millisecond)
}
