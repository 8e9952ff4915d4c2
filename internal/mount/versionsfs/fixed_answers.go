package versionsfs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// The requests in this file have a fixed answer for the nodes of this package. None may be ENOSYS, after which the
// kernel would stop sending that request for any node.

const statusNoLocks = fuse.Status(syscall.ENOLCK)

func (fs *fileSystem) SetAttr(cancel <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.SetAttr(cancel, input, out)
}

func (fs *fileSystem) Mknod(cancel <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Mknod(cancel, input, name, out)
}

func (fs *fileSystem) Mkdir(cancel <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Mkdir(cancel, input, name, out)
}

func (fs *fileSystem) Unlink(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isOwnNode(header.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Unlink(cancel, header, name)
}

func (fs *fileSystem) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isOwnNode(header.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Rmdir(cancel, header, name)
}

func (fs *fileSystem) Rename(cancel <-chan struct{}, input *fuse.RenameIn, source, target string) fuse.Status {
	// An entry of that name would hide the histories, and could pass for them.
	if isOwnNode(input.NodeId) || isOwnNode(input.Newdir) || target == protocol.VersionsDirectoryName {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Rename(cancel, input, source, target)
}

func (fs *fileSystem) Link(cancel <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if isOwnNode(input.NodeId) || isOwnNode(input.Oldnodeid) {
		return fuse.EXDEV
	}
	return fs.RawFileSystem.Link(cancel, input, name, out)
}

func (fs *fileSystem) Symlink(
	cancel <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	if isOwnNode(header.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Symlink(cancel, header, target, name, out)
}

func (fs *fileSystem) Create(
	cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut,
) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Create(cancel, input, name, out)
}

func (fs *fileSystem) Tmpfile(cancel <-chan struct{}, input *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.Tmpfile(cancel, input, out)
}

func (fs *fileSystem) SetXAttr(cancel <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.SetXAttr(cancel, input, name, value)
}

func (fs *fileSystem) RemoveXAttr(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isOwnNode(header.NodeId) {
		return fuse.EROFS
	}
	return fs.RawFileSystem.RemoveXAttr(cancel, header, name)
}

func (fs *fileSystem) GetXAttr(
	cancel <-chan struct{}, header *fuse.InHeader, name string, value []byte,
) (uint32, fuse.Status) {
	if isOwnNode(header.NodeId) {
		return fs.getReport(header, name, value)
	}
	return fs.RawFileSystem.GetXAttr(cancel, header, name, value)
}

func (fs *fileSystem) ListXAttr(cancel <-chan struct{}, header *fuse.InHeader, names []byte) (uint32, fuse.Status) {
	if isOwnNode(header.NodeId) {
		return 0, fuse.OK
	}
	return fs.RawFileSystem.ListXAttr(cancel, header, names)
}

func (fs *fileSystem) GetLk(cancel <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if isOwnNode(input.NodeId) {
		return statusNoLocks
	}
	return fs.RawFileSystem.GetLk(cancel, input, out)
}

func (fs *fileSystem) SetLk(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if isOwnNode(input.NodeId) {
		return statusNoLocks
	}
	return fs.RawFileSystem.SetLk(cancel, input)
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if isOwnNode(input.NodeId) {
		return statusNoLocks
	}
	return fs.RawFileSystem.SetLkw(cancel, input)
}

func (fs *fileSystem) Flush(cancel <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.Flush(cancel, input)
}

func (fs *fileSystem) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.Fsync(cancel, input)
}

func (fs *fileSystem) FsyncDir(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.OK
	}
	return fs.RawFileSystem.FsyncDir(cancel, input)
}

func (fs *fileSystem) CopyFileRange(cancel <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if isOwnNode(input.NodeId) {
		return 0, fuse.EXDEV
	}
	return fs.RawFileSystem.CopyFileRange(cancel, input)
}

func (fs *fileSystem) Ioctl(
	cancel <-chan struct{}, input *fuse.IoctlIn, argument []byte, out *fuse.IoctlOut, result []byte,
) fuse.Status {
	if isOwnNode(input.NodeId) {
		return fuse.Status(syscall.ENOTTY)
	}
	return fs.RawFileSystem.Ioctl(cancel, input, argument, out, result)
}

func (fs *fileSystem) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	forwarded := *header
	if isOwnNode(header.NodeId) {
		forwarded.NodeId = fuse.FUSE_ROOT_ID
	}
	return fs.RawFileSystem.StatFs(cancel, &forwarded, out)
}
