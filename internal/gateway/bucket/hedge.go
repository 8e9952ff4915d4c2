package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// A read is repeated on another connection once it has taken hedgeDelay plus its transfer at 10 MB/s.
	hedgeDelay        = 200 * time.Millisecond
	hedgeDelayPerByte = 100 * time.Nanosecond
	// maxHedgesPerSecond bounds the load that is added to a store that is slow for every request.
	maxHedgesPerSecond = 50
)

// hedge is the second attempt of a read. It costs nothing until the first attempt calls startTimer.
type hedge struct {
	endpoint *endpoint
	request  *request
	timeout  time.Duration
	// dueTime is on clock.Now.
	dueTime time.Duration
	// isRepeated means that a further attempt follows timeout after each failure.
	isRepeated bool

	// timer is nil until startTimer. ctx then ends with either attempt.
	timer  *time.Timer
	ctx    context.Context
	cancel context.CancelFunc
	result atomic.Pointer[attemptResult]
}

type attemptResult struct {
	response *response
	err      error
}

// sendHedged is sendOnce, with a second attempt beside a slow read of known size. Beside a listing with
// slowListingTimeout it makes short attempts, because the store may have lost that request.
func (e *endpoint) sendHedged(ctx context.Context, request *request, timeout time.Duration) (*response, error) {
	delay := hedgeDelay + time.Duration(request.expectedBytes)*hedgeDelayPerByte
	isRepeated, secondTimeout := timeout == slowListingTimeout, timeout
	if isRepeated {
		delay, secondTimeout = retriedTimeout, retriedTimeout
	} else if request.operation != headObject && request.operation != getObjectRange {
		return e.sendOnce(ctx, request, timeout)
	}
	second := &hedge{
		endpoint: e, request: request, timeout: secondTimeout, dueTime: clock.Now() + delay, isRepeated: isRepeated,
	}
	response, err := e.sendAttempt(ctx, request, timeout, second)
	if second.timer == nil {
		return response, err
	}
	second.timer.Stop()
	second.cancel()
	result := second.result.Load()
	if result == nil {
		return response, err
	}
	return result.response, result.err
}

// startTimer returns the context of the first attempt from now on. h may be nil.
func (h *hedge) startTimer(ctx context.Context) context.Context {
	if h == nil {
		return ctx
	}
	if h.timer == nil {
		h.ctx, h.cancel = context.WithCancel(ctx)
		h.timer = time.AfterFunc(h.dueTime-clock.Now(), h.sendRequests)
	}
	return h.ctx
}

// sendRequests can outlive sendHedged.
func (h *hedge) sendRequests() {
	h.sendRequest()
	for h.isRepeated && clock.Sleep(h.ctx, h.timeout) == nil {
		h.sendRequest()
	}
}

func (h *hedge) sendRequest() {
	if !h.endpoint.hedgeLimit.Allow() {
		return
	}
	hedgedRequests.Inc()
	repeated := *h.request
	repeated.reserveBuffer = nil
	response, err := h.endpoint.sendOnce(h.ctx, &repeated, h.timeout)
	if !IsTransient(err) {
		h.result.Store(&attemptResult{response, err})
		h.cancel()
	}
}

// hasResult reports whether the second attempt has canceled the first. h may be nil.
func (h *hedge) hasResult() bool { return h != nil && h.result.Load() != nil }
