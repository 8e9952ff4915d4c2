package fusefs

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const preferredTransferBytes = 128 << 10

var typeByKind = [...]uint32{
	model.KindFile: syscall.S_IFREG, model.KindDirectory: syscall.S_IFDIR, model.KindSymlink: syscall.S_IFLNK,
	model.KindFIFO: syscall.S_IFIFO, model.KindSocket: syscall.S_IFSOCK,
}

func (n *node) fillAttributes(out *fuse.Attr) {
	stat, attributes := &n.stat, &n.stat.Attributes
	*out = fuse.Attr{
		Ino: n.number, Size: stat.Size, Blocks: (stat.Size + 511) / 512, Blksize: preferredTransferBytes,
		Mode: typeByKind[stat.Kind] | attributes.Mode, Nlink: 1 + uint32(stat.ExtraLinkCount), Owner: fuse.Owner{Uid: attributes.UID, Gid: attributes.GID},
	}
	out.Atime, out.Atimensec = splitTime(attributes.AccessTime)
	out.Mtime, out.Mtimensec = splitTime(attributes.ModifyTime)
	out.Ctime, out.Ctimensec = splitTime(stat.ChangeTime)
	if n.entryChangeTime > stat.ChangeTime { // the gateway updates a directory's times lazily
		out.Mtime, out.Mtimensec = splitTime(n.entryChangeTime)
		out.Ctime, out.Ctimensec = out.Mtime, out.Mtimensec
	}
}

func splitTime(unixNanoseconds int64) (seconds uint64, nanoseconds uint32) {
	moment := time.Unix(0, unixNanoseconds)
	return uint64(moment.Unix()), uint32(moment.Nanosecond())
}

// clampTime returns the nearest time that Unix nanoseconds can hold.
func clampTime(moment time.Time) int64 {
	return max(int64(moment.Sub(time.Unix(0, 0))), -math.MaxInt64)
}

func (fs *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	target := fs.copyNode(input.NodeId)
	stat, err := target.stat, error(nil)
	switch {
	case stat.Kind == model.KindDirectory:
		if stat, err = fs.getDirectoryStat(&target); err == nil && target.mayBeInStat(getThread(&input.InHeader)) {
			fs.refreshEntryChangeTime(input.NodeId)
		}
	case recordSizeProbe(&input.InHeader):
	case target.handle != nil:
		handle := fs.selectHandle(input, &target)
		if err = refreshHandle(input, handle); err == nil && fs.replySecondaryAttributes(input, &target, handle, out) {
			return fuse.OK
		}
		if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
			err = fs.getDescription(input.Fh()).recordFencing(&input.InHeader, err)
		}
		// The lseek of a direct description reads no page, and needs the kernel to keep this reply.
		if input.Flags()&fuse.FUSE_GETATTR_FH == 0 || !fs.getDescription(input.Fh()).isDirect {
			fs.dropSecondaryPages(&input.InHeader)
			target.copies.awaitPageDrops()
		}
		fs.announceNode(&input.InHeader, (*node).lacksAdvance) // The kernel discards the reply if it applies another thread's first.
	case clock.Now()-target.replyTime > fileAttributeTimeout && target.getPreparedOpen(getThread(&input.InHeader)) == nil:
		stat, err = fs.client.GetStat(target.getRef())
	}
	code := fs.convertError(err)
	if code == fuse.ENOENT {
		fs.replyAttributes(&input.InHeader, &target.stat, out)
		out.Nlink = 0
		return fuse.OK
	}
	if code.Ok() {
		fs.replyAttributes(&input.InHeader, &stat, out)
	}
	return code
}

// replyAttributes answers with stat, or with the snapshot of the node's handle if it is open.
func (fs *fileSystem) replyAttributes(header *fuse.InHeader, stat *model.Stat, out *fuse.AttrOut) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target, thread := fs.nodes[header.NodeId], getThread(header)
	out.SetTimeout(target.getFileTimeout())
	switch {
	case stat.Kind == model.KindDirectory:
		target.stat = *stat
		out.SetTimeout(fs.applyDirectoryLease(target))
	case target.handle != nil:
		target.describeHandle()
	case target.useCount == 0 && stat.Kind == target.stat.Kind:
		fs.updateFileStat(target, stat, thread)
	}
	target.recordReply(thread)
	if target.fillAttributes(&out.Attr); target.handle != nil && target.handle.IsUnlinked() {
		out.Nlink = 0
	}
}

func (fs *fileSystem) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if code := fs.checkSquashedChange(input); !code.Ok() {
		return code
	}
	target := fs.copyNode(input.NodeId)
	stat, request, followsLookup := target.stat, newAttributeRequest(input, &target.stat), target.followsLookup()
	var err error
	if size, isSet := input.GetSize(); isSet {
		stat, err = fs.truncateFile(input, &target, size)
	} else if input.Valid&fuse.FATTR_MTIME_NOW != 0 && !needsOwnership(input) {
		err = fs.checkTouch(&input.InHeader, &target)
	}
	switch {
	case err != nil || request.Mask == 0 && input.Valid&fuse.FATTR_SIZE != 0:
	case needsOwnership(input):
		stat, err = fs.setAttributesAsOwner(&input.InHeader, &target, request)
	default:
		stat, err = fs.setAttributes(&input.InHeader, request)
	}
	if followsLookup && fs.convertError(err) == fuse.ENOENT { // The change counts as made just before the file lost its name.
		stat, err = target.stat, nil
		request.Mask.Copy(&stat.Attributes, &request.Attributes)
	}
	if err == nil {
		if request.Mask&protocol.SetModifyTime != 0 && input.Valid&fuse.FATTR_MTIME_NOW != 0 {
			fs.client.ResumeProgress(target.stat.Inode)
		}
		fs.replyAttributes(&input.InHeader, &stat, out)
		if input.Valid&fuse.FATTR_SIZE != 0 {
			fs.recordTruncation(input.NodeId, out.Size)
		}
	}
	return fs.convertError(err)
}

// recordTruncation notes that the kernel takes size from the reply to a SETATTR, which it never discards.
func (fs *fileSystem) recordTruncation(id, size uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	target := fs.nodes[id]
	target.kernelSize = sizeBounds{size, size}
	target.copies.recordTruncation(size)
}

func newAttributeRequest(input *fuse.SetAttrIn, current *model.Stat) *protocol.SetAttributesRequest {
	request := &protocol.SetAttributesRequest{}
	if mode, isSet := input.GetMode(); isSet {
		request.Mask, request.Attributes.Mode = protocol.SetMode, mode
	} else if input.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		request = cmp.Or(newPrivilegeRemoval(current), request)
		request.ClearsPrivileges = true
	}
	if uid, isSet := input.GetUID(); isSet {
		request.Mask, request.Attributes.UID = request.Mask|protocol.SetUID, uid
	}
	if gid, isSet := input.GetGID(); isSet {
		request.Mask, request.Attributes.GID = request.Mask|protocol.SetGID, gid
	}
	// A truncation sets the modification time when it is saved.
	if moment, isSet := input.GetMTime(); isSet && input.Valid&fuse.FATTR_SIZE == 0 {
		request.Mask, request.Attributes.ModifyTime = request.Mask|protocol.SetModifyTime, clampTime(moment)
	}
	if moment, isSet := input.GetATime(); isSet {
		request.Mask, request.Attributes.AccessTime = request.Mask|protocol.SetAccessTime, clampTime(moment)
	}
	return request
}

// newPrivilegeRemoval returns the request that clears setuid and setgid, or nil if neither applies.
func newPrivilegeRemoval(stat *model.Stat) *protocol.SetAttributesRequest {
	mode := model.ClearPrivileges(stat.Attributes.Mode)
	if mode == stat.Attributes.Mode {
		return nil
	}
	return &protocol.SetAttributesRequest{Mask: protocol.SetMode, Attributes: model.Attributes{Mode: mode}, ClearsPrivileges: true}
}

// removePrivileges clears the bits that handle knows of at once, and those of a later chmod with its save.
func (fs *fileSystem) removePrivileges(header *fuse.InHeader, handle *client.Handle) (err error) {
	handle.RecordUnprivilegedWriter(model.MakeUser(header.Uid))
	if request := newPrivilegeRemoval(new(handle.GetStat())); request != nil {
		_, err = fs.setAttributes(header, request)
	}
	return err
}

// setAttributes applies request to the node of header.
func (fs *fileSystem) setAttributes(header *fuse.InHeader, request *protocol.SetAttributesRequest) (model.Stat, error) {
	request.User = model.MakeUser(header.Uid)
	fs.mutex.Lock()
	target := fs.nodes[header.NodeId]
	request.File = target.getRef()
	isDirectory := target.stat.Kind == model.KindDirectory
	handle := target.handle
	defer fs.beginDirectoryChange(target)()
	fs.mutex.Unlock()
	if handle != nil {
		if isApplied, err := handle.SetCopyAttributes(getThread(header), request); isApplied || err != nil {
			return handle.GetStat(), err
		}
	}
	for {
		stat, err := fs.client.SetAttributes(getThread(header), request)
		// A gateway follows a directory neither to another shard, nor after its forwarding record has ended.
		if !isDirectory || !status.Is(err, status.Stale) && !status.Is(err, status.NotFound) {
			return stat, err
		}
		moved, _, locateErr := fs.client.LocateDirectory(request.File.Inode)
		if locateErr != nil || moved == request.File.Location {
			return stat, err
		}
		request.File.Location = moved
	}
}

// truncateFile is ftruncate, which is published with the handle's next save, or truncate, which is
// published at once.
func (fs *fileSystem) truncateFile(input *fuse.SetAttrIn, target *node, size uint64) (stat model.Stat, err error) {
	caller, thread := newCaller(&input.InHeader, input.LockOwner), getThread(&input.InHeader)
	setSize := func(handle *client.Handle) error {
		if input.Valid&fuse.FATTR_KILL_SUIDGID != 0 || fs.isSquashed(&input.InHeader) {
			handle.RecordUnprivilegedWriter(model.MakeUser(input.Caller.Uid))
		}
		return handle.SetSize(caller, size)
	}
	if id, isSet := input.GetFh(); isSet {
		opened := fs.getDescription(id)
		caller.Owner = client.Owner(opened.convertOwner(input.LockOwner))
		err = opened.recordFencing(&input.InHeader, setSize(opened.handle))
		return opened.handle.GetStat(), err
	}
	truncate := func(handle *client.Handle) error {
		if err := setSize(handle); err != nil {
			return err
		}
		return handle.SaveAs(thread)
	}
	options := client.OpenOptions{Thread: thread, User: model.MakeUser(input.Caller.Uid), Write: true}
	if fs.client.SharesOpens() {
		stat, isDone, err := fs.truncateShared(target.id, options, truncate)
		if isDone {
			return stat, err
		}
	} else if target.handle != nil && target.isWritable && thread.IsSameProcess(target.handle.Opener()) {
		err = truncate(target.handle)
		return target.handle.GetStat(), err
	}
	return fs.truncateSeparately(target.getRef(), options, truncate)
}

// truncateSeparately calls truncate with a handle that no program has.
func (fs *fileSystem) truncateSeparately(
	ref model.FileRef, options client.OpenOptions, truncate func(*client.Handle) error,
) (model.Stat, error) {
	handle, err := fs.client.OpenFile(ref, nil, options)
	if err != nil {
		return model.Stat{}, err
	}
	defer handle.Release(0)
	err = truncate(handle)
	return handle.GetStat(), err
}
