package fuseserver

import (
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxStoredBytes is the size up to which an open gives the kernel the content of its file.
const maxStoredBytes = 128 << 10

// errNeedsOtherNode refuses an open whose handle its node cannot show.
var errNeedsOtherNode = status.Errorf(status.Rejected, "the kernel's inode has another revision")

func (s *server) newOpenOptions(opened *description) session.OpenOptions {
	flags := opened.flags
	return session.OpenOptions{
		Write: isWriting(flags), WriteOnly: flags&syscall.O_ACCMODE == syscall.O_WRONLY,
		Truncate: flags&syscall.O_TRUNC != 0, Exclusive: flags&syscall.O_EXCL != 0, Append: flags&syscall.O_APPEND != 0,
		OnChange: func() {
			if !opened.isClosed.Load() {
				s.markChanged(opened.node)
			}
		},
	}
}

func (s *server) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	thread, flags := getThread(&input.InHeader), input.Flags
	if code := s.checkSquashedAccess(&input.InHeader, input.NodeId, getAccessMask(flags)); !code.Ok() {
		return code
	}
	s.device.AwaitRingProbe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target, history := s.nodes[input.NodeId], s.threads.getState(thread).finishOpen(input.NodeId)
	if flags&(syscall.O_WRONLY|syscall.O_TRUNC) == 0 {
		s.writeBackVisibleStores(target.siblings)
	}
	if !history.isRetry && s.isTaken(target, input) {
		return s.refuseTakenNode(input, history)
	}
	opened := &description{node: target, flags: flags}
	target.useCount++
	if opened.isWritable() {
		target.siblings.openingWriterCount++
		defer func() { target.siblings.openingWriterCount-- }()
	}
	err := s.openFile(input, opened, history)
	if err == nil && !history.isRetry {
		err = s.checkNodeFits(opened)
	} else if err == nil {
		err = s.checkMappings(opened)
	}
	if err != nil {
		s.abandonOpen(opened, input)
		// The name may have another file by now, or the kernel may know of credentials that the mount does not.
		mayPassRetry := remote.IsGone(err) || errors.Is(err, errAccessDenied) || errors.Is(err, errNeedsOtherNode)
		if mayPassRetry && !history.isRetry {
			return s.threads.getState(thread).requestRetry(flags)
		}
		return s.convertError(err)
	}
	// Without a lookup the node is bind-mounted, so other revisions will share the size at which a cached read ends.
	if !history.hasLookup && !opened.isWritable() && flags&openFlagExecute == 0 {
		s.markChanged(target)
	}
	if target.isContended && target.shown == nil {
		s.setEntry(target.location, target)
	}
	s.addDescription(opened, out)
	if target.reservation != nil && history.entry == nil && target.isShowingFile(opened.file) {
		target.shown.isOpenedByReference = true
	}
	s.announceContent(target, thread, func(*node) bool {
		return target.isShowingFile(opened.file) &&
			(target.stat.Size > target.kernel.size.lower || target.lacksAdvance())
	})
	s.prepareFirstRead(opened, out)
	return fuse.OK
}

// isTaken reports whether the open input needs another node than target. It requires s.mutex, and releases it
// meanwhile.
func (s *server) isTaken(target *node, input *fuse.OpenIn) bool {
	if isWriting(input.Flags) && !target.hasCurrentNumber() {
		return true
	}
	if s.config.SharesOpens {
		return target.siblings.shared != target
	}
	isReserved := target.useCount == 0 && s.isReservedByOther(target, getThread(&input.InHeader))
	return isReserved || target.useCount > 0 && !target.isRunAgain(input.Flags)
}

// refuseTakenNode asks for a retry. The kernel also opens the node of a descriptor for the ioctl of lsattr, and would
// not retry that. It requires s.mutex, and releases it meanwhile.
func (s *server) refuseTakenNode(input *fuse.OpenIn, history openHistory) fuse.Status {
	thread := getThread(&input.InHeader)
	if history.entry == nil && input.Flags&(syscall.O_ACCMODE|openFlagExecute) == 0 {
		s.mutex.Unlock()
		call := thread.ReadCall()
		s.mutex.Lock()
		if call.IsIoctl() {
			return fuse.Status(syscall.ENOTTY)
		}
	}
	return s.threads.getState(thread).requestRetry(input.Flags)
}

// isRunAgain reports whether an open with flags runs the program that n already runs. Running programs take no locks,
// so they share a handle, which keeps /proc/self/exe valid.
func (n *node) isRunAgain(flags uint32) bool {
	return n.shown != nil && n.shown.isExecutable && flags&openFlagExecute != 0
}

// openFile sets opened.file, possibly also if it fails. It requires s.mutex, and releases it meanwhile.
func (s *server) openFile(input *fuse.OpenIn, opened *description, history openHistory) (err error) {
	header, view := &input.InHeader, opened.node.newView()
	isRunAgain := opened.node.isRunAgain(input.Flags) && !s.config.SharesOpens
	shown := opened.node.shown
	s.mutex.Unlock()
	defer s.mutex.Lock()
	shown.awaitPageStore()

	options := s.newOpenOptions(opened)
	options.CheckAccess = func(attributes model.Attributes) error { return s.checkOpenAccess(input, &view, attributes) }
	options.Entry, options.Fallback = history.entry, history.fallback
	if input.Flags&openFlagExecute == 0 { // execve can lock the /proc files of its caller.
		options.IsInherited = s.newInheritanceCheck(getThread(header), view.stat.Inode)
	}
	if view.file != nil && (isRunAgain || s.isReopen(input, &view, history)) {
		opened.file, err = view.file.Reopen(newCaller(header, 0), options)
	} else {
		opened.file, err = s.session.OpenFile(newCaller(header, 0), view.ref, options)
	}
	if err == nil && options.Write {
		opened.staleMapping.Store(s.findStaleMapping(opened, opened.file.GetOpener()))
	}
	if err == nil && (input.Mode&fuse.OPEN_KILL_SUIDGID != 0 || options.Truncate && s.isSquashed(header)) {
		err = s.removePrivileges(header, opened.file)
	}
	return err
}

// isReopen reports whether an open of the open node view shares its handle. That is so for a file without a name, and
// for a writer that reopens its own descriptor, as /dev/stdout does.
func (s *server) isReopen(input *fuse.OpenIn, view *nodeView, history openHistory) bool {
	if input.Flags&openFlagExecute != 0 || s.config.SharesOpens && history.hasLookup {
		return false
	}
	thread, writes := getThread(&input.InHeader), isWriting(input.Flags)
	newest, err := s.session.GetStat(view.ref)
	if err != nil {
		return remote.IsGone(err) && (view.isWritable || !writes || s.config.SharesOpens)
	}
	return view.isWritable && writes && newest.Revision == view.file.GetStat().Revision &&
		(thread.HasWritableDescriptor(view.number) || thread.IsDescendantOf(getOpener(view.file)))
}

// checkNodeFits fails if the node of opened shows another handle, if another node shows its handle, or if the kernel
// may have a larger size, which no notification can lower. It requires s.mutex.
func (s *server) checkNodeFits(opened *description) error {
	target := opened.node
	fits := target.isShowingFile(opened.file)
	if target.shown == nil {
		target.kernel.narrowSize(target.stat.Size)
		isShown := func(other *node) bool { return other.isShowingFile(opened.file) }
		fits = target.kernel.size.upper <= opened.file.GetStat().Size &&
			(!s.config.SharesOpens || !slices.ContainsFunc(target.siblings.open, isShown))
	}
	if !fits && opened.flags&syscall.O_TRUNC == 0 { // Closing a truncated handle would publish it.
		return errNeedsOtherNode
	}
	return nil
}

// checkMappings fails if opened would be secondary, and the opener of the shown handle may have mapped older bytes.
// Both would use one page cache. It requires s.mutex, and releases it meanwhile.
func (s *server) checkMappings(opened *description) error {
	target := opened.node
	if target.shown == nil || opened.flags&syscall.O_TRUNC != 0 || !target.isOutdatedBy(new(opened.file.GetStat())) {
		return nil
	}
	opener := getOpener(target.shown.file)
	s.mutex.Unlock()
	defer s.mutex.Lock()
	if opener.MayHaveMapping(target.number) {
		return errNeedsOtherNode
	}
	return nil
}

// abandonOpen undoes an open that has not been added to its node. It requires s.mutex.
func (s *server) abandonOpen(opened *description, input *fuse.OpenIn) {
	target := opened.node
	opened.isClosed.Store(true)
	target.dropUse()
	if opened.file == nil {
		return
	}
	target.retire()
	if target.useCount == 0 { // A retry without a lookup gets this node again.
		s.updateFileStat(target, new(opened.file.GetStat()), getThread(&input.InHeader))
		s.invalidateAttributes(target)
	}
	opened.file.Close()
}

// prepareFirstRead spares the first read of a small file its request, unless the session must see that read.
// It requires s.mutex, and releases it meanwhile.
func (s *server) prepareFirstRead(opened *description, out *fuse.OpenOut) {
	target, size := opened.node, int(opened.node.stat.Size)
	state := opened.file.GetStatus()
	if state.AwaitsRead {
		out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	}
	if state.AwaitsRead || state.HasRecentContent {
		return
	}
	if out.OpenFlags != 0 || opened.isWritable() || target.useCount > 1 || size == 0 || size > maxStoredBytes {
		return
	}
	shown, isExclusive := target.shown, false
	s.mutex.Unlock()
	isStored := s.device.StorePages(target.id, size, func(content []byte) bool {
		byteCount, _ := opened.file.PeekAt(content, 0) // The first read reports any error.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// An open that has joined meanwhile can have locked a page, or have stored newer bytes to it.
		isExclusive = byteCount == size && target.useCount == 1 && !shown.isWritable && shown.pageStore.TryLock()
		return isExclusive
	})
	if isExclusive {
		shown.pageStore.Unlock()
	}
	s.mutex.Lock()
	if isStored && !target.hasChanged.Load() && !target.shown.isWritable {
		target.pages.isCached, out.OpenFlags = true, fuse.FOPEN_KEEP_CACHE
		s.addPageCacher(target)
	}
}

func (s *server) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	header, thread := &input.InHeader, getThread(&input.InHeader)
	if code := s.checkSquashedAccess(header, input.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	s.device.AwaitRingProbe()
	s.mutex.Lock()
	opened := &description{node: s.newFileNode(), flags: input.Flags}
	history := s.threads.getState(thread).finishOpen(opened.node.id)
	s.mutex.Unlock()
	options := s.newOpenOptions(opened)
	if options.Exclusive && options.Write { // The kernel removes O_TRUNC from such a request.
		if history.flags == 0 {
			call := thread.ReadCall()
			history.flags, _ = call.GetOpenFlags()
		}
		options.Truncate = history.flags&syscall.O_TRUNC != 0
	}
	var location model.Location
	err := s.runAtName(input.NodeId, name, header, func(current model.Location) (err error) {
		location = current
		opened.file, err = s.createOrOpen(input, location, options)
		return err
	})

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errAccessDenied) && !history.isRetry || errors.Is(err, errNeedsOtherNode) {
		return s.threads.getState(thread).requestRetry(input.Flags)
	}
	if err != nil {
		return s.convertError(err)
	}
	created := s.insertNode(opened.node, location, new(opened.file.GetStat()))
	created.useCount = 1
	if s.config.SharesOpens {
		created.siblings.shared = created
	}
	s.setEntry(location, created)
	s.recordEntryChange(input.NodeId, created.stat.ChangeTime)
	s.addDescription(opened, &out.OpenOut)
	s.fillEntry(&out.EntryOut, created, thread)
	return fuse.OK
}

// createOrOpen opens the file if another host has just created it. The kernel checks no permission after a CREATE, so
// the mount does. It fails with errNeedsOtherNode if the name is not a regular file.
func (s *server) createOrOpen(
	input *fuse.CreateIn, location model.Location, options session.OpenOptions,
) (*session.File, error) {
	header := &input.InHeader
	creator, attributes := newCaller(header, 0), s.newAttributes(header, model.KindFile, input.Mode)
	for {
		file, err := s.session.CreateFile(creator, location, attributes, options)
		if !status.Is(err, status.AlreadyExists) || options.Exclusive {
			return file, err
		}
		entry, err := s.session.LookupName(location, remote.LookupOptions{})
		if err == nil && entry.Stat.Kind != model.KindFile {
			return nil, errNeedsOtherNode
		}
		if err == nil {
			existing := options
			existing.Entry, existing.CheckAccess = &entry, func(attributes model.Attributes) error {
				return s.checkAccess(header, attributes, getAccessMask(input.Flags))
			}
			ref := model.FileRef{Location: location, Inode: entry.Stat.Inode}
			file, err = s.session.OpenFile(creator, ref, existing)
		}
		if !status.Is(err, status.NotFound) {
			return file, err
		}
	}
}
