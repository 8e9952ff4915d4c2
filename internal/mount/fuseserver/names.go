package fuseserver

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
)

// newAttributes returns the attributes of an inode that header's caller creates in header's node.
func (s *server) newAttributes(header *fuse.InHeader, kind model.Kind, mode uint32) model.Attributes {
	owner, now := s.getCredentials(header), time.Now().UnixNano()
	attributes := model.Attributes{
		Mode: mode & 0o7777, UID: owner.Uid, GID: owner.Gid, ModifyTime: now, AccessTime: now,
	}
	if parent := s.viewNode(header.NodeId).stat.Attributes; parent.Mode&syscall.S_ISGID != 0 {
		attributes.GID = parent.GID
		if kind == model.KindDirectory {
			attributes.Mode |= syscall.S_ISGID
		}
	}
	return attributes
}

// addName answers a request for which create adds name to header's node.
func (s *server) addName(
	header *fuse.InHeader, name string, out *fuse.EntryOut, create func(model.Location) (model.Stat, error),
) fuse.Status {
	if code := s.checkSquashedAccess(header, header.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	return s.convertError(s.runAtName(header.NodeId, name, header, func(location model.Location) error {
		stat, err := create(location)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordEntryChange(header.NodeId, stat.ChangeTime)
		if thread := getThread(header); stat.Kind == model.KindDirectory {
			s.fillEntry(out, s.selectDirectoryNode(location, &stat), thread)
		} else {
			s.fillEntry(out, s.selectFileNode(location, &stat, thread, false), thread)
		}
		return nil
	}))
}

func (s *server) createEntry(
	header *fuse.InHeader, name string, request *protocol.CreateRequest, mode uint32, out *fuse.EntryOut,
) fuse.Status {
	return s.addName(header, name, out, func(location model.Location) (model.Stat, error) {
		request.Location, request.Attributes = location, s.newAttributes(header, request.Kind, mode)
		return s.session.CreateEntry(newCaller(header, 0), request)
	})
}

func (s *server) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return s.createEntry(&input.InHeader, name, &protocol.CreateRequest{Kind: model.KindDirectory}, input.Mode, out)
}

func (s *server) Symlink(
	_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	request := &protocol.CreateRequest{Kind: model.KindSymlink, SymlinkTarget: target}
	return s.createEntry(header, name, request, 0o777, out)
}

// Mknod refuses devices, which a nodev mount could not use.
func (s *server) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	header := &input.InHeader
	kind := model.Kind(slices.Index(typeByKind[:], input.Mode&syscall.S_IFMT))
	if kind.IsSpecial() {
		return s.createEntry(header, name, &protocol.CreateRequest{Kind: kind}, input.Mode, out)
	}
	if kind != model.KindFile {
		return fuse.EPERM
	}
	return s.addName(header, name, out, func(location model.Location) (model.Stat, error) {
		creator, attributes := newCaller(header, 0), s.newAttributes(header, model.KindFile, input.Mode)
		file, err := s.session.CreateFile(creator, location, attributes, session.OpenOptions{})
		if err != nil {
			return model.Stat{}, err
		}
		defer file.Close()
		err = file.PublishDraft(creator)
		return file.GetStat(), err
	})
}

func (s *server) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	header, source := &input.InHeader, s.viewNode(input.Oldnodeid)
	if code := s.checkSquashedLink(header, &source.stat); !code.Ok() {
		return code
	}
	defer s.device.InvalidateAttributes(source.id) // The new name can have another node.
	s.mutex.Lock()
	defer s.prepareImpliedSave(header, s.nodes[source.id])()
	s.mutex.Unlock()
	return s.addName(header, name, out, func(location model.Location) (model.Stat, error) {
		return s.session.LinkFile(newCaller(header, 0), &protocol.LinkRequest{File: source.ref, Location: location})
	})
}

// prepareImpliedSave precedes a rename or a link of source, which first saves what its caller has stored to a mapping.
// source may be nil. It requires s.mutex and releases it meanwhile. The returned function does not require it.
func (s *server) prepareImpliedSave(header *fuse.InHeader, source *node) (finishSave func()) {
	if source == nil || source.isDirectory() {
		return func() {}
	}
	s.dropWriterPages(source.siblings.open, isAnyNode)
	return func() { s.announceAdvances(source, getThread(header)) }
}

func (s *server) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	symlink := s.viewNode(header.NodeId)
	target, err := s.session.ReadSymlink(symlink.ref, symlink.stat)
	if remote.IsGone(err) {
		return nil, statusStale
	}
	return target, s.convertQueryError(header, err)
}

func (s *server) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeName(header, name, false)
}

func (s *server) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return s.removeName(header, name, true)
}

func (s *server) removeName(header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	if code := s.checkSquashedAccess(header, header.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	location := s.makeLocation(header.NodeId, name)
	return s.convertError(s.runQueuedCall(header.NodeId, location, false, func() error {
		err := s.removeEntryAt(header, location, isDirectory)
		if plain, isFound := s.findPlainName(location, err); isFound {
			return s.removeEntryAt(header, plain, isDirectory)
		}
		return err
	}))
}

func (s *server) removeEntryAt(header *fuse.InHeader, location model.Location, isDirectory bool) error {
	s.mutex.Lock()
	defer s.beginEntryChange(s.entries[location], getThread(header))()
	s.mutex.Unlock()
	request := &protocol.RemoveRequest{
		Location: location, IsDirectory: isDirectory,
		RequiredOwner: s.getRequiredOwner(header, header.NodeId, location),
	}
	changeTime, err := s.session.RemoveEntry(newCaller(header, 0), request)
	if err != nil {
		return convertOwnerError(err, request.RequiredOwner)
	}
	s.aliases.recordVacatedName(location)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.entries, location)
	s.recordEntryChange(header.NodeId, changeTime)
	return nil
}

func (s *server) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, targetName string) fuse.Status {
	header := &input.InHeader
	if input.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	for _, directory := range [...]uint64{input.NodeId, input.Newdir} {
		if code := s.checkSquashedAccess(header, directory, fuse.W_OK|fuse.X_OK); !code.Ok() {
			return code
		}
	}
	return s.convertError(s.runAtName(input.Newdir, targetName, header, func(target model.Location) error {
		source := s.makeLocation(input.NodeId, sourceName)
		err := s.renameEntry(input, source, target)
		if plain, isFound := s.findPlainName(source, err); isFound {
			return s.renameEntry(input, plain, target)
		}
		return err
	}))
}

func (s *server) renameEntry(input *fuse.RenameIn, source, target model.Location) error {
	header := &input.InHeader
	s.mutex.Lock()
	moved, checkID := s.entries[source], s.takeRenameCheck(getThread(header), source)
	defer s.beginEntryChange(moved, getThread(header))()
	defer s.beginEntryChange(s.entries[target], getThread(header))()
	defer s.prepareImpliedSave(header, moved)()
	s.mutex.Unlock()
	request := &protocol.RenameRequest{
		Source: source, RequiredSourceOwner: s.getRequiredOwner(header, input.NodeId, source),
		Target: target, RequiredTargetOwner: s.getRequiredOwner(header, input.Newdir, target),
		NoReplace: input.Flags != 0, CheckID: checkID,
	}
	changeTime, err := s.session.RenameEntry(newCaller(header, 0), request)
	if err != nil {
		return convertOwnerError(err, max(request.RequiredSourceOwner, request.RequiredTargetOwner))
	}
	s.aliases.recordVacatedName(source)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.entries, target)
	if moved != nil && moved.lookupCount > 0 {
		s.setEntry(target, moved)
	}
	s.recordEntryChange(input.NodeId, changeTime)
	s.recordEntryChange(input.Newdir, changeTime)
	return nil
}
