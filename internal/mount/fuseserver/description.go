package fuseserver

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
)

// openFlagExecute is the kernel's FMODE_EXEC.
const openFlagExecute = 0x20

// description is an open file description. Its plain fields do not change after the reply to its open.
type description struct {
	node  *node
	file  *session.File
	flags uint32
	// isDirect means that reads and writes bypass the page cache.
	isDirect bool
	isClosed atomic.Bool
	// informedThread is the last thread whose call has failed because the handle is fenced, or 0.
	informedThread atomic.Uint32
	// movedAppendEnd is where the kernel continues after a piece that writeAtEnd has moved, or 0.
	movedAppendEnd atomic.Uint64
	splitWrite     atomic.Pointer[splitWrite]
	failedRead     atomic.Pointer[failedRead]
	staleMapping   atomic.Pointer[staleMapping]
	// hasRefusedStores is set by checkStoresOfSeparateMappings.
	hasRefusedStores atomic.Bool
	writers          writerWatches
	// flushCount counts the closes of its descriptors.
	flushCount      atomic.Uint64
	descriptorCheck atomic.Pointer[descriptorCheck]
}

// shownHandle is the handle that defines the size and the pages of an open node. It is guarded by server.mutex.
type shownHandle struct {
	// file is that of the handle's oldest description on the node.
	file *session.File
	// isWritable means that one of those descriptions has been writable.
	isWritable, isExecutable bool
	// isOpenedByReference means that the open had no lookup, and followed an open of the node with O_PATH.
	isOpenedByReference bool
	// replacementCount is that of the handle's advances when the pages were last dropped.
	replacementCount uint64
	// announcement is held while the kernel is told of a change, so that a second caller waits for its end.
	announcement sync.Mutex
	// pageStore is held while prepareFirstRead fills the pages. No other open of the node proceeds meanwhile.
	pageStore sync.Mutex
}

// awaitPageStore does not require server.mutex. h may be nil.
func (h *shownHandle) awaitPageStore() {
	if h != nil {
		h.pageStore.Lock()
		defer h.pageStore.Unlock()
	}
}

func isWriting(flags uint32) bool {
	return flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY
}

func (d *description) isWritable() bool { return isWriting(d.flags) }

func (d *description) isReadable() bool { return d.flags&syscall.O_ACCMODE != syscall.O_WRONLY }

// isShowingFile reports whether n shows the handle of file.
func (n *node) isShowingFile(file *session.File) bool {
	return n.shown != nil && n.shown.file.GetHandleID() == file.GetHandleID()
}

func (s *server) getDescription(id uint64) *description {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.descriptions[id]
}

// addDescription completes the reply to an open. It requires s.mutex, and that the useCount of its node counts added.
func (s *server) addDescription(added *description, out *fuse.OpenOut) {
	target, truncates := added.node, added.flags&syscall.O_TRUNC != 0
	if target.number != uint64(target.stat.Inode) {
		added.file.SetInodeNumber(target.number)
	}
	if truncates {
		target.kernel.size.includeSize(0)
		target.pages.copies.recordTruncation(0)
	}
	switch {
	case target.shown == nil:
		// Each lock that a writer takes on any file would have to drop the pages.
		target.pages.isCached = target.pages.isCached && !added.isWritable()
		s.showHandle(added, truncates)
	case !target.isShowingFile(added.file):
		s.markChanged(target)
	case truncates:
		target.stat.Size = 0
	}
	if added.isWritable() {
		s.addWriter(target, added.file)
	}
	added.isDirect = s.needsDirectIO(added)
	if added.isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if added.isDirect && added.isWritable() && added.flags&syscall.O_APPEND != 0 {
		s.appenders.add(added.file, added)
	}
	if added.isDirect && added.flags&syscall.O_ACCMODE == syscall.O_RDWR {
		s.editors.add(added.file, added)
	}
	if target.pages.isCached {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	target.descriptions = append(target.descriptions, added)
	s.lastHandle++
	out.Fh, s.descriptions[s.lastHandle] = s.lastHandle, added
}

// needsDirectIO requires s.mutex. Each direct read and write is a request, which can advance the handle.
func (s *server) needsDirectIO(opened *description) bool {
	target, flags := opened.node, opened.flags
	switch {
	case !target.isShowingFile(opened.file), failpoint.IsDisabled(failpoint.SnapshotReads):
		return true
	case opened.isWritable() && flags&syscall.O_APPEND != 0:
		// A cached append can be at another offset in the kernel's page than in the file. That is harmless if nobody
		// can read the page before the FSYNC that drops it, and that FSYNC marks the end of the call.
		return flags&syscall.O_DSYNC == 0 || flags&syscall.O_WRONLY == 0 || s.config.SharesOpens
	case flags&syscall.O_ACCMODE != syscall.O_WRONLY && !s.device.HasCapability(fuse.CAP_DIRECT_IO_ALLOW_MMAP):
		return false
	case s.device.GetRingPosition().MayRepeat(flags):
		return false
	case opened.isWritable(): // One FSYNC follows a cached O_SYNC write, however large that is.
		return flags&syscall.O_DSYNC == 0
	}
	// A read through the page cache would count as one of all the bytes that the kernel reads ahead.
	return target.hasChanged.Load() || opened.file.GetStatus().AwaitsRead && flags&openFlagExecute == 0
}

// showHandle makes the handle of opened define the size and the pages of its node. It requires s.mutex.
func (s *server) showHandle(opened *description, truncates bool) {
	target, stat := opened.node, opened.file.GetStat()
	if truncates {
		target.kernel.size = sizeBounds{}
	}
	isSame := hasSameContent(&stat, &target.stat)
	switch {
	case len(target.descriptions) > 0: // The kernel caches no attributes after a secondary description.
	case target.hasChanged.Load(), target.kernel.size != sizeBounds{stat.Size, stat.Size}, !isSame && !truncates:
		target.hasChanged.Store(true)
		s.device.InvalidateAttributes(target.id)
	case target.kernel.hasOlderReply: // An earlier invalidation can have preceded the kernel's inode.
		target.kernel.hasOlderReply = false
		s.invalidateAttributes(target)
	}
	target.pages.isCached, target.pages.hasSecondaryPages = target.pages.isCached && isSame, false
	target.stat, target.shown = stat, &shownHandle{
		file: opened.file, isWritable: opened.isWritable(), isExecutable: opened.flags&openFlagExecute != 0,
		replacementCount: opened.file.GetStatus().Advances.Replacements,
	}
	target.siblings.open = append(target.siblings.open, target)
	if target.pages.isCached {
		s.addPageCacher(target)
	} else if !opened.isWritable() { // A fault beyond the kernel's size raises SIGBUS without a request.
		s.activeReaders.add(opened.file, target)
	}
}

// Release runs before any later request, and must not block.
func (s *server) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	released := s.getDescription(input.Fh)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.descriptions, input.Fh)
	s.mappers.remove(released.file, released)
	s.appenders.remove(released.file, released)
	s.editors.remove(released.file, released)
	target := released.node
	target.descriptions = removeItem(target.descriptions, released)
	if target.shown != nil && target.shown.file == released.file {
		s.replaceShownFile(target)
	}
	if len(target.descriptions) == 0 { // The next writer's open drops the pages.
		target.pages.copies.discardAfter(func() {})
		target.pages.copies = nil
	}
	released.isClosed.Store(true)
	released.closeFile()
	target.dropUse()
}

// replaceShownFile follows the removal of the description of target.shown.file. It requires s.mutex.
func (s *server) replaceShownFile(target *node) {
	shown := target.shown
	index := slices.IndexFunc(target.descriptions, func(other *description) bool {
		return target.isShowingFile(other.file)
	})
	if index >= 0 {
		shown.file = target.descriptions[index].file
		return
	}
	target.siblings.open = removeItem(target.siblings.open, target)
	delete(s.pageCachers, target)
	s.activeReaders.remove(target.shown.file, target)
	kernelSize, status := target.stat.Size, shown.file.GetStatus()
	target.shown, target.stat = nil, shown.file.GetStat()
	hasAdvanced := status.Advances.Replacements+status.Advances.Extensions > 0
	target.pages.isCached = target.pages.isCached && !target.pages.hasSecondaryPages &&
		!shown.isWritable && !hasAdvanced && target.stat.Revision == status.NewestRevision
	target.stat.Revision = status.NewestRevision // the oldest that the next open may return
	if len(target.descriptions) > 0 {
		s.showHandle(target.descriptions[0], false)
		target.stat.Size = max(target.stat.Size, kernelSize)
	}
}
