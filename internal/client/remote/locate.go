package remote

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A shard forgets where a file went after protocol.PinsPerGeneration pin intervals, and then cannot
// tell a renamed file from a removed one. So a host follows each open file once per interval.

// FileLocation is what a host knows about the location of an open file.
type FileLocation struct {
	Ref model.FileRef
	// LocateTime is when Ref last was the file's location, on clock.Now.
	LocateTime time.Duration
	// WasUnlinked means that a gateway has reported the removal of the last name by a file program.
	WasUnlinked bool
	// NeedsFirstSave means that a handle has changes of the file, which was never saved.
	NeedsFirstSave bool
}

// IsLocationCurrent reports whether the gateways still know of every rename since locateTime.
func (c *Client) IsLocationCurrent(locateTime time.Duration) bool {
	return clock.Now()-locateTime < DiscountDrift(protocol.PinsPerGeneration*c.terms.PinInterval)
}

// LocateFiles updates files, also if it fails for some. It makes one call per shard, and one for each file that
// has moved.
func (c *Client) LocateFiles(ctx context.Context, files []*FileLocation) error {
	sendTime := clock.Now()
	traces := make([]*trace, len(files))
	for index, file := range files {
		traces[index] = newTrace(file.Ref)
	}
	c.traceFiles(ctx, 0, traces)
	var calls errgroup.Group
	calls.SetLimit(MaintenanceParallelism)
	for index, file := range files {
		calls.Go(func() error { return c.finishTrace(ctx, file, traces[index], sendTime) })
	}
	return calls.Wait()
}

func (c *Client) finishTrace(ctx context.Context, file *FileLocation, traced *trace, sendTime time.Duration) error {
	file.WasUnlinked = file.WasUnlinked || traced.isUnlinked
	if traced.err == nil && len(traced.leftShards) == 0 && c.IsLocationCurrent(file.LocateTime) {
		file.Ref, file.LocateTime = traced.file, sendTime
		if traced.isAbsent {
			file.LocateTime = math.MaxInt64 // An inode without an entry never moves again.
		}
		return nil
	}
	reply, err := Call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: traced.start})
	switch {
	case err == nil:
		file.Ref.Location, file.LocateTime = reply.Location, sendTime
	case traced.err != nil || traced.isUndecided || !IsGone(err):
		return cmp.Or(traced.err, err)
	case !traced.isUnlinked && file.NeedsFirstSave:
		// The entry can be suspended, and traced.file lacks the name under which it resumes.
	case c.IsLocationCurrent(file.LocateTime):
		file.Ref, file.LocateTime = traced.file, sendTime
	}
	return nil
}
