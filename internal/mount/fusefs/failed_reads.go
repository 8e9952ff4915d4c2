package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The kernel reports no error of a read-ahead. It requests the page that the program needs once more, by itself, and
// that request must not get a second timeout.

// failedReadAhead is a READ of [start, end) for the page cache that has timed out.
type failedReadAhead struct {
	thread     uint32
	start, end uint64
	// expiry is on clock.Now.
	expiry time.Duration
	err    error
}

// readPagesOnce is readPages that gives the repetition of a read-ahead the error of that read-ahead.
func (fs *fileSystem) readPagesOnce(input *fuse.ReadIn, buffer []byte) (int, error) {
	opened := fs.getDescription(input.Fh)
	failed := opened.failedReadAhead.Load()
	if failed != nil && failed.thread == input.Pid && clock.Now() <= failed.expiry &&
		uint64(input.Size) == pageBytes && failed.start <= input.Offset && input.Offset < failed.end {
		opened.failedReadAhead.CompareAndSwap(failed, nil)
		return 0, failed.err
	}
	byteCount, err := fs.readPages(input, buffer)
	if status.Is(err, status.Unavailable) {
		opened.recordFailedReadAhead(input, err)
	}
	return byteCount, err
}

// recordFailedReadAhead joins the requests of one read-ahead, which time out together.
func (d *description) recordFailedReadAhead(input *fuse.ReadIn, err error) {
	for {
		previous, now := d.failedReadAhead.Load(), clock.Now()
		end := input.Offset + uint64(input.Size)
		added := &failedReadAhead{input.Pid, input.Offset, end, now + queuedCallWindow, err}
		if previous != nil && previous.thread == added.thread && now <= previous.expiry {
			added.start, added.end = min(added.start, previous.start), max(added.end, previous.end)
		}
		if d.failedReadAhead.CompareAndSwap(previous, added) {
			return
		}
	}
}
