package chunk

import (
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

const (
	// minDirectBytes is the size from which direct I/O saves CPU; see journal/chunks.md.
	minDirectBytes  = 512 << 10
	directAlignment = 4096
)

var alignedBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, chunkref.MaxSize+directAlignment)
	return new(buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:])
}}

// writeDirect writes the whole blocks of data to the empty file with O_DIRECT, and returns the
// remaining bytes: all of them on a file system without direct I/O.
func writeDirect(file vfs.File, data []byte) ([]byte, error) {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return data, nil
	}
	buffer := alignedBuffers.Get().(*[]byte)
	defer alignedBuffers.Put(buffer)
	byteCount := copy(*buffer, data[:len(data)/directAlignment*directAlignment])
	if _, err := file.Write((*buffer)[:byteCount]); err != nil {
		return nil, err
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	return data[byteCount:], err
}
