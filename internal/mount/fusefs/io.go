package fusefs

import (
	"cmp"
	"math"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
)

func newCaller(header *fuse.InHeader, lockOwner uint64) client.Caller {
	return client.Caller{Thread: getThread(header), Owner: client.Owner(lockOwner)}
}

func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	read, fillsPages := fs.readPagesOnce, input.ReadFlags&fuse.READ_LOCKOWNER == 0 // Direct reads name an owner.
	if !fillsPages {
		read = fs.readDirectly
	}
	byteCount, err := read(input, buffer[:input.Size])
	if err == nil {
		handle := fs.getDescription(input.Fh).handle
		handle.RecordRead(getThread(&input.InHeader), input.Offset, input.Offset+uint64(byteCount), fillsPages)
	}
	if !fillsPages { // The error of a read-ahead reaches no program.
		err = fs.getDescription(input.Fh).recordFencing(&input.InHeader, err)
	}
	return fuse.ReadResultData(buffer[:byteCount]), fs.convertError(err)
}

func (fs *fileSystem) readDirectly(input *fuse.ReadIn, buffer []byte) (int, error) {
	handle := fs.getDescription(input.Fh).handle
	defer fs.announceNode(&input.InHeader, (*node).lacksAdvance)
	if err := handle.Use(getThread(&input.InHeader)); err != nil {
		return 0, err
	}
	if err := handle.PrepareRead(input.Offset + uint64(input.Size)); err != nil {
		return 0, err
	}
	return handle.ReadAs(new(newCaller(&input.InHeader, 0)), buffer, input.Offset)
}

func (fs *fileSystem) readPages(input *fuse.ReadIn, buffer []byte) (int, error) {
	opened := fs.getDescription(input.Fh)
	handle, copies := fs.recordPages(opened)
	if opened.isWritable {
		handle.RecordMapper(getThread(&input.InHeader))
	}
	replacementCount := handle.GetAdvanceCounts().Replacements
	if err := handle.UsePages(getThread(&input.InHeader), opened.isDirect); err != nil {
		return 0, err
	}
	if opened.isWritable && handle.GetAdvanceCounts().Replacements != replacementCount {
		fs.raiseSizeDuringRead(opened.node, handle)
	}
	byteCount, err := handle.ReadAs(new(newCaller(&input.InHeader, 0)), buffer, input.Offset)
	if err == nil && copies != nil {
		clear(buffer[byteCount:])
		copies.recordBytes(buffer, input.Offset, false)
		fs.limitPageCopies()
	}
	return byteCount, err
}

func (fs *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	opened := fs.getDescription(input.Fh)
	caller, offset := newCaller(&input.InHeader, 0), input.Offset
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		previous := fs.getPageCopies(opened).exchangeBytes(data, offset, opened.handle.ReadAt)
		return uint32(len(data)), fs.convertError(opened.handle.WriteBack(data, previous, offset))
	}
	if input.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
		caller.Owner = client.Owner(opened.convertOwner(input.LockOwner))
		defer fs.finishDirectWrite(input, opened, opened.handle.GetAdvanceCounts())
	} else {
		_, copies := fs.recordPages(opened)
		copies.recordBytes(data, offset, true)
		defer fs.finishCachedWrite(input, opened, copies, data)
		fs.limitPageCopies()
	}
	var err error
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 || fs.isSquashed(&input.InHeader) {
		err = fs.removePrivileges(&input.InHeader, opened.handle)
	}
	isComplete, isSynchronous := true, opened.isDirect && input.Flags&syscall.O_DSYNC != 0
	if err == nil && isAppend(input, opened) {
		isComplete, err = opened.handle.Append(caller, data, func() uint64 { return getAppendLength(input, isSynchronous) })
	} else if err == nil {
		err = fs.writeAtOffset(input, opened, caller, data)
		isComplete = isSynchronous && opened.finishSynchronousPiece(input)
	}
	if err == nil {
		fs.recordKernelSize(opened, input.Offset+uint64(len(data)))
	}
	if err == nil && isComplete && isSynchronous {
		err = opened.handle.SaveAs(caller.Thread)
	}
	return uint32(len(data)), fs.convertError(opened.recordFencing(&input.InHeader, err))
}

// isAppend reports whether input is an O_APPEND write. The kernel also passes that flag for a call with RWF_NOAPPEND.
func isAppend(input *fuse.WriteIn, opened *description) bool {
	return input.Flags&syscall.O_APPEND != 0 &&
		(input.Offset == opened.handle.GetStat().Size || !getThread(&input.InHeader).HasWriteFlag(unix.RWF_NOAPPEND))
}

func (fs *fileSystem) writeAtOffset(input *fuse.WriteIn, opened *description, caller client.Caller, data []byte) error {
	if err := fs.checkSeparateMappings(input, opened); err != nil {
		return err
	}
	if isAppendAtOldSize(input, opened) {
		return fs.writeAtEnd(input, opened, caller, data)
	}
	return opened.handle.WriteAt(caller, data, input.Offset)
}

// isAppendAtOldSize reports whether input belongs to a write with RWF_APPEND that advances its handle. The kernel
// has taken the offset from the size before that advance, and does not pass the flag on.
func isAppendAtOldSize(input *fuse.WriteIn, opened *description) bool {
	thread, continuesAppend := getThread(&input.InHeader), input.Offset > 0 && input.Offset == opened.movedAppendEnd.Load()
	return (continuesAppend || opened.handle.HasNewGrant(thread)) && thread.HasWriteFlag(unix.RWF_APPEND)
}

func (fs *fileSystem) writeAtEnd(input *fuse.WriteIn, opened *description, caller client.Caller, data []byte) error {
	if err := opened.handle.Use(caller.Thread); err != nil {
		return err
	}
	if opened.isDirect { // Otherwise the FSYNC or GETATTR that follows drops the page with the misplaced bytes.
		defer fs.announceNode(&input.InHeader, isAnyNode)
	}
	opened.movedAppendEnd.Store(input.Offset + uint64(len(data)))
	return opened.handle.WriteAt(caller, data, opened.handle.GetStat().Size)
}

// getCallLength returns the length of the system call that input begins, or 0 if that is unknown or equal to input.Size.
// The kernel ends a request after a number of pages, and each buffer of a writev takes one, however short it is.
func getCallLength(input *fuse.WriteIn) uint64 {
	if int(input.Size) < fusedev.MaxTransferBytes/os.Getpagesize() {
		return 0
	}
	return getThread(&input.InHeader).GetWriteLength()
}

// getAppendLength is getCallLength that expects a successor of a full request whose call is unknown. A
// synchronous request can be the last, so it must be saved before its reply.
func getAppendLength(input *fuse.WriteIn, isSynchronous bool) uint64 {
	length := getCallLength(input)
	if length == 0 && !isSynchronous && int(input.Size) > fusedev.MaxTransferBytes-os.Getpagesize() {
		return client.UnknownLength
	}
	return length
}

// finishDirectWrite precedes the reply to a direct WRITE. counts is the handle's value before it.
func (fs *fileSystem) finishDirectWrite(input *fuse.WriteIn, opened *description, counts filestate.AdvanceCounts) {
	end := input.Offset + uint64(input.Size)
	if opened.handle.GetAdvanceCounts() != counts {
		fs.announceNode(&input.InHeader, (*node).lacksAdvance)
		fs.mutex.Lock()
		opened.node.kernelSize.includeSize(end) // The kernel applies the write afterwards.
		fs.mutex.Unlock()
	}
	// The kernel has dropped these pages before the request, but a mapping can have read them again.
	if fs.getPageCopies(opened).hasOverlap(input.Offset, end) || fs.mayHaveUncopiedPages(opened) {
		fs.device.InvalidateRange(input.NodeId, input.Offset, uint64(input.Size))
	}
}

// recordKernelSize notes that the kernel extends the node of opened to size by itself.
func (fs *fileSystem) recordKernelSize(opened *description, size uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	opened.node.stat.Size = max(opened.node.stat.Size, size)
	opened.node.kernelSize.raiseTo(size)
}

// Fallocate reserves nothing, because a bucket has no limit.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	opened := fs.getDescription(input.Fh)
	handle, end := opened.handle, input.Offset+input.Length
	caller := newCaller(&input.InHeader, 0)
	// This request has no flag for a caller without CAP_FSETID.
	if fs.isSquashed(&input.InHeader) || input.Uid != 0 && !caller.Thread.IsCapable(unix.CAP_FSETID, 0, 0) {
		if err := fs.removePrivileges(&input.InHeader, handle); err != nil {
			return fs.convertError(err)
		}
	}
	var err error
	switch input.Mode &^ unix.FALLOC_FL_KEEP_SIZE {
	case 0:
	case unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE:
		if err = handle.ZeroRange(caller, input.Offset, end); err == nil {
			// The kernel clears its pages only after the reply, and a write-back until then has their previous bytes.
			fs.device.InvalidateRange(input.NodeId, input.Offset, input.Length)
		}
	default:
		return fuse.ENOTSUP
	}
	if err == nil && input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		if err = handle.ExtendTo(caller, end); err == nil {
			fs.recordKernelSize(opened, end)
		}
	}
	return fs.convertError(err)
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	opened, thread := fs.getDescription(input.Fh), getThread(&input.InHeader)
	opened.handle.EndAppendCall(thread)
	fs.getPageCopies(opened).dropWrittenPages(func(offset, length uint64) { fs.device.InvalidateRange(input.NodeId, offset, length) })
	fs.dropSiblingPages(opened)
	defer fs.announceAdvances(opened, thread)
	return fs.convertError(cmp.Or(opened.recordFencing(&input.InHeader, opened.handle.Sync(thread)), opened.handle.TakeSiblingFailure()))
}

func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	opened := fs.getDescription(input.Fh)
	caller := newCaller(&input.InHeader, opened.convertOwner(input.LockOwner))
	if answerProbe(caller.Thread, opened) {
		return fuse.OK
	}
	opened.handle.EndAppendCall(caller.Thread)
	if opened.handle.IsShared() && !opened.isWritable && !opened.handle.HasRecordLocks(caller.Owner) {
		// The close of a reader publishes nothing, but can end a flock, whose RELEASE cannot write pages back.
		if _, canUnlock := opened.handle.PredictClose(); canUnlock {
			fs.dropWriterPages(caller.Thread, isAnyNode)
		}
		return fuse.OK
	}
	if canSave, canUnlock := opened.handle.PredictClose(); canSave || canUnlock {
		fs.dropWriterPages(caller.Thread, func(other *node) bool { return canUnlock || opened.isSibling(other) })
		defer fs.announceAdvances(opened, caller.Thread)
	}
	return fs.convertError(opened.handle.Flush(caller))
}

var typeByLockMode = [...]uint32{model.LockNone: syscall.F_UNLCK, model.LockShared: syscall.F_RDLCK, model.LockExclusive: syscall.F_WRLCK}

func (d *description) convertLock(input *fuse.LkIn) model.Lock {
	lock := model.Lock{
		Owner: d.convertOwner(input.Owner), Flock: input.LkFlags&fuse.LK_FLOCK != 0,
		Start: input.Lk.Start, End: input.Lk.End + 1, PID: input.Lk.Pid,
	}
	if input.Lk.End >= math.MaxInt64 {
		lock.End = model.LockEnd
	}
	for mode, lockType := range typeByLockMode {
		if lockType == input.Lk.Typ {
			lock.Mode = model.LockMode(mode)
		}
	}
	return lock
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	opened := fs.getDescription(input.Fh)
	lock, err := opened.handle.TestLock(getThread(&input.InHeader), opened.convertLock(input))
	out.Lk = fuse.FileLock{Typ: typeByLockMode[lock.Mode], Start: lock.Start, End: min(lock.End-1, math.MaxInt64), Pid: lock.PID}
	return fs.convertError(err)
}

func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.setLock(input, nil)
}

func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.setLock(input, interrupt)
}

func (fs *fileSystem) setLock(input *fuse.LkIn, interrupt <-chan struct{}) fuse.Status {
	opened, thread := fs.getDescription(input.Fh), getThread(&input.InHeader)
	lock := opened.convertLock(input)
	opened.hasLocked.Store(true)
	fs.dropWriterPages(thread, isAnyNode)
	err := opened.handle.SetLock(lock, client.LockOptions{
		Thread: thread, Description: client.Description(input.Fh), Interrupt: interrupt,
		OnAdvance: func(inode model.InodeID) { fs.announceFile(inode, thread) },
	})
	if lock.Mode == model.LockNone {
		err = opened.filterUnlockError(&input.InHeader, err)
	} else if err == nil {
		opened.informedThread.Store(0)
		fs.expireAttributes(opened)
		fs.dropWriterPages(thread, isAnyNode)
	}
	fs.announceAdvances(opened, thread)
	fs.announceSharedAdvances(thread)
	if code := fs.convertError(opened.recordFencing(&input.InHeader, err)); code != fuse.Status(syscall.ENOSPC) {
		return code
	}
	return fuse.Status(syscall.ENOLCK)
}
