package state

import (
	"bufio"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// tableBufferBytes replaces the 4 KiB in which Pebble writes. Each write costs a system call and a
// transaction of the file system. It also bounds the file's share of the disk's queue.
const tableBufferBytes = 128 << 10

// bufferedFile is a table or a blob file. Pebble reads those only after it has closed them.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file *retryingFile) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(pacedWriter{file}, tableBufferBytes)}
}

// pacedWriter passes each write to the disk once the previous one has finished, because each sync of the log waits
// behind all that is queued there.
type pacedWriter struct{ file *retryingFile }

func (w pacedWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	descriptor := w.file.Fd()
	if err != nil || descriptor == vfs.InvalidFd {
		return count, err
	}
	// It can report a failed write-back, which the final sync would then miss.
	err = unix.SyncFileRange(int(descriptor), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	return count, w.file.checkError(os.NewSyscallError("sync_file_range", err))
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) flushAndCall(operation func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return operation()
}

func (f bufferedFile) Sync() error { return f.flushAndCall(f.File.Sync) }

func (f bufferedFile) SyncData() error { return f.flushAndCall(f.File.SyncData) }

// SyncTo never reports a full sync, because it leaves the buffer unwritten.
func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
