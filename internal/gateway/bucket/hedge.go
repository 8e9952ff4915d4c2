package bucket

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// A read is repeated on another connection once it has taken hedgeDelay plus its transfer at 10 MB/s.
	hedgeDelay        = 200 * time.Millisecond
	hedgeDelayPerByte = 100 * time.Nanosecond
	// maxHedgesPerSecond bounds the load that is added to a store that is slow for every request.
	maxHedgesPerSecond = 50
)

type attemptResult struct {
	response *response
	err      error
}

// sendHedged is sendOnce, with a second attempt beside a slow read of known size.
func (e *endpoint) sendHedged(ctx context.Context, request *request, timeout time.Duration) (*response, error) {
	if request.operation != headObject && request.operation != getObjectRange {
		return e.sendOnce(ctx, request, timeout)
	}
	var primary attemptResult
	result := workqueue.RunHedged(ctx, hedgeDelay+time.Duration(len(request.destination))*hedgeDelayPerByte,
		func(ctx context.Context) attemptResult {
			primary.response, primary.err = e.sendOnce(ctx, request, timeout)
			return primary
		},
		func(ctx context.Context) (attemptResult, bool) {
			if !e.hedgeLimit.Allow() {
				return attemptResult{}, false
			}
			backup := *request
			if backup.destination != nil {
				backup.destination = make([]byte, len(request.destination))
			}
			response, err := e.sendOnce(ctx, &backup, timeout)
			return attemptResult{response, err}, !IsTransient(err)
		})
	if result.err == nil && result.response != primary.response {
		copy(request.destination, result.response.body)
	}
	return result.response, result.err
}
