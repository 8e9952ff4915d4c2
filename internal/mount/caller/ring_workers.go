package caller

import (
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// ringWorkerFlag is PF_IO_WORKER, a bit of flagsField. Such a thread makes each call of an io_uring on a FUSE file, and
// shows the system call during which it was created.
const ringWorkerFlag = 0x10

// threadKinds is a direct-mapped cache of IsRingWorker. An entry is a thread id, above the second of its inspection on
// clock.Now, above the result. The kernel does not reuse an id within one second.
var threadKinds [1021]atomic.Uint64

// IsRingWorker reports whether t makes the calls of an io_uring. It reads /proc at most once per second for each t.
func (t Thread) IsRingWorker() bool {
	entry := &threadKinds[int(t)%len(threadKinds)]
	key := uint64(t)<<32 | uint64(uint32(clock.Now()/time.Second)<<1)
	if cached := entry.Load(); cached&^1 == key {
		return cached&1 != 0
	}
	if t.GetProcess() != t && t.readStat().getNumber(flagsField)&ringWorkerFlag != 0 {
		key |= 1
	}
	entry.Store(key)
	return key&1 != 0
}

// HasWritableDescriptors reports whether t is known to have count descriptors that have inode open for writing.
// It inspects only the first searchLimit descriptors.
func (t Thread) HasWritableDescriptors(inode uint64, count, searchLimit int) bool {
	for _, name := range listNames(t.getPath("fdinfo"), searchLimit) {
		number, _ := strconv.Atoi(name)
		found, isOpen := t.readDescriptor(number)
		if isOpen && (found.inode == inode || found.inode == unknownInode) && found.flags&(unix.O_WRONLY|unix.O_RDWR) != 0 {
			count--
		}
		if count <= 0 {
			return true
		}
	}
	return false
}
