package state

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes replaces the 4 KiB in which Pebble writes. Each write costs a system call and a
// transaction of the file system.
const tableBufferBytes = 256 << 10

// bufferedFile is a table or a blob file. Pebble reads those only after it has closed them.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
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
