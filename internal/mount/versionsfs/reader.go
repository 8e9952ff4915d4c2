package versionsfs

import (
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// blockBytes is the length of one call, and the memory that an open version keeps.
const blockBytes = 2 << 20

// reader is an open version. As on any file system, it keeps the rights of the user who opened it.
type reader struct {
	request protocol.ReadVersionRequest
	size    uint64

	mutex sync.Mutex
	// block holds the bytes at blockOffset.
	block       []byte
	blockOffset uint64
	// upcoming holds the blocks after it that have been requested ahead, by offset.
	upcoming map[uint64]*upcomingBlock
}

func (fs *fileSystem) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.Open(cancel, input, out)
	}
	if input.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		return fuse.EROFS
	}
	key := fs.getKey(input.NodeId)
	opened := &reader{size: key.version.Size}
	history := fs.makeHistory(&key, &input.InHeader)
	opened.request.Version = protocol.VersionRequest{History: history, Name: key.version.Name}
	opened.request.ETag = key.version.ETag
	_, err := fs.config.Gateway.ReadVersion(&opened.request)
	if err != nil {
		return fs.config.ConvertError(err)
	}
	out.Fh, out.OpenFlags = addDescription(fs, fs.readers, opened), fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (fs *fileSystem) Read(cancel <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.Read(cancel, input, buffer)
	}
	opened := getDescription(fs, fs.readers, input.Fh)
	byteCount, err := opened.readAt(fs, buffer[:input.Size], input.Offset)
	if status.Is(err, status.NotFound) { // ENOENT is no error of read.
		err = status.Errorf(status.DataLoss, "an open version is gone: %v", err)
	}
	return fuse.ReadResultData(buffer[:byteCount]), fs.config.ConvertError(err)
}

func (r *reader) readAt(fs *fileSystem, buffer []byte, offset uint64) (byteCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for byteCount < len(buffer) && offset < r.size {
		if offset < r.blockOffset || offset >= r.blockOffset+uint64(len(r.block)) {
			start := offset - offset%blockBytes
			block, err := r.takeBlock(fs, start)
			if err != nil {
				return 0, err
			}
			r.block, r.blockOffset = block, start
		}
		copiedCount := copy(buffer[byteCount:], r.block[offset-r.blockOffset:])
		byteCount, offset = byteCount+copiedCount, offset+uint64(copiedCount)
	}
	return byteCount, nil
}

// fetchBlock does not require r.mutex.
func (r *reader) fetchBlock(gateway Gateway, offset uint64) ([]byte, error) {
	request := r.request
	request.Offset, request.Length = offset, min(blockBytes, r.size-offset)
	reply, err := gateway.ReadVersion(&request)
	if err != nil {
		return nil, err
	}
	return reply.Data, nil
}

// Lseek reports no holes.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.Lseek(cancel, input, out)
	}
	size := fs.getKey(input.NodeId).version.Size
	switch {
	case input.Offset >= size:
		return fuse.Status(syscall.ENXIO)
	case input.Whence == unix.SEEK_HOLE:
		out.Offset = size
	default:
		out.Offset = input.Offset
	}
	return fuse.OK
}

func (fs *fileSystem) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if !isOwnNode(input.NodeId) {
		fs.RawFileSystem.Release(cancel, input)
		return
	}
	removeDescription(fs, fs.readers, input.Fh)
}
