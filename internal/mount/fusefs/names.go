package fusefs

import (
	"cmp"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/client"
)

// newAttributes returns the attributes of an inode that header's caller creates in header's node.
func (fs *fileSystem) newAttributes(header *fuse.InHeader, kind model.Kind, mode uint32) model.Attributes {
	caller, now := fs.getCaller(header), time.Now().UnixNano()
	attributes := model.Attributes{Mode: mode & 0o7777, UID: caller.Uid, GID: caller.Gid, ModifyTime: now, AccessTime: now}
	if parent := fs.copyNode(header.NodeId).stat.Attributes; parent.Mode&syscall.S_ISGID != 0 {
		if attributes.GID = parent.GID; kind == model.KindDirectory {
			attributes.Mode |= syscall.S_ISGID
		}
	}
	return attributes
}

// recordEntryChange requires fs.mutex.
func (fs *fileSystem) recordEntryChange(parent uint64) {
	fs.nodes[parent].entryChangeTime = time.Now().UnixNano()
}

func (fs *fileSystem) replyCreated(header *fuse.InHeader, location model.Location, stat model.Stat, out *fuse.EntryOut) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.recordEntryChange(header.NodeId)
	fs.fillEntry(out, fs.selectNode(location, &stat, getThread(header), false), getThread(header))
}

func (fs *fileSystem) createEntry(header *fuse.InHeader, name string, request *protocol.CreateRequest, mode uint32, out *fuse.EntryOut) fuse.Status {
	if code := fs.checkSquashedEntryChange(header, header.NodeId, name); !code.Ok() {
		return code
	}
	request.Location, request.Attributes = fs.makeLocation(header.NodeId, name), fs.newAttributes(header, request.Kind, mode)
	stat, err := fs.client.CreateEntry(getThread(header), request)
	if err == nil {
		fs.replyCreated(header, request.Location, stat, out)
	}
	return fs.convertError(err)
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(&input.InHeader, name, &protocol.CreateRequest{Kind: model.KindDirectory}, input.Mode, out)
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(header, name, &protocol.CreateRequest{Kind: model.KindSymlink, SymlinkTarget: target}, 0o777, out)
}

// Mknod refuses devices, FIFOs and sockets, which no object can represent.
func (fs *fileSystem) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	header, location := &input.InHeader, fs.makeLocation(input.NodeId, name)
	if input.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	if code := fs.checkSquashedEntryChange(header, input.NodeId, name); !code.Ok() {
		return code
	}
	handle, err := fs.client.CreateFile(location, fs.newAttributes(header, model.KindFile, input.Mode), client.OpenOptions{Thread: getThread(header)})
	if err != nil {
		return fs.convertError(err)
	}
	defer handle.Release(0)
	if err = handle.Save(); err == nil {
		fs.replyCreated(header, location, handle.GetStat(), out)
	}
	return fs.convertError(err)
}

// Link refuses hard links: an inode is one object.
func (fs *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	symlink := fs.copyNode(header.NodeId)
	target, err := fs.client.ReadSymlink(symlink.getRef(), symlink.stat)
	if code := fs.convertError(err); code != fuse.ENOENT {
		return target, code
	}
	return nil, statusStale
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, name, false)
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, name, true)
}

func (fs *fileSystem) removeName(header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	if code := fs.checkSquashedEntryChange(header, header.NodeId, name); !code.Ok() {
		return code
	}
	location := fs.makeLocation(header.NodeId, name)
	fs.mutex.Lock()
	defer fs.beginDirectoryChange(fs.entries[location])()
	fs.mutex.Unlock()
	_, err := fs.client.RemoveEntry(getThread(header), &protocol.RemoveRequest{Location: location, IsDirectory: isDirectory})
	if err != nil {
		return fs.convertError(err)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.entries, location)
	fs.recordEntryChange(header.NodeId)
	return fuse.OK
}

func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, targetName string) fuse.Status {
	header := &input.InHeader
	if input.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	if code := cmp.Or(fs.checkSquashedEntryChange(header, input.NodeId, sourceName), fs.checkSquashedEntryChange(header, input.Newdir, targetName)); !code.Ok() {
		return code
	}
	source, target := fs.makeLocation(input.NodeId, sourceName), fs.makeLocation(input.Newdir, targetName)
	fs.mutex.Lock()
	moved := fs.entries[source]
	defer fs.beginDirectoryChange(moved)()
	defer fs.beginDirectoryChange(fs.entries[target])()
	fs.mutex.Unlock()
	if _, err := fs.client.RenameEntry(getThread(header), &protocol.RenameRequest{Source: source, Target: target, NoReplace: input.Flags != 0}); err != nil {
		return fs.convertError(err)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if delete(fs.entries, target); moved != nil && moved.lookupCount > 0 {
		fs.setEntry(target, moved)
	}
	fs.recordEntryChange(input.NodeId)
	fs.recordEntryChange(input.Newdir)
	return fuse.OK
}
