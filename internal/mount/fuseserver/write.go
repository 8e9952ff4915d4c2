package fuseserver

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/session"
)

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	header, opened := &input.InHeader, s.getDescription(input.Fh)
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), s.convertError(s.writeBack(opened, data, input.Offset))
	}
	writer := newCaller(header, 0)
	opened.node.endAppendCall(appender{opened.file, writer.Task})
	if input.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
		writer.LockOwner = opened.convertOwner(input.LockOwner)
		defer s.finishDirectWrite(input, opened, opened.file.GetStatus().Advances)
	} else {
		_, copies := s.recordPages(opened)
		copies.recordBytes(data, input.Offset, true)
		defer s.finishCachedWrite(input, opened, copies, data)
		s.limitPageCopies()
	}
	var err error
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 || s.isSquashed(header) {
		err = s.removePrivileges(header, opened.file)
	}
	if err == nil {
		err = s.writeBytes(input, opened, writer, data)
	}
	if err != nil && input.WriteFlags&fuse.WRITE_LOCKOWNER == 0 { // The kernel keeps the refused bytes in its pages.
		copies := s.getPageCopies(opened)
		visitPages(data, input.Offset, func(index, _ uint64, _ []byte) { s.startPageDrop(opened, copies, index) })
	}
	return uint32(len(data)), s.convertError(opened.recordFencing(header, err))
}

func (s *server) writeBytes(input *fuse.WriteIn, opened *description, writer session.Caller, data []byte) (err error) {
	// An FSYNC follows a cached write with O_DSYNC, but not a direct one.
	appends, isSynchronous := isAppend(input, opened), opened.isDirect && input.Flags&syscall.O_DSYNC != 0
	isPartial, isKnown := false, true
	if appends || isSynchronous {
		isPartial, isKnown = opened.expectsNextPiece(input)
		isPartial = isPartial && (isKnown || !isSynchronous) // What can be the last piece is saved before its reply.
	}
	switch {
	case appends:
		err = s.appendBytes(opened, writer, data, session.AppendOptions{IsPartial: isPartial, HasKnownLength: isKnown})
	case isAppendAtOldSize(input, opened, writer):
		err = s.writeAtEnd(input, opened, writer, data)
	default:
		opened.writers.watchProcess(writer.Actor, false)
		if err = s.checkSeparateMappings(opened, writer, input.Offset); err == nil {
			err = opened.file.WriteAt(writer, data, input.Offset)
		}
	}
	if err != nil {
		return err
	}
	s.recordKernelSize(opened, input.Offset+uint64(len(data)))
	if isSynchronous && !isPartial {
		defer s.recordSyncer(opened, writer)
		return opened.file.SyncWrite(writer)
	}
	if input.Flags&syscall.O_DSYNC == 0 && s.mayLackFlush(&input.InHeader, opened, writer) {
		return opened.file.StageWrite(writer)
	}
	return nil
}

// isAppend reports whether input is an O_APPEND write. The kernel also passes that flag for a call with RWF_NOAPPEND.
func isAppend(input *fuse.WriteIn, opened *description) bool {
	return input.Flags&syscall.O_APPEND != 0 &&
		(input.Offset == opened.file.GetStat().Size || !getThread(&input.InHeader).HasWriteFlag(unix.RWF_NOAPPEND))
}

// isAppendAtOldSize reports whether input belongs to a write with RWF_APPEND that advances its handle. The kernel
// has taken the offset from the size before that advance, and does not pass the flag on.
func isAppendAtOldSize(input *fuse.WriteIn, opened *description, writer session.Caller) bool {
	continuesAppend := input.Offset > 0 && input.Offset == opened.movedAppendEnd.Load()
	return (continuesAppend || opened.file.HasNewLock(writer)) &&
		getThread(&input.InHeader).HasWriteFlag(unix.RWF_APPEND)
}

func (s *server) writeAtEnd(input *fuse.WriteIn, opened *description, writer session.Caller, data []byte) error {
	if err := opened.file.Refresh(writer); err != nil {
		return err
	}
	if opened.isDirect { // Otherwise the FSYNC or GETATTR that follows drops the page with the misplaced bytes.
		defer s.announceNode(&input.InHeader, isAnyNode)
	}
	opened.movedAppendEnd.Store(input.Offset + uint64(len(data)))
	return opened.file.WriteAt(writer, data, opened.file.GetStat().Size)
}

// finishDirectWrite precedes the reply to a direct WRITE. advances is the handle's value before it.
func (s *server) finishDirectWrite(input *fuse.WriteIn, opened *description, advances handle.AdvanceCounts) {
	target, end := opened.node, input.Offset+uint64(input.Size)
	s.mutex.Lock()
	if opened.file.GetStatus().Advances != advances {
		s.announceContent(target, getThread(&input.InHeader), (*node).lacksAdvance)
		target.kernel.size.includeSize(end) // The kernel applies the write afterwards.
	}
	copies, mayBeFilling := target.pages.copies, s.config.SharesOpens && target.pages.isCached
	s.mutex.Unlock()
	// The kernel has dropped these pages before the request, but a mapping or another open can have read them again.
	if mayBeFilling || copies.hasOverlap(input.Offset, end) {
		s.device.InvalidateRange(target.id, input.Offset, uint64(input.Size))
	}
}

// recordKernelSize notes that the kernel extends the node of opened to size by itself.
func (s *server) recordKernelSize(opened *description, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened.node.stat.Size = max(opened.node.stat.Size, size)
	opened.node.kernel.size.raiseTo(size)
}

// Fallocate reserves nothing, because a bucket has no limit.
func (s *server) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	header, opened := &input.InHeader, s.getDescription(input.Fh)
	writer, end := newCaller(header, 0), input.Offset+input.Length
	opened.node.endAppendCall(appender{})
	mode := input.Mode &^ unix.FALLOC_FL_KEEP_SIZE
	if mode != 0 && mode != unix.FALLOC_FL_PUNCH_HOLE && mode != unix.FALLOC_FL_ZERO_RANGE {
		return fuse.ENOTSUP
	}
	// This request has no flag for a caller without CAP_FSETID.
	if s.isSquashed(header) || input.Uid != 0 && !getThread(header).IsCapable(unix.CAP_FSETID, 0, 0) {
		if err := s.removePrivileges(header, opened.file); err != nil {
			return s.convertError(err)
		}
	}
	if mode != 0 {
		if err := opened.file.ZeroRange(writer, input.Offset, end); err != nil {
			return s.convertError(err)
		}
		// The kernel clears its pages only after the reply, and a write-back until then has their previous bytes.
		s.device.InvalidateRange(input.NodeId, input.Offset, input.Length)
	}
	if input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		if err := opened.file.ExtendTo(writer, end); err != nil {
			return s.convertError(err)
		}
		s.recordKernelSize(opened, end)
	}
	return fuse.OK
}
