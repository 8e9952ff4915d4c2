package chunk

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// minDirectBytes is the size from which direct I/O saves CPU; see journal/decisions/chunks.md.
	minDirectBytes  = 128 << 10
	directAlignment = 4096
	// A node has at most transferCount writes of transferBytes in the disk's queue, because each sync
	// of the Raft log waits behind them.
	transferBytes = 512 << 10
	transferCount = 2
)

// transferBuffers holds the aligned buffers that no write is using.
type transferBuffers chan []byte

func newTransferBuffers(bufferCount, bufferBytes int) transferBuffers {
	buffers := make(transferBuffers, bufferCount)
	for range bufferCount {
		buffer := make([]byte, bufferBytes+directAlignment)
		buffers <- buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:][:bufferBytes]
	}
	return buffers
}

// ShortenDiskQueue limits the node's direct writes to a quarter of the usual bytes at a time. That speeds up the syncs
// of other nodes on the same disk, but lowers the throughput of a disk with a high latency. It must be called before
// the node runs. See journal/decisions/disk-queue.md.
func (s *Store) ShortenDiskQueue() { s.files.buffers = newTransferBuffers(1, transferBytes/2) }

// enableDirectIO reports false on a file system without direct I/O.
func enableDirectIO(file vfs.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// writeDirect writes data, trailer and zeros up to the end of a block.
func (b transferBuffers) writeDirect(file vfs.File, data, trailer []byte) (err error) {
	for len(trailer) > 0 && err == nil {
		buffer := <-b
		dataCount := copy(buffer, data)
		byteCount := dataCount + copy(buffer[dataCount:], trailer)
		data, trailer = data[dataCount:], trailer[byteCount-dataCount:]
		paddedCount := (byteCount + directAlignment - 1) / directAlignment * directAlignment
		clear(buffer[byteCount:paddedCount])
		_, err = file.Write(buffer[:paddedCount])
		b <- buffer
	}
	return err
}

// writeCached writes data through the page cache, at the pace of writeDirect. The caller syncs file.
func (b transferBuffers) writeCached(file vfs.File, data, trailer []byte) (err error) {
	for ; len(data) > transferBytes && err == nil; data = data[transferBytes:] {
		if _, err = file.Write(data[:transferBytes]); err == nil && file.Fd() != vfs.InvalidFd {
			buffer := <-b
			err = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			b <- buffer
		}
	}
	for _, segment := range [][]byte{data, trailer} {
		if err == nil {
			_, err = file.Write(segment)
		}
	}
	return err
}
