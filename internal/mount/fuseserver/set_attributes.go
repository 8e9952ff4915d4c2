package fuseserver

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// attributeTarget is the subject of a call that reads or changes attributes.
type attributeTarget struct {
	nodeView
	header *fuse.InHeader
	// isByName means that the call has just found the file by its name. Otherwise it names a descriptor.
	isByName bool
}

func (s *server) findAttributeTarget(header *fuse.InHeader) *attributeTarget {
	s.mutex.Lock()
	target := &attributeTarget{nodeView: s.nodes[header.NodeId].newView(), header: header}
	target.isByName = s.threads.getState(getThread(header)).hasFound(target.id)
	s.mutex.Unlock()
	if target.isByName && target.file != nil {
		target.isByName = !isDescriptorCall(header, target.number)
	}
	return target
}

// findChangedTarget is findAttributeTarget for a change, which holds the lock of the kernel's inode.
func (s *server) findChangedTarget(header *fuse.InHeader) *attributeTarget {
	s.mutex.Lock()
	changed := s.nodes[header.NodeId]
	s.mutex.Unlock()
	changed.endAppendCall(appender{})
	return s.findAttributeTarget(header)
}

func (s *server) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if code := s.checkSquashedChange(input); !code.Ok() {
		return code
	}
	target := s.findChangedTarget(&input.InHeader)
	stat, request := target.stat, newAttributeRequest(input, &target.stat)
	size, truncates := input.GetSize()
	lease := s.remote.GetLease()
	var err error
	if input.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) != 0 && !truncates {
		s.writeBackStores(input.NodeId)
	}
	if truncates {
		stat, err = s.truncateFile(input, target, size)
	} else if input.Valid&fuse.FATTR_MTIME_NOW != 0 && !needsOwnership(input) {
		err = s.checkTouch(target)
	}
	switch {
	case err != nil || request.Mask == 0 && truncates:
	case needsOwnership(input):
		stat, err = s.setAttributesAsOwner(target, request)
	default:
		stat, err = s.setAttributes(target, request)
	}
	if target.isByName && remote.IsGone(err) {
		// A recovery ends every lease and directory, and the file keeps its name. The kernel then looks it up again.
		if status.Is(err, status.Stale) || s.remote.GetLease() != lease {
			return fuse.Status(syscall.ESTALE)
		}
		stat, err = target.stat, nil // The change counts as made just before the file lost its name.
		request.Mask.Copy(&stat.Attributes, &request.Attributes)
	}
	if err != nil {
		return s.convertError(err)
	}
	if request.Mask&protocol.SetModifyTime != 0 && input.Valid&fuse.FATTR_MTIME_NOW != 0 {
		s.session.ResumeProgress(target.stat.Inode)
	}
	if truncates {
		s.announceSize(input.NodeId, stat.Size)
	}
	s.replyAttributes(&input.InHeader, &stat, out)
	if truncates {
		s.recordTruncation(input.NodeId, out.Size)
	}
	return fuse.OK
}

// announceSize lets the reply to a truncation by name extend a shared handle that has only readers.
func (s *server) announceSize(id, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.nodes[id]; target.shown != nil && s.config.SharesOpens {
		target.stat.Size = size
	}
}

// recordTruncation notes that the kernel takes size from the reply to a SETATTR, which it never discards.
func (s *server) recordTruncation(id, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.nodes[id]
	target.kernel.size = sizeBounds{size, size}
	target.pages.copies.recordTruncation(size)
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
	return &protocol.SetAttributesRequest{
		Mask: protocol.SetMode, Attributes: model.Attributes{Mode: mode}, ClearsPrivileges: true,
	}
}

// removePrivileges clears the bits that file knows of at once, and those of a later chmod with its save.
func (s *server) removePrivileges(header *fuse.InHeader, file *session.File) (err error) {
	file.RecordUnprivilegedWriter(model.MakeUser(header.Uid))
	if request := newPrivilegeRemoval(new(file.GetStat())); request != nil {
		request.File = file.GetFileRef()
		_, err = file.SetAttributes(newCaller(header, 0), request)
	}
	return err
}

func (s *server) setAttributes(target *attributeTarget, request *protocol.SetAttributesRequest) (model.Stat, error) {
	changer := newCaller(target.header, 0)
	request.File, request.User = target.ref, changer.User
	if target.file != nil && !target.isByName {
		return target.file.SetAttributes(changer, request)
	}
	if target.stat.Kind != model.KindDirectory {
		return s.session.SetAttributes(changer, request)
	}
	s.mutex.Lock()
	defer s.beginDirectoryChange(s.nodes[target.id], getThread(target.header))()
	s.mutex.Unlock()
	for {
		stat, err := s.session.SetAttributes(changer, request)
		if !remote.IsGone(err) {
			return stat, err
		}
		// A gateway follows a directory neither to another shard, nor after its forwarding record has ended.
		moved, _, locateErr := s.remote.LocateDirectory(s.remote.NewCallContext(), request.File.Inode)
		if locateErr != nil || moved == request.File.Location {
			return stat, err
		}
		request.File.Location = moved
	}
}

// truncateFile is ftruncate, which is published with the handle's next save, or truncate, which is published at once.
func (s *server) truncateFile(input *fuse.SetAttrIn, target *attributeTarget, size uint64) (model.Stat, error) {
	truncater := newCaller(target.header, input.LockOwner)
	setSize := func(file *session.File) error {
		if input.Valid&fuse.FATTR_KILL_SUIDGID != 0 || s.isSquashed(target.header) {
			file.RecordUnprivilegedWriter(truncater.User)
		}
		return file.SetSize(truncater, size)
	}
	if id, isSet := input.GetFh(); isSet {
		opened := s.getDescription(id)
		truncater.LockOwner = opened.convertOwner(input.LockOwner)
		err := opened.recordFencing(target.header, setSize(opened.file))
		return opened.file.GetStat(), err
	}
	var err error
	file := target.file
	if file == nil || !target.isWritable || file.GetOpener() != truncater.Actor {
		checkAccess := func(attributes model.Attributes) error {
			if target.permissions.isCheckedByKernel(attributes) {
				return nil
			}
			return s.checkAccess(target.header, attributes, fuse.W_OK)
		}
		file, err = s.session.OpenFile(truncater, target.ref, session.OpenOptions{Write: true, CheckAccess: checkAccess})
		if err != nil {
			return model.Stat{}, err
		}
		defer file.Close()
	}
	s.mutex.Lock()
	truncated := s.nodes[target.id]
	s.mutex.Unlock()
	s.dropSiblingPages(truncated)
	err = setSize(file)
	if err == nil {
		err = file.PublishDraft(truncater)
	}
	if err == nil {
		err = file.RepeatSize(truncater, size)
		s.announceSiblingAdvances(truncated, getThread(target.header))
	}
	return file.GetStat(), err
}
