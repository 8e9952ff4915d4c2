package health

import (
	"log/slog"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	minRepeatedFailureCount = 2
	// failureReportTime lets the first canary after the last failure arrive before the report ends.
	failureReportTime = 3 * canaryInterval
)

// repeatedFailure tracks a request that is sent once in each canaryInterval. It is safe for concurrent use.
type repeatedFailure struct {
	mutex sync.Mutex
	// count is that of the consecutive failures.
	count int
	cause string
	// lastTime is that of the last failure that was a repeated one.
	lastTime time.Duration
}

// recordResult logs message once for each series of failures.
func (f *repeatedFailure) recordResult(err error, message string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		f.count = 0
		return
	}
	f.count++
	if f.count == minRepeatedFailureCount {
		slog.Warn(message, "error", err)
	}
	if f.count >= minRepeatedFailureCount {
		f.cause, f.lastTime = err.Error(), clock.Now()
	}
}

// getCause returns "" unless the request has failed repeatedly and recently.
func (f *repeatedFailure) getCause() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if clock.Now()-f.lastTime > failureReportTime {
		return ""
	}
	return f.cause
}
