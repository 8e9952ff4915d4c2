package fusefs

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	statusStale = fuse.Status(syscall.ESTALE)
	// openFlagExecute is the kernel's FMODE_EXEC.
	openFlagExecute = 0x20
	maxStoredBytes  = 128 << 10
)

// description is an open file description.
type description struct {
	node       *node
	handle     *client.Handle
	watch      *changeWatch
	isDirect   bool
	isWritable bool
	// movedAppendEnd is where the kernel continues after a piece that writeAtEnd has moved, or 0.
	movedAppendEnd atomic.Uint64
	// informedThread is the last thread whose call has failed because the handle is fenced, or 0.
	informedThread atomic.Uint32
	// hasLocked means that a lock request has used the description.
	hasLocked       atomic.Bool
	staleMapping    atomic.Pointer[staleMapping]
	failedReadAhead atomic.Pointer[failedReadAhead]
	// isOptionallyDirect means that the description would also work with the page cache.
	isOptionallyDirect bool
	synchronousCall    atomic.Pointer[synchronousCall]
}

func newOpenOptions(header *fuse.InHeader, flags uint32) client.OpenOptions {
	truncates := flags&syscall.O_TRUNC != 0
	return client.OpenOptions{
		Thread: getThread(header), User: model.MakeUser(header.Uid), Write: flags&syscall.O_ACCMODE != syscall.O_RDONLY || truncates,
		Truncate: truncates, Exclusive: flags&syscall.O_EXCL != 0, Append: flags&syscall.O_APPEND != 0, WriteOnly: flags&syscall.O_ACCMODE == syscall.O_WRONLY,
	}
}

func getAccessMask(flags uint32) (mask uint32) {
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		mask = fuse.R_OK
	}
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		mask |= fuse.W_OK
	}
	return mask
}

func (fs *fileSystem) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	header, id := &input.InHeader, input.NodeId
	if code := fs.checkSquashedAccess(header, id, getAccessMask(input.Flags)); !code.Ok() {
		return code
	}
	options := newOpenOptions(header, input.Flags)
	defer fs.cacheForRing(header, out)
	defer fs.recordStaleMapping(header, out)

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := fs.nodes[id]
	fs.dropOpenLookup(options.Thread)
	options.GetInodeNumber = func(model.InodeID) uint64 { return target.number }
	if fs.isOpenForIoctl(input, target) {
		return fuse.Status(syscall.ENOTTY)
	}
	if options.Write {
		_, isRetry := fs.findRetry(options.Thread)
		if !isRetry && !fs.hasCurrentNumber(target) {
			return fs.requestRetry(options)
		}
		defer fs.beginWriterOpen(target.stat.Inode)()
	}
	if fs.client.SharesOpens() {
		sharedOptions := options
		sharedOptions.IsShared = true
		code, isAnswered := fs.openShared(input, sharedOptions, out)
		if isAnswered {
			return code
		}
	}
	watch := fs.watchChanges(&options)
	if !options.WriteOnly && !options.Truncate {
		fs.writeBackStores(target.stat.Inode)
	}
	isReserved := target.useCount == 0 && fs.isReservedByOther(target, options.Thread)
	_, isRetry := fs.findRetry(options.Thread)
	delete(fs.retries, options.Thread)
	// Running programs take no locks, so they share a handle. That keeps /proc/self/exe valid.
	isSecondRun := target.handle != nil && target.isExecutable && input.Flags&openFlagExecute != 0
	if (target.useCount > 0 || isReserved) && !isRetry && !isSecondRun {
		return fs.requestRetry(options)
	}
	target.useCount++
	isShared := isSecondRun
	if target.handle != nil && input.Flags&openFlagExecute == 0 {
		isShared = fs.inspectReopen(target, options)
	}
	isShared = isShared && !fs.client.SharesOpens() // With shared opens, this one has failed to join the handle.
	before := *target
	target.lookupThread = 0
	if isShared {
		before.handle.Retain()
	}
	options.Fallback, options.Prepared = target.fallback, before.getPreparedOpen(options.Thread)
	target.fallback, target.prepared = nil, nil

	fs.mutex.Unlock()
	handle, err := fs.openHandle(input, &before, options, isShared)
	fs.mutex.Lock()

	if err != nil {
		target.dropUse()
		return fs.convertOpenError(err, options, isRetry)
	}
	if !isShared && len(target.descriptions) > 0 && !options.Truncate && fs.isMappedAtOtherRevision(target, handle) {
		handle.Release(0)
		target.dropUse()
		return statusStale
	}
	// Without a lookup the node is bind-mounted, so other revisions will share the size at which a cached read ends.
	if before.lookupThread != options.Thread && !options.Write && input.Flags&openFlagExecute == 0 {
		watch.hasChanged.Store(true)
	}
	if target.handle == nil {
		target.narrowKernelSize()
		if stat := handle.GetStat(); target.kernelSize.upper > stat.Size && !options.Truncate && !isRetry {
			handle.Release(0)
			if target.dropUse(); target.useCount == 0 { // A retry without a lookup gets this node again.
				fs.updateFileStat(target, &stat, options.Thread)
				fs.device.InvalidateAttributes(target.id)
			}
			return fs.requestRetry(options)
		}
	}
	fs.addDescription(target, handle, watch, input.Flags, out)
	if size := target.stat.Size; target.handle == handle && size > target.kernelSize.lower {
		fs.announceContent(target, options.Thread, isAnyNode)
	}
	if size := target.stat.Size; handle.AwaitsRead() {
		out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	} else if out.OpenFlags == 0 && !options.Write && !isShared && size > 0 && size <= maxStoredBytes {
		fs.mutex.Unlock()
		isStored := fs.storeContent(id, handle, int(size))
		fs.mutex.Lock()
		if isStored && !target.hasChanged() {
			target.hasPages, out.OpenFlags = true, fuse.FOPEN_KEEP_CACHE
		}
	}
	return fuse.OK
}

// isOpenForIoctl reports whether the kernel opens the node of a descriptor again for the ioctl of lsattr or chattr,
// which it would not retry. It requires fs.mutex, and releases it meanwhile.
func (fs *fileSystem) isOpenForIoctl(input *fuse.OpenIn, target *node) bool {
	thread := getThread(&input.InHeader)
	if target.useCount == 0 || input.Flags&(syscall.O_ACCMODE|openFlagExecute) != 0 ||
		target.lookupThread == thread && target.isLookupForOpen {
		return false
	}
	fs.mutex.Unlock()
	defer fs.mutex.Lock()
	return thread.IsCallingIoctl()
}

// convertOpenError asks for a retry if the name may have another file by now, or the kernel may know of credentials
// that the mount does not. It requires fs.mutex.
func (fs *fileSystem) convertOpenError(err error, options client.OpenOptions, isRetry bool) fuse.Status {
	code := fs.convertError(err)
	if (code == fuse.ENOENT || errors.Is(err, errAccessDenied)) && !isRetry {
		return fs.requestRetry(options)
	}
	return code
}

// storeContent spares the first read of a small file its round trip. That read reports any error.
func (fs *fileSystem) storeContent(id uint64, handle *client.Handle, size int) bool {
	defer handle.PostponeRefresh()
	return fs.device.StorePages(id, size, func(content []byte) bool {
		byteCount, _ := handle.ReadAt(content, 0)
		return byteCount == size
	})
}

func (fs *fileSystem) openHandle(input *fuse.OpenIn, target *node, options client.OpenOptions, isShared bool) (handle *client.Handle, err error) {
	options.CheckAccess = func(attributes model.Attributes) error { return fs.checkOpenAccess(input, target, attributes) }
	if handle = target.handle; !isShared {
		if options.Truncate {
			fs.client.SaveAncestorHandles(target.stat.Inode, options.Thread)
		}
		var lookedUp *model.Stat
		if target.lookupThread == options.Thread && target.isLookupForOpen && clock.Now()-target.lookupTime < typicalReplyDelay {
			lookedUp = &target.stat
		}
		if handle, err = fs.client.OpenFile(target.getRef(), lookedUp, options); err != nil {
			return nil, err
		}
	} else if err = options.CheckAccess(handle.GetStat().Attributes); err == nil && options.Truncate {
		err = handle.BeginRewrite(options.Thread)
	}
	if err == nil && (input.Mode&fuse.OPEN_KILL_SUIDGID != 0 || input.Flags&syscall.O_TRUNC != 0 && fs.isSquashed(&input.InHeader)) {
		err = fs.removePrivileges(&input.InHeader, handle)
	}
	if err != nil {
		handle.Release(0)
	}
	return handle, err
}

// addDescription requires fs.mutex, and that the description is counted in target.useCount.
func (fs *fileSystem) addDescription(target *node, handle *client.Handle, watch *changeWatch, flags uint32, out *fuse.OpenOut) {
	writes := getAccessMask(flags)&fuse.W_OK != 0
	added := &description{node: target, handle: handle, watch: watch, isWritable: writes}
	if flags&syscall.O_TRUNC != 0 {
		target.kernelSize.includeSize(0)
	}
	if writes && target.copies == nil {
		target.copies = newPageCopies(&fs.copiedBytes)
	}
	if target.handle == nil {
		target.hasPages = target.hasPages && !writes // Each lock that the opener takes on any file would have to drop them.
		fs.bindHandle(added, flags&syscall.O_TRUNC != 0)
		if target.isExecutable = flags&openFlagExecute != 0; target.isContended {
			fs.setEntry(target.location, target)
		}
	} else if handle != target.handle {
		fs.noteChange(target.watch)
		watch.hasChanged.Store(true)
	}
	// Each direct read and write is a request, which can advance the handle. Cached O_SYNC writes are followed by one FSYNC, however large.
	prefersDirect := writes && flags&syscall.O_DSYNC == 0 ||
		!writes && (target.hasChanged() || handle.NeedsExactReads())
	canMapDirect := flags&syscall.O_ACCMODE == syscall.O_WRONLY || fs.device.HasCapability(fuse.CAP_DIRECT_IO_ALLOW_MMAP)
	appends := writes && flags&syscall.O_APPEND != 0 // The kernel splits a cached write at a page boundary.
	needsDirect := appends || handle != target.handle || failpoint.IsDisabled(failpoint.SnapshotReads)
	added.isOptionallyDirect = prefersDirect && canMapDirect && !needsDirect && flags&openFlagExecute == 0
	isDirect := prefersDirect && canMapDirect || needsDirect
	if isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if target.hasPages {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	fs.descriptionCount++
	out.Fh, fs.descriptions[fs.descriptionCount] = fs.descriptionCount, added
	added.isDirect, target.descriptions = isDirect, append(target.descriptions, added)
}

func (fs *fileSystem) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	header := &input.InHeader
	if code := fs.checkSquashedAccess(header, input.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	options := newOpenOptions(header, input.Flags)
	if options.Exclusive && options.Write { // The kernel removes O_TRUNC from such a request.
		options.Truncate = options.Thread.HasOpenFlag(syscall.O_TRUNC)
	}
	options.IsShared, options.GetInodeNumber = fs.client.SharesOpens(), fs.readCurrentNumber
	watch := fs.watchChanges(&options)
	defer fs.cacheForRing(header, &out.OpenOut)
	var location model.Location
	var handle *client.Handle
	err := fs.runAtName(input.NodeId, name, header, func(current model.Location) (err error) {
		location = current
		handle, err = fs.createOrOpen(input, location, options)
		return err
	})

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	_, isRetry := fs.findRetry(options.Thread)
	delete(fs.retries, options.Thread)
	if errors.Is(err, errAccessDenied) && !isRetry || err == nil && handle == nil {
		return fs.requestRetry(options)
	}
	if err != nil {
		return fs.convertError(err)
	}
	created := fs.addNode(location, new(handle.GetStat()))
	created.useCount, created.number = 1, handle.GetInodeNumber()
	if options.IsShared {
		fs.sharedNodes[created.stat.Inode] = created
	}
	fs.setEntry(location, created)
	fs.recordEntryChange(input.NodeId, created.stat.ChangeTime)
	fs.addDescription(created, handle, watch, input.Flags, &out.OpenOut)
	fs.fillEntry(&out.EntryOut, created, options.Thread)
	return fuse.OK
}

// createOrOpen opens the file if another host has just created it. The kernel checks no permission
// after a CREATE, so the mount does. The handle is nil if the name is not a regular file.
func (fs *fileSystem) createOrOpen(input *fuse.CreateIn, location model.Location, options client.OpenOptions) (*client.Handle, error) {
	options.CheckAccess = func(attributes model.Attributes) error {
		return fs.checkAccess(&input.InHeader, attributes, getAccessMask(input.Flags))
	}
	for {
		handle, err := fs.client.CreateFile(location, fs.newAttributes(&input.InHeader, model.KindFile, input.Mode), options)
		if !status.Is(err, status.AlreadyExists) || input.Flags&syscall.O_EXCL != 0 {
			return handle, err
		}
		stat, err := fs.client.LookupName(location)
		if err == nil {
			if stat.Kind != model.KindFile {
				return nil, nil
			}
			handle, err = fs.client.OpenFile(model.FileRef{Location: location, Inode: stat.Inode}, &stat, options)
		}
		if !status.Is(err, status.NotFound) {
			return handle, err
		}
	}
}

func (fs *fileSystem) getDescription(id uint64) *description {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.descriptions[id]
}

func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	released := fs.descriptions[input.Fh]
	delete(fs.descriptions, input.Fh)
	target, handle := released.node, released.handle
	target.descriptions = slices.DeleteFunc(slices.Clone(target.descriptions), func(other *description) bool { return other == released })
	if released.isWritable && handle.IsShared() {
		handle.ReleaseWriter()
	}
	fs.releaseHandle(target, handle, client.Description(input.Fh))
	if len(target.descriptions) == 0 { // The next writer's open drops the pages.
		target.copies.discardAfter(func() {})
		target.copies = nil
	}
	target.dropUse()
}

// releaseHandle drops a reference to a handle of target. closed is 0 if it had no description. It requires fs.mutex.
func (fs *fileSystem) releaseHandle(target *node, handle *client.Handle, closed client.Description) {
	isLast := handle.Release(closed)
	if !isLast || target.handle != handle {
		return
	}
	fs.open.removeNode(target)
	newest, kernelSize := handle.GetNewestRevision(), target.stat.Size
	if target.hasChanged() {
		target.invalidationTime = clock.Now()
	}
	target.handle, target.watch, target.stat = nil, nil, handle.GetStat()
	hasAdvanced := handle.GetAdvanceCounts() != filestate.AdvanceCounts{} || target.stat.Revision != newest
	if handle.IsShared() && !hasAdvanced { // The kernel has made each change of the size itself.
		target.kernelSize = sizeBounds{min(target.kernelSize.lower, target.stat.Size), target.stat.Size}
	}
	target.hasPages = target.hasPages && !target.isWritable && !hasAdvanced && !target.hasSecondaryPages
	target.stat.Revision = newest // the oldest that the next open may return
	if len(target.descriptions) > 0 {
		fs.bindHandle(target.descriptions[0], false)
		target.stat.Size = max(target.stat.Size, kernelSize)
	}
}

func (n *node) dropUse() {
	n.useCount--
	n.isContended = n.isContended && n.useCount > 0
}
