package fusefs

import (
	"cmp"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// userNamespace is the only supported one. ENOTSUP for the others also makes ls stop asking for them.
const userNamespace = "user."

// getExtendedAttributes includes what the descriptor of the call has left to its next save.
func (fs *fileSystem) getExtendedAttributes(header *fuse.InHeader) ([]model.ExtendedAttribute, fuse.Status) {
	target := fs.copyNode(header.NodeId)
	if target.handle == nil {
		return fs.readExtendedAttributes(&target)
	}
	if conflictCopy, isFound := target.handle.FindDescribedCopy(getThread(header)); isFound {
		attributes, err := fs.client.GetExtendedAttributes(conflictCopy)
		return attributes, fs.convertError(err)
	}
	attributes, code := fs.readExtendedAttributes(&target)
	return target.handle.AddDeferredChanges(getThread(header), attributes), code
}

// readExtendedAttributes reads the file that now has the name, if another host has replaced it since the lookup.
func (fs *fileSystem) readExtendedAttributes(target *node) ([]model.ExtendedAttribute, fuse.Status) {
	ref, stat, followsLookup := target.getRef(), target.stat, target.followsLookup()
	if !stat.HasExtendedAttributes && (target.handle != nil || stat.Kind == model.KindDirectory) { // A call by descriptor has no lookup.
		var err error
		if stat.Kind == model.KindDirectory {
			stat, err = fs.getDirectoryStat(target)
		} else {
			stat, err = fs.client.GetStat(ref)
		}
		if code := fs.convertError(err); !code.Ok() && code != fuse.ENOENT {
			return nil, code
		}
	}
	for stat.HasExtendedAttributes {
		attributes, err := fs.client.GetExtendedAttributes(ref)
		if code := fs.convertError(err); code != fuse.ENOENT || !followsLookup {
			return attributes, code
		}
		if stat, err = fs.client.LookupName(target.location); err != nil || stat.Inode == ref.Inode {
			return nil, cmp.Or(fs.convertError(err), fuse.ENOENT)
		}
		if getPermissions(stat.Attributes) != getPermissions(target.stat.Attributes) {
			return nil, statusStale // The kernel has to check those.
		}
		ref = model.FileRef{Location: target.location, Inode: stat.Inode}
	}
	return nil, fuse.OK
}

func copyValue(target, value []byte) (uint32, fuse.Status) {
	if copy(target, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (fs *fileSystem) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, target []byte) (uint32, fuse.Status) {
	if name == addressAttribute {
		return fs.encodeAddress(header.NodeId, target)
	}
	if !strings.HasPrefix(name, userNamespace) {
		return 0, fuse.ENOTSUP
	}
	if code := fs.checkSquashedAccess(header, header.NodeId, fuse.R_OK); !code.Ok() {
		return 0, code
	}
	attributes, code := fs.getExtendedAttributes(header)
	if !code.Ok() {
		return 0, code
	}
	for _, attribute := range attributes {
		if attribute.Name == name {
			return copyValue(target, attribute.Value)
		}
	}
	return 0, fuse.ENODATA
}

func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, target []byte) (uint32, fuse.Status) {
	attributes, code := fs.getExtendedAttributes(header)
	if !code.Ok() {
		return 0, code
	}
	var names []byte
	for _, attribute := range attributes {
		names = append(append(names, attribute.Name...), 0)
	}
	return copyValue(target, names)
}

func (fs *fileSystem) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.changeExtendedAttribute(&input.InHeader, &protocol.AttributeChange{
		Attribute:  model.ExtendedAttribute{Name: name, Value: value},
		MustCreate: input.Flags&unix.XATTR_CREATE != 0, MustReplace: input.Flags&unix.XATTR_REPLACE != 0,
	})
}

func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.changeExtendedAttribute(header, &protocol.AttributeChange{Attribute: model.ExtendedAttribute{Name: name}, Remove: true})
}

func (fs *fileSystem) changeExtendedAttribute(header *fuse.InHeader, change *protocol.AttributeChange) fuse.Status {
	if !strings.HasPrefix(change.Attribute.Name, userNamespace) {
		return fuse.ENOTSUP
	}
	if code := fs.checkSquashedAccess(header, header.NodeId, fuse.W_OK); !code.Ok() {
		return code
	}
	followsLookup := new(fs.copyNode(header.NodeId)).followsLookup()
	stat, err := fs.setAttributes(header, &protocol.SetAttributesRequest{Extended: change})
	code := fs.convertError(err)
	switch code {
	case fuse.OK:
		fs.replyAttributes(header, &stat, &fuse.AttrOut{})
	case fuse.ENOENT:
		if followsLookup && !change.Remove && !change.MustReplace { // It counts as set just before the file lost its name.
			return fuse.OK
		}
		return fuse.ENODATA
	case fuse.Status(unix.EFBIG):
		return fuse.Status(unix.ENOSPC)
	}
	return code
}
