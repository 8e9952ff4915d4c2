package fuseserver

import (
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// fileAttributeTimeout covers the system call whose lookup fetched the attributes, and delays
	// only what an open handle sees of other hosts' appends.
	fileAttributeTimeout   = session.RefreshInterval
	preferredTransferBytes = 128 << 10
)

var typeByKind = [...]uint32{
	model.KindFile: syscall.S_IFREG, model.KindDirectory: syscall.S_IFDIR, model.KindSymlink: syscall.S_IFLNK,
	model.KindFIFO: syscall.S_IFIFO, model.KindSocket: syscall.S_IFSOCK,
}

// fillAttributes presents stat with the identity of n.
func (n *node) fillAttributes(out *fuse.Attr, stat *model.Stat) {
	attributes := stat.GetShownAttributes()
	*out = fuse.Attr{
		Ino: n.number, Mode: typeByKind[stat.Kind] | attributes.Mode,
		Size: stat.Size, Blocks: (stat.Size + 511) / 512, Blksize: preferredTransferBytes,
		Nlink: 1 + uint32(stat.ExtraLinkCount), Owner: fuse.Owner{Uid: attributes.UID, Gid: attributes.GID},
	}
	modifyTime, changeTime := attributes.ModifyTime, stat.ChangeTime
	if n.entryChangeTime > changeTime { // The gateway updates a directory's times lazily.
		modifyTime, changeTime = n.entryChangeTime, n.entryChangeTime
	}
	out.Atime, out.Atimensec = splitTime(attributes.AccessTime)
	out.Mtime, out.Mtimensec = splitTime(modifyTime)
	out.Ctime, out.Ctimensec = splitTime(changeTime)
}

func splitTime(unixNanoseconds int64) (seconds uint64, nanoseconds uint32) {
	moment := time.Unix(0, unixNanoseconds)
	return uint64(moment.Unix()), uint32(moment.Nanosecond())
}

// clampTime returns the nearest time that Unix nanoseconds can hold.
func clampTime(moment time.Time) int64 {
	return max(int64(moment.Sub(time.Unix(0, 0))), -math.MaxInt64)
}

func (s *server) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	header := &input.InHeader
	s.mutex.Lock()
	target, state := s.nodes[input.NodeId], s.threads.getState(getThread(header))
	view, hasLookup := target.newView(), state.hasFound(target.id)
	// The open that follows a retried lookup needs the size of that lookup.
	isCurrent := clock.Now()-target.kernel.replyTime <= fileAttributeTimeout || hasLookup && state.isRetrying()
	s.mutex.Unlock()

	stat, err := view.stat, error(nil)
	switch {
	case stat.Kind == model.KindDirectory:
		stat, err = s.getDirectoryStat(&view, getThread(header))
		if err == nil {
			s.refreshEntryChangeTime(view.id)
		}
	case recordSizeProbe(header):
	case view.file != nil:
		return s.describeOpenNode(input, target, &view.stat, hasLookup, out)
	case !isCurrent:
		stat, err = s.session.GetStat(view.ref)
		if err == nil && hasLookup {
			s.session.AddInheritedChanges(&stat, s.newInheritanceCheck(getThread(header), stat.Inode))
		}
	}
	if remote.IsGone(err) {
		s.replyAttributes(header, &view.stat, out)
		out.Nlink = 0
		return fuse.OK
	}
	if err == nil {
		s.replyAttributes(header, &stat, out)
	}
	return s.convertQueryError(header, err)
}

// replyAttributes answers with stat, or with the snapshot of the node's handle if it is open.
func (s *server) replyAttributes(header *fuse.InHeader, stat *model.Stat, out *fuse.AttrOut) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target, thread := s.nodes[header.NodeId], getThread(header)
	switch {
	case target.isDirectory():
		target.stat = *stat
	case target.shown != nil:
		target.describeHandle()
	case target.useCount == 0 && stat.Kind == target.stat.Kind && stat.Inode == target.stat.Inode:
		s.updateFileStat(target, stat, thread)
	}
	timeout, _ := s.fillReply(&out.Attr, target, thread)
	out.SetTimeout(timeout)
	if target.shown != nil && target.shown.file.GetStatus().IsUnlinked {
		out.Nlink = 0
	}
}

// describeOpenNode answers a GETATTR of target, which was open and had stat. With a handle that precedes a cached read
// or an lseek. Without one it is an fstat, a stat or a permission check, which must not fail because the handle is
// fenced. It does fail if the size could be older than the caller's lock.
func (s *server) describeOpenNode(
	input *fuse.GetAttrIn, target *node, stat *model.Stat, hasLookup bool, out *fuse.AttrOut,
) fuse.Status {
	header, hasHandle := &input.InHeader, input.Flags()&fuse.FUSE_GETATTR_FH != 0
	opened := s.selectDescription(input, target)
	if opened == nil {
		s.replyAttributes(header, stat, out)
		return fuse.OK
	}
	user := newCaller(header, 0)
	hasNewLock := opened.file.HasNewLock(user)
	if !hasHandle && hasLookup && (!hasNewLock || isPathCall(header, target.number)) {
		user = session.Caller{} // A stat by name is no use of the handle.
	}
	err := opened.file.Refresh(user)
	lacksAdvance := hasNewLock && !hasLookup && !status.Is(err, status.Fenced)
	if err != nil && (hasHandle || lacksAdvance || remote.IsOutcomeUnknown(err)) {
		return s.convertError(opened.recordFencing(header, err))
	}
	isAnswered, err := s.describeOtherRevision(input, opened, hasLookup, out)
	if isAnswered || err != nil {
		return s.convertQueryError(header, err)
	}
	// The lseek of a direct description reads no page, and needs the kernel to keep this reply.
	if !hasHandle || !opened.isDirect {
		s.dropForeignPages(target, getThread(header))
	}
	s.announceNode(header, (*node).lacksAdvance) // The kernel discards the reply if it applies another thread's first.
	s.replyAttributes(header, stat, out)
	return fuse.OK
}

// isDescriptorCall reports whether the caller of header is known to name a descriptor with the st_ino number. FUSE
// does not tell fstat from stat, or fchmod from chmod. Only a thread that has just looked the node up is in doubt.
func isDescriptorCall(header *fuse.InHeader, number uint64) bool {
	call := getThread(header).ReadCall()
	return call.NamesDescriptorOf(number)
}

// isPathCall reports whether the caller of header is known not to name a descriptor with the st_ino number.
func isPathCall(header *fuse.InHeader, number uint64) bool {
	call := getThread(header).ReadCall()
	return call.IsKnown() && !call.NamesDescriptorOf(number)
}

// An open through a bind-mounted file or /proc/self/fd has no lookup, so it cannot be sent to another node. If its
// node shows another handle, it gets a secondary description, with direct I/O. The kernel passes the attributes of
// that to the caller, and must not keep them.

// describeOtherRevision answers a GETATTR unless that is about the handle that the node shows: one of a secondary
// description, or a stat by path without a lookup, which describes the newest revision.
func (s *server) describeOtherRevision(
	input *fuse.GetAttrIn, opened *description, hasLookup bool, out *fuse.AttrOut,
) (isAnswered bool, err error) {
	target, stat := opened.node, opened.file.GetStat()
	hasHandle, isNewest := input.Flags()&fuse.FUSE_GETATTR_FH != 0, false
	if !hasHandle && !hasLookup && stat.Revision < opened.file.GetStatus().NewestRevision {
		if call := getThread(&input.InHeader).ReadCall(); call.GetDescriptor() == unix.AT_FDCWD {
			newest, err := s.session.GetStat(opened.file.GetFileRef())
			if remote.IsOutcomeUnknown(err) {
				return false, err
			}
			if err == nil {
				stat, isNewest = newest, true
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSecondary := !target.isShowingFile(opened.file)
	if !isSecondary && !isNewest {
		return false, nil
	}
	target.kernel.permissions.recordReply(stat.GetShownAttributes())
	target.fillAttributes(&out.Attr, &stat)
	// The kernel must keep the size for lseek, and a larger one for mmap. The next cached read restores it.
	if hasHandle || isSecondary && stat.Size >= target.stat.Size {
		target.kernel.size.includeSize(stat.Size)
	} else {
		s.invalidateAttributes(target)
	}
	return true, nil
}
