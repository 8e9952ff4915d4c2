package engine

import (
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// convertStoreTime returns a time of this gateway's wall clock that does not follow storeTime. clockOffset is that
// clock minus the estimate of the store's, which is early by up to its resolution. So a smaller offset counts as none.
func convertStoreTime(storeTime time.Time, clockOffset time.Duration) time.Time {
	if clockOffset < 0 || clockOffset > namespace.WriteTimeResolution {
		return storeTime.Add(clockOffset - namespace.WriteTimeResolution)
	}
	return storeTime
}
