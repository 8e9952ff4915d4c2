package health

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	transferProbeInterval = time.Second
	transferProbeTimeout  = 3 * time.Second
	// maxFailedProbeCount is the number of consecutive failed probes at which transfers count as failing.
	maxFailedProbeCount = 3
)

// AreDownloadsFailing reports whether every recent read of an object has failed, whatever its key.
func (m *Monitor) AreDownloadsFailing() bool {
	return m.areTransfersFailing[bucket.TransferDownload].Load()
}

// AreUploadsFailing reports whether every recent upload has failed, whatever its key.
func (m *Monitor) AreUploadsFailing() bool {
	return m.areTransfersFailing[bucket.TransferUpload].Load()
}

// AreListingsFailing reports whether every recent listing of objects, or of versions, has failed, whatever its prefix.
func (m *Monitor) AreListingsFailing() bool {
	return m.areTransfersFailing[bucket.TransferListing].Load() ||
		m.areTransfersFailing[bucket.TransferVersionListing].Load()
}

// monitorTransfers maintains isFailing. It probes only while the gateway's own requests of kind get no answer.
func (m *Monitor) monitorTransfers(ctx context.Context, kind bucket.TransferKind, isFailing *atomic.Bool) {
	for failureCount := 0; clock.Sleep(ctx, transferProbeInterval) == nil; {
		var err error
		if m.bucket.HasUnansweredTransfers(kind, probeSilence) {
			probeCtx, cancel := context.WithTimeout(ctx, transferProbeTimeout)
			err = m.bucket.ProbeTransfers(probeCtx, kind)
			cancel()
		}
		if failureCount++; err == nil {
			failureCount = 0
		}
		if failureCount == maxFailedProbeCount {
			slog.Warn("all downloads from the bucket, all uploads or all listings are failing", "error", err)
		}
		isFailing.Store(failureCount >= maxFailedProbeCount)
	}
}
