package bucket

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

func TestOnlyTimedOutImportsOfManyDirectoriesLowerTheHandlerLimit(t *testing.T) {
	limit := 0
	consumer := &queueConsumer{
		handlerLimit: workqueue.NewAdaptiveLimit(maxHandlerCount, maxHandlerCount, func(next int) { limit = next }),
	}
	finishBatch := func(code status.Code, directoryCount int) {
		events := make([]Event, maxBatchMessages)
		for index := range events {
			events[index].Key = fmt.Sprint(index%directoryCount, "/", index)
		}
		consumer.adaptHandlerLimit(time.Now(), events,
			slices.Repeat([]error{status.Errorf(code, "not imported")}, len(events)))
	}
	finishBatch(status.Unavailable, maxBatchMessages)
	finishBatch(status.Pending, 1)
	require.Equal(t, maxHandlerCount, limit)
	finishBatch(status.Pending, maxBatchMessages)
	require.Equal(t, maxHandlerCount/2, limit)
}
