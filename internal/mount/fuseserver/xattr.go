package fuseserver

import (
	"cmp"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// userNamespace is the only supported one. ENOTSUP for the others also makes ls stop asking for them.
const userNamespace = "user."

func (s *server) getExtendedAttributes(target *attributeTarget) ([]model.ExtendedAttribute, fuse.Status) {
	header := target.header
	if target.file != nil && !target.isByName {
		attributes, err := target.file.GetExtendedAttributes()
		return attributes, s.convertQueryError(header, err)
	}
	ref, stat := target.ref, target.stat
	if !stat.HasExtendedAttributes && stat.Kind == model.KindDirectory { // A call by descriptor has no lookup.
		var err error
		stat, err = s.getDirectoryStat(&target.nodeView, getThread(header))
		if remote.IgnoreGone(err) != nil {
			return nil, s.convertQueryError(header, err)
		}
	}
	for stat.HasExtendedAttributes {
		attributes, err := s.session.GetExtendedAttributes(ref)
		if !remote.IsGone(err) || !target.isByName {
			return attributes, s.convertQueryError(header, err)
		}
		// Another host has replaced the file since the lookup.
		if stat, err = s.lookupStat(ref.Location); err != nil || stat.Inode == ref.Inode {
			return nil, cmp.Or(s.convertQueryError(header, err), fuse.ENOENT)
		}
		if getPermissions(stat.Attributes) != getPermissions(target.stat.Attributes) {
			return nil, statusStale // The kernel has to check those.
		}
		ref.Inode = stat.Inode
	}
	return nil, fuse.OK
}

func copyValue(target, value []byte) (uint32, fuse.Status) {
	if copy(target, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (s *server) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, target []byte) (uint32, fuse.Status) {
	if name == addressAttribute {
		return s.encodeAddress(header.NodeId, target)
	}
	if !strings.HasPrefix(name, userNamespace) {
		return 0, fuse.ENOTSUP
	}
	if code := s.checkSquashedAccess(header, header.NodeId, fuse.R_OK); !code.Ok() {
		return 0, code
	}
	if isSyncAttribute(name) {
		return s.getSyncAttribute(header, name, target)
	}
	subject := s.findAttributeTarget(header)
	attributes, code := s.getExtendedAttributes(subject)
	for _, attribute := range attributes {
		if attribute.Name != name {
			continue
		}
		err := s.checkDescriptorAccess(subject, fuse.R_OK) // It follows the read, so it sees each earlier chmod.
		if err != nil {
			return 0, s.convertError(err)
		}
		return copyValue(target, attribute.Value)
	}
	return 0, cmp.Or(code, fuse.ENODATA)
}

func (s *server) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, target []byte) (uint32, fuse.Status) {
	attributes, code := s.getExtendedAttributes(s.findAttributeTarget(header))
	if !code.Ok() {
		return 0, code
	}
	var names []byte
	for _, attribute := range attributes {
		names = append(append(names, attribute.Name...), 0)
	}
	return copyValue(target, names)
}

func (s *server) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return s.changeExtendedAttribute(&input.InHeader, &protocol.AttributeChange{
		Attribute:  model.ExtendedAttribute{Name: name, Value: value},
		MustCreate: input.Flags&unix.XATTR_CREATE != 0, MustReplace: input.Flags&unix.XATTR_REPLACE != 0,
	})
}

func (s *server) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if finishLockProbe(header) {
		return fuse.ENOTSUP
	}
	change := &protocol.AttributeChange{Attribute: model.ExtendedAttribute{Name: name}, Remove: true}
	return s.changeExtendedAttribute(header, change)
}

func (s *server) changeExtendedAttribute(header *fuse.InHeader, change *protocol.AttributeChange) fuse.Status {
	if !strings.HasPrefix(change.Attribute.Name, userNamespace) {
		return fuse.ENOTSUP
	}
	if isSyncAttribute(change.Attribute.Name) {
		return fuse.EPERM
	}
	if code := s.checkSquashedAccess(header, header.NodeId, fuse.W_OK); !code.Ok() {
		return code
	}
	target := s.findChangedTarget(header)
	err := s.checkDescriptorAccess(target, fuse.W_OK)
	if err != nil {
		return s.convertError(err)
	}
	stat, err := s.setAttributes(target, &protocol.SetAttributesRequest{Extended: change})
	code := s.convertError(err)
	switch code {
	case fuse.OK:
		s.replyAttributes(header, &stat, &fuse.AttrOut{})
	case fuse.ENOENT:
		if target.isByName && !change.Remove && !change.MustReplace {
			return fuse.OK // It counts as set just before the file lost its name.
		}
		return fuse.ENODATA
	case fuse.Status(unix.EFBIG):
		return fuse.Status(unix.ENOSPC)
	}
	return code
}
