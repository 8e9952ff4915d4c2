package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/mount/process"
)

// synchronousCall is a write with O_DSYNC or RWF_DSYNC that the kernel has split into several requests.
type synchronousCall struct {
	thread                    process.Thread
	start, length, nextOffset uint64
}

// finishSynchronousPiece reports whether input is the last request of its call, or the length of that call is unknown.
func (d *description) finishSynchronousPiece(input *fuse.WriteIn) (isComplete bool) {
	call := synchronousCall{getThread(&input.InHeader), input.Offset, getCallLength(input), input.Offset + uint64(input.Size)}
	if running := d.synchronousCall.Swap(nil); running != nil && running.thread == call.thread && running.length == call.length && running.nextOffset == input.Offset {
		call.start = running.start
	}
	if isComplete = call.nextOffset >= call.start+call.length; !isComplete {
		d.synchronousCall.Store(&call)
	}
	return isComplete
}
