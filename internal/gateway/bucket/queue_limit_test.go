package bucket

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

func TestOnlyTimedOutImportsLowerTheHandlerLimit(t *testing.T) {
	limit := 0
	consumer := &queueConsumer{handlerLimit: workqueue.NewAdaptiveLimit(maxHandlerCount, maxHandlerCount, func(next int) { limit = next })}
	finishBatch := func(code status.Code, count int) {
		consumer.adaptHandlerLimit(time.Now(), slices.Repeat([]error{status.Errorf(code, "not imported")}, count))
	}
	finishBatch(status.Unavailable, maxBatchMessages)
	finishBatch(status.Pending, 1)
	require.Equal(t, maxHandlerCount, limit)
	finishBatch(status.Pending, maxBatchMessages)
	require.Equal(t, maxHandlerCount/2, limit)
}
