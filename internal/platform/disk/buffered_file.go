package disk

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnsyncedBytes bounds the memory of one bufferedFile.
const maxUnsyncedBytes = 32 << 20

type unsyncedWrite struct {
	offset int64
	data   []byte
}

// bufferedFile passes writes to the kernel only when they are synced, read or older than writeBackDelay.
type bufferedFile struct {
	vfs.File
	fs   *FaultFS
	path string
	// position belongs to the caller of Read and Write.
	position int64

	mutex      sync.Mutex
	writes     []unsyncedWrite
	byteCount  int
	dirtySince time.Time
	// Invariant: File is closed if and only if closed is set and writes is empty.
	closed bool
}

func (b *bufferedFile) Write(data []byte) (int, error) {
	count, err := b.WriteAt(data, b.position)
	b.position += int64(count)
	return count, err
}

func (b *bufferedFile) WriteAt(data []byte, offset int64) (int, error) {
	if full := b.fs.checkSpace(b.path); full != nil {
		if info, err := b.File.Stat(); err != nil || offset+int64(len(data)) > info.Size() {
			return 0, full
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.writes) == 0 {
		b.dirtySince = time.Now()
	}
	b.writes = append(b.writes, unsyncedWrite{offset, bytes.Clone(data)})
	if b.byteCount += len(data); b.byteCount > maxUnsyncedBytes {
		return len(data), b.writeBackLocked()
	}
	return len(data), nil
}

func (b *bufferedFile) Read(data []byte) (int, error) {
	count, err := b.ReadAt(data, b.position)
	b.position += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (b *bufferedFile) ReadAt(data []byte, offset int64) (int, error) {
	if _, err := b.writeBackOlderThan(0); err != nil {
		return 0, err
	}
	return b.File.ReadAt(data, offset)
}

func (b *bufferedFile) Stat() (vfs.FileInfo, error) {
	if _, err := b.writeBackOlderThan(0); err != nil {
		return nil, err
	}
	return b.File.Stat()
}

func (b *bufferedFile) Sync() error { return b.syncWith(b.File.Sync) }

func (b *bufferedFile) SyncData() error { return b.syncWith(b.File.SyncData) }

func (b *bufferedFile) SyncTo(int64) (bool, error) { return false, nil }

// Fd hides the descriptor, because I/O on it would bypass the buffer.
func (b *bufferedFile) Fd() uintptr { return vfs.InvalidFd }

func (b *bufferedFile) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.closed = true
	if len(b.writes) > 0 {
		return nil
	}
	return b.File.Close()
}

func (b *bufferedFile) syncWith(syncFile func() error) error {
	b.fs.waitForDelay()
	if _, err := b.writeBackOlderThan(0); err != nil {
		return err
	}
	return syncFile()
}

// writeBackOlderThan also reports whether the file is now closed and clean.
func (b *bufferedFile) writeBackOlderThan(age time.Duration) (released bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.writes) > 0 && time.Since(b.dirtySince) >= age {
		err = b.writeBackLocked()
	}
	return b.closed && len(b.writes) == 0, err
}

func (b *bufferedFile) writeBackLocked() error {
	for _, write := range b.writes {
		if _, err := b.File.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	b.writes, b.byteCount = nil, 0
	if b.closed {
		return b.File.Close()
	}
	return nil
}
