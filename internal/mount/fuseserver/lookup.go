package fuseserver

import (
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// lookup is one LOOKUP request. The kernel does not say which system call it belongs to. For a file the mount reads
// that from /proc, once: the answer to the lookup of an open then serves the open too, and spares it a round trip.
type lookup struct {
	thread   caller.Thread
	location model.Location
	// startTime is on clock.Now.
	startTime time.Duration
	isRetry   bool
	call      caller.Call
	// knownDirectory is the directory that the kernel had at location when the request began, or zero.
	knownDirectory model.FileRef
	// openFlags is valid if isOpening.
	isOpening bool
	openFlags uint32
	entry     session.Entry
	// isRepeatable means that entry also answers the next lookup of call. See expectRepetition.
	isRepeatable bool
	// hasInheritedChanges means that entry describes changes that other processes must not see.
	hasInheritedChanges bool
	// mayMount means that a mount on the file can follow.
	mayMount bool
}

func (l *lookup) readCall() {
	l.call = l.thread.PeekCall()
	if l.call.IsKnown() {
		l.openFlags, l.isOpening = l.call.GetOpenFlags()
	}
}

// leadsToOpen reports whether an OPEN follows if l finds a regular file.
func (l *lookup) leadsToOpen() bool {
	return l.isOpening && l.openFlags&(unix.O_PATH|unix.O_DIRECTORY|unix.O_EXCL) == 0
}

// failsIfFound reports whether the call of l is known to create the name of l exclusively.
func (l *lookup) failsIfFound() bool {
	const exclusiveCreate = unix.O_CREAT | unix.O_EXCL
	if l.isOpening {
		return l.openFlags&exclusiveCreate == exclusiveCreate &&
			(l.entry.Stat.Kind == model.KindFile || path.Base(l.call.ReadPath()) == l.location.Name)
	}
	return path.Base(l.call.ReadCreatedPath()) == l.location.Name
}

// mayBeRenameTarget is false only if l is known not to look up the target of a rename.
func (l *lookup) mayBeRenameTarget() bool {
	if !l.call.IsKnown() || l.thread.IsRingWorker() {
		return true
	}
	if !l.call.IsRename() {
		return false
	}
	target := l.call.ReadRenameTarget()
	return target == "" || path.Base(target) == l.location.Name
}

func (l *lookup) isPathOpen() bool { return l.openFlags&(unix.O_PATH|unix.O_DIRECTORY) == unix.O_PATH }

func (s *server) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if header.NodeId == fusedev.PrivateDirectoryID {
		return s.lookupProbedNode(header, out)
	}
	if code := s.checkSquashedAccess(header, header.NodeId, fuse.X_OK); !code.Ok() {
		return code
	}
	request := lookup{thread: getThread(header), location: s.makeLocation(header.NodeId, name), startTime: clock.Now()}
	options, isAnswered := s.prepareLookup(&request)
	code := fuse.OK
	if !isAnswered {
		code = s.convertQueryError(header, s.fetchEntry(header, &request, options))
	}
	if code == fuse.EIO {
		code = s.protectMounts(&request)
	} else if code.Ok() && s.isRenameOfMovedFile(&request) {
		code, request.isRetry = statusStale, true
	}
	switch {
	case code == fuse.ENOENT && len(name) > keymap.MaxNameBytes:
		return fuse.Status(syscall.ENAMETOOLONG)
	case !code.Ok():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordFailedLookup(&request)
		s.threads.getState(request.thread).hasMissedName = code == fuse.ENOENT
		return code
	case request.entry.Stat.Kind == model.KindDirectory:
		return s.replyDirectory(&request, out)
	}
	replacesEntry := s.replyFile(&request, out)
	if replacesEntry && !isAnswered {
		s.expectRepetition(header, &request)
	}
	return fuse.OK
}

// expectRepetition precedes a reply to request that replaces the kernel's node, so that the kernel repeats the lookup.
// The result can serve that only if nothing but an OPEN can end the call. A later call with the same arguments would
// otherwise be taken for it, as after ENOTDIR.
func (s *server) expectRepetition(header *fuse.InHeader, request *lookup) {
	const otherOutcomes = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC | unix.O_NOATIME
	stat := &request.entry.Stat
	if stat.Kind != model.KindFile || !request.leadsToOpen() ||
		request.openFlags&otherOutcomes != 0 ||
		!isEvidentlyPermitted(s.getCredentials(header), stat.Attributes, fuse.R_OK) {
		return
	}
	names := strings.Split(request.call.ReadPath(), "/")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if open := s.threads.getState(request.thread).open; open != nil {
		open.isRepeatable = names[len(names)-1] == request.location.Name
	}
}

// answerLeasedLookup is a fusedev.CachedLookup for the most frequent request: the kernel's entry of a directory has
// expired, and nothing about it has changed.
func (s *server) answerLeasedLookup(header *fuse.InHeader, name string, out *fuse.EntryOut) (isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.entries[s.makeLocation(header.NodeId, name)]
	if known == nil || !known.isDirectory() || known.isDetached || !s.cachesEntries() || s.mayHaveQueuedCalls() {
		return false
	}
	stat, remaining := s.remote.UseLeasedDirectory(known.location)
	if remaining <= 0 || stat.Inode != known.stat.Inode || s.getNodeID(stat.Inode) != known.id {
		return false
	}
	found, state := known.getRef(), s.threads.getState(getThread(header))
	if state.foundDirectory.Inode == found.Inode && state.foundDirectory != found { // See hasFoundOtherName.
		return false
	}
	state.foundDirectory, state.foundFile, state.open = found, 0, nil
	known.stat = stat
	s.fillEntry(out, known, getThread(header))
	return true
}

// prepareLookup finds the system call of request if its name is probably a file, and returns what that call needs.
//
// After a reply with another node the kernel repeats the lookup, and it runs one such lookup of a name at a time. If
// each took a round trip, the opens of a popular file would starve. So isAnswered means that request has the entry of
// an earlier lookup of its call.
func (s *server) prepareLookup(request *lookup) (options remote.LookupOptions, isAnswered bool) {
	var cached protocol.FileRevision
	s.mutex.Lock()
	state, known := s.threads.getState(request.thread), s.entries[request.location]
	previous, isRecent := state.open, request.startTime-state.lookupTime < maxReplyDelay
	check := state.check
	request.isRetry = state.isRetrying()
	if request.isRetry && state.isOpening {
		request.isOpening, request.openFlags = true, state.openFlags
	}
	expectsFile := known != nil && !known.isDirectory() ||
		known == nil && !s.remote.ExpectsDirectory(request.location.Directory)
	if known != nil && known.isDirectory() && !known.isDetached {
		request.knownDirectory = known.getRef()
	}
	if known != nil && known.pages.isCached && !request.isRetry {
		cached = protocol.FileRevision{Inode: known.stat.Inode, Revision: known.stat.Revision}
	}
	s.mutex.Unlock()
	if expectsFile {
		request.readCall()
	}
	checkID, next := s.prepareEarlyCheck(request, check, expectsFile)
	if previous != nil && previous.isRepeatable && isRecent &&
		previous.call == request.call && previous.location == request.location {
		request.entry, request.hasInheritedChanges = previous.entry, previous.hasInheritedChanges
		return options, true
	}
	// Without an entry, an open with O_CREAT locks the directory, which must not wait for a check of the bucket.
	if flags := request.openFlags; request.leadsToOpen() && (flags&unix.O_CREAT == 0 || known != nil) {
		options.Open = &remote.OpenIntent{
			IsWriter: isWriting(flags), IsTruncating: flags&unix.O_TRUNC != 0,
			NeedsBytes: flags&(unix.O_WRONLY|unix.O_TRUNC) == 0, Cached: cached, CheckID: checkID,
		}
	}
	options.Next = next
	options.SkipsContent = request.call.IsKnown() && !request.isOpening
	options.NeedsContent = request.isRetry // That open cannot be retried if the file loses its name.
	return options, false
}

func (s *server) fetchEntry(header *fuse.InHeader, request *lookup, options remote.LookupOptions) error {
	err := s.runAtName(header.NodeId, request.location.Name, nil, func(location model.Location) (err error) {
		request.entry, err = s.session.LookupName(location, options)
		if plain, isFound := s.findPlainName(location, err); isFound {
			location = plain
			request.entry, err = s.session.LookupName(location, options)
		}
		request.location = location
		return err
	})
	if err != nil {
		return err
	}
	stat := &request.entry.Stat
	if (stat.Kind == model.KindFile || stat.Kind == model.KindSymlink) && !request.call.IsKnown() {
		request.readCall()
	}
	// The kernel would answer EEXIST by itself, although an object client can have deleted the key.
	if stat.Kind != model.KindDirectory && !options.PrecedesCreate && request.failsIfFound() {
		return s.fetchEntry(header, request, remote.LookupOptions{PrecedesCreate: true})
	}
	s.aliases.recordName(request.location, stat.Inode)
	request.hasInheritedChanges = stat.Kind == model.KindFile &&
		s.session.AddInheritedChanges(stat, s.newInheritanceCheck(request.thread, stat.Inode))
	request.mayMount = request.call.IsMount() ||
		stat.Kind == model.KindFile && (request.isPathOpen() || !request.call.IsKnown()) && request.thread.MayMount()
	return nil
}

// recordFailedLookup precedes an error. If the kernel has an entry, it drops that and repeats the lookup. After ENOENT
// an open with O_CREAT goes on too. It requires s.mutex.
func (s *server) recordFailedLookup(request *lookup) {
	state, known := s.threads.getState(request.thread), s.entries[request.location]
	state.foundFile, state.open = 0, nil
	state.isOpening, state.openFlags = request.isOpening, request.openFlags
	if request.isRetry {
		state.expectRetry()
	}
	if known == nil || known.isDetached || state.foundDirectory.Location == request.location {
		state.foundDirectory = model.FileRef{}
	}
	if known == nil || known.isDetached || state.foundSharedFile.Location == request.location {
		state.foundSharedFile = model.FileRef{}
	}
	if known != nil {
		known.isDetached = true
	}
}

// replyFile reports whether the kernel probably has another node at that name.
func (s *server) replyFile(request *lookup, out *fuse.EntryOut) (replacesEntry bool) {
	stat, thread := &request.entry.Stat, request.thread
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceOutdatedNumber(stat)
	previous := s.entries[request.location]
	selected := s.findMountPoint(request)
	describesName := selected == nil || selected.useCount == 0
	switch {
	case selected != nil:
		s.keepMountPoint(selected, stat, thread)
	case stat.Kind == model.KindFile && request.isPathOpen() && !s.config.SharesOpens:
		selected = s.reserveNode(request.location, stat, thread)
	default:
		selected = s.selectFileNode(request.location, stat, thread, request.isRetry || request.hasInheritedChanges)
	}
	if request.mayMount {
		selected.mount.recordLookup(request)
	}
	state := s.threads.getState(thread)
	state.foundDirectory, state.foundFile, state.open = model.FileRef{}, 0, nil
	if s.config.SharesOpens {
		state.foundSharedFile = model.FileRef{Location: request.location, Inode: stat.Inode}
	}
	if describesName {
		state.foundFile, state.lookupTime = selected.id, clock.Now()
	}
	if describesName && request.leadsToOpen() {
		state.open = new(*request)
	}
	s.fillEntry(out, selected, thread)
	return previous != nil && previous != selected
}

func (s *server) replyDirectory(request *lookup, out *fuse.EntryOut) fuse.Status {
	stat, thread := &request.entry.Stat, request.thread
	found := model.FileRef{Location: request.location, Inode: stat.Inode}
	if found != request.knownDirectory {
		if s.isCreateAtMovedDirectory(found, thread) {
			return fuse.Status(syscall.EEXIST)
		}
		s.followReplacedDirectory(found)
		s.pruneMovedDirectory(found)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getNodeID(stat.Inode) == fuse.FUSE_ROOT_ID {
		return fuse.Status(syscall.ELOOP) // Another host has moved the mounted subdirectory below a former child.
	}
	state := s.threads.getState(thread)
	if s.hasFoundOtherName(request, found) && thread.MayBeRenaming() {
		request.isRetry = true
		s.recordFailedLookup(request)
		return statusStale
	}
	state.foundDirectory, state.foundFile, state.open = found, 0, nil
	state.check.recordDirectoryReply(request)
	s.fillEntry(out, s.selectDirectoryNode(found.Location, stat), thread)
	return fuse.OK
}

// hasFoundOtherName reports whether the call of request can have found a directory under another name before. Those
// can be the source and the target of a rename that another host has just made, and the kernel would report success
// without a request. It requires s.mutex.
func (s *server) hasFoundOtherName(request *lookup, found model.FileRef) bool {
	previous := s.threads.getState(request.thread).foundDirectory
	if previous.Inode == found.Inode {
		return previous.Location != found.Location
	}
	known := s.nodes[s.getNodeID(found.Inode)]
	if known == nil || known.isDetached || known.location == found.Location ||
		known.location.Directory != found.Location.Directory {
		return false
	}
	mayHaveUsedEntry := !known.entry.hasRefusedMove && request.startTime < known.entry.deadline+maxReplyDelay
	known.entry.hasRefusedMove = true // The retry uses no cached entry.
	return mayHaveUsedEntry
}

// isRenameOfMovedFile is hasFoundOtherName for a file with shared opens, whose names lead to one node. A rename between
// two hard links must succeed, so the earlier name of a file with several is looked up again.
func (s *server) isRenameOfMovedFile(request *lookup) bool {
	stat := &request.entry.Stat
	if !s.config.SharesOpens || stat.Kind != model.KindFile {
		return false
	}
	s.mutex.Lock()
	previous := s.threads.getState(request.thread).foundSharedFile
	s.mutex.Unlock()
	if previous.Inode != stat.Inode || previous.Location == request.location || !request.mayBeRenameTarget() {
		return false
	}
	if stat.ExtraLinkCount == 0 {
		return true
	}
	source, err := s.session.LookupName(previous.Location, remote.LookupOptions{SkipsContent: true})
	return err != nil || source.Stat.Inode != stat.Inode
}

// fillEntry is the source of every entry that the kernel gets. It requires s.mutex.
func (s *server) fillEntry(out *fuse.EntryOut, target *node, thread caller.Thread) {
	target.lookupCount++
	s.recency.MoveToFront(target.element)
	out.NodeId = target.id
	attributeTimeout, leaseTime := s.fillReply(&out.Attr, target, thread)
	out.SetAttrTimeout(attributeTimeout)
	if leaseTime > 0 {
		out.SetEntryTimeout(s.grantEntryTimeout(target, leaseTime, thread))
	}
}

// fillReply describes target to thread. It returns how long the kernel may cache that, and how long the lease of a
// directory lasts. It requires s.mutex.
func (s *server) fillReply(out *fuse.Attr, target *node, thread caller.Thread) (timeout, leaseTime time.Duration) {
	switch {
	case target.isDirectory():
		leaseTime = s.applyDirectoryLease(target)
		if !target.needsEntryChangeTime {
			timeout = leaseTime
		}
	case !target.hasChanged.Load():
		timeout = fileAttributeTimeout
	}
	target.kernel.recordReply(&target.stat, thread)
	target.fillAttributes(out, &target.stat)
	return timeout, leaseTime
}
