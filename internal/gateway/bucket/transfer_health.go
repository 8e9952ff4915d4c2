package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// TransferKind is a class of requests that can fail while the store answers all others.
type TransferKind int

// The kinds of transfer.
const (
	TransferDownload TransferKind = iota
	TransferUpload
	TransferListing
	TransferVersionListing
	TransferKindCount
)

// transferProbeKey never exists, so a conditional write of it creates no version.
const transferProbeKey = ReservedPrefix + "transfer-probe"

type transferState struct {
	// unansweredSince is the start of the first request after the last answer, or 0.
	unansweredSince atomic.Int64
}

// beginTransfer returns nil unless requested has a TransferKind.
func (e *endpoint) beginTransfer(requested *operation, start time.Duration) (state *transferState) {
	switch requested {
	case getObject, getObjectRange:
		state = &e.transfers[TransferDownload]
	case putObject, uploadPart:
		state = &e.transfers[TransferUpload]
	case listObjects:
		state = &e.transfers[TransferListing]
	case listObjectVersions:
		state = &e.transfers[TransferVersionListing]
	default:
		return nil
	}
	state.unansweredSince.CompareAndSwap(0, int64(start))
	return state
}

func (s *transferState) recordAnswer() {
	if s != nil {
		s.unansweredSince.Store(0)
	}
}

func isAnswer(code status.Code) bool {
	return code == status.OK || code == status.NotFound || code == status.Stale
}

// HasUnansweredTransfers reports whether a request of kind began over minAge ago, and none has been answered since.
func (c *Client) HasUnansweredTransfers(kind TransferKind, minAge time.Duration) bool {
	since := time.Duration(c.store.transfers[kind].unansweredSince.Load())
	return since != 0 && clock.Now()-since > minAge
}

// ProbeTransfers sends a request of kind for a reserved key. It tells a fault of this gateway from a fault of some
// keys.
func (c *Client) ProbeTransfers(ctx context.Context, kind TransferKind) (err error) {
	switch kind {
	case TransferDownload:
		_, _, err = c.Get(ctx, transferProbeKey, "")
	case TransferUpload:
		_, err = c.Put(ctx, transferProbeKey, nil, Condition{ETag: `"00000000000000000000000000000000"`})
	case TransferListing:
		_, err = c.listObjects(ctx, ListRequest{Prefix: transferProbeKey, Limit: 1})
	case TransferVersionListing:
		_, err = c.listVersions(ctx, VersionsRequest{Prefix: transferProbeKey, Limit: 1}, false)
	}
	if !isAnswer(status.GetCode(err)) {
		return err
	}
	c.store.transfers[kind].recordAnswer()
	return nil
}

// TakeFailureBalance returns the count of requests that got a server error or no response since its last call, less
// that of the others.
func (c *Client) TakeFailureBalance() int64 { return c.store.failureBalance.Swap(0) }

// ProbeAvailability sends one HEAD for a reserved key, without a retry. It returns a server error or the lack of a
// response, and otherwise nil.
func (c *Client) ProbeAvailability(ctx context.Context) error {
	if _, err := c.store.sendOnce(ctx, c.newRequest(headObject, transferProbeKey), retriedTimeout); status.Is(err,
		status.Unavailable) {
		return err
	}
	return nil
}
