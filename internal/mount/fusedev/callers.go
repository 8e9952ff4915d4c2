package fusedev

import (
	"log/slog"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"
)

// The other opcodes that open, lock or change something, from linux/fuse.h.
const (
	opcodeSetAttr     = 4
	opcodeSymlink     = 6
	opcodeMknod       = 8
	opcodeMkdir       = 9
	opcodeUnlink      = 10
	opcodeRmdir       = 11
	opcodeLink        = 13
	opcodeOpen        = 14
	opcodeSetXAttr    = 21
	opcodeRemoveXAttr = 24
	opcodeSetLk       = 32
	opcodeSetLkw      = 33
	opcodeCreate      = 35
	opcodeFallocate   = 43
)

var refusalLogging = rate.Sometimes{First: 1, Interval: 10 * time.Second}

// checkCaller refuses the opens, locks and changes of a process outside the mount's PID namespace. The kernel reports
// its id as 0, so the mount could neither fence it nor tell that it was killed.
func checkCaller(request *buffer) fuse.Status {
	header := viewRequest[fuse.InHeader](request)
	if header.Pid != 0 {
		return fuse.OK
	}
	switch header.Opcode {
	case opcodeSetAttr, opcodeSymlink, opcodeMknod, opcodeMkdir, opcodeUnlink, opcodeRmdir, opcodeRename,
		opcodeRename2, opcodeLink,
		opcodeOpen, opcodeSetXAttr, opcodeRemoveXAttr, opcodeSetLk, opcodeSetLkw, opcodeCreate, opcodeFallocate:
	case opcodeWrite:
		if viewRequest[fuse.WriteIn](request).WriteFlags&fuse.WRITE_CACHE != 0 { // A write-back has no caller.
			return fuse.OK
		}
	default:
		return fuse.OK
	}
	refusalLogging.Do(func() {
		slog.Warn("a caller outside the mount's PID namespace was refused with EPERM: "+
			"run the mount in the host's PID namespace", "uid", header.Uid)
	})
	return fuse.EPERM
}
