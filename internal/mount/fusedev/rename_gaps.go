package fusedev

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The kernel moves the entry of a directory to another parent only if it gets the mount's rename mutex at once. A
// program that renames in a loop nearly always holds that. It resolves its next paths before it takes the mutex, so it
// can be delayed there.

const (
	// renameGap is the time without a rename after which none counts as in progress, and for which one is then delayed.
	renameGap           = 20 * time.Millisecond
	maxRenameGapDelay   = 500 * time.Millisecond
	renameGapPollPeriod = time.Millisecond
)

// renameGate delays the next LOOKUP or GETATTR of each thread that has renamed between directories since it was closed.
// See journal/bugs/moved-open-directory.md.
type renameGate struct {
	mutex             sync.Mutex
	closeCount        int
	lastEndTime       time.Time
	isDelayedByThread map[uint32]bool
	// isClosed is closeCount > 0, and does not require mutex.
	isClosed atomic.Bool
}

func isRenameBetweenDirectories(header *fuse.InHeader) bool {
	return (header.Opcode == opcodeRename || header.Opcode == opcodeRename2) &&
		(*fuse.RenameIn)(unsafe.Pointer(header)).Newdir != header.NodeId
}

func (g *renameGate) recordRename(thread uint32) (isDelayed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lastEndTime = time.Now(); g.closeCount > 0 {
		g.isDelayedByThread[thread] = true
	}
	return g.closeCount > 0
}

func (g *renameGate) isDelayed(thread uint32) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isDelayedByThread[thread]
}

func (g *renameGate) changeCloseCount(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCount == 0 || g.closeCount+delta == 0 {
		if len(g.isDelayedByThread) > 0 {
			g.lastEndTime = time.Now() // The released threads are about to take the rename mutex.
		}
		g.isDelayedByThread = map[uint32]bool{}
	}
	g.closeCount += delta
	g.isClosed.Store(g.closeCount > 0)
}

func (g *renameGate) getIdleTime() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.lastEndTime)
}

// delayLookup precedes each LOOKUP and GETATTR of thread.
func (g *renameGate) delayLookup(thread uint32) {
	if !g.isClosed.Load() || !g.isDelayed(thread) {
		return
	}
	pollRenames(func() bool { return g.isDelayed(thread) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.isDelayedByThread, thread)
	g.lastEndTime = time.Now()
}

func pollRenames(isWaiting func() bool) {
	for startTime := time.Now(); isWaiting() && time.Since(startTime) < maxRenameGapDelay; {
		time.Sleep(renameGapPollPeriod)
	}
}

// AwaitRenameGap precedes the reply to a lookup that makes the kernel move a directory to another
// parent. hasEntry reports whether the kernel still has an entry to move.
func (d *Device) AwaitRenameGap(hasEntry func() bool) {
	openGate := func() { d.renames.changeCloseCount(-1) }
	d.renames.changeCloseCount(1)
	pollRenames(func() bool {
		return hasEntry() &&
			(d.renames.getIdleTime() < renameGap || d.active.hasOlder(clock.Now(), isRenameBetweenDirectories))
	})
	if hasEntry() {
		time.AfterFunc(renameGap, openGate)
	} else {
		openGate()
	}
}
