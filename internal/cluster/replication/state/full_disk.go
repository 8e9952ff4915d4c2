package state

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/platform/disk"
)

// retryingFS makes the writes of an open database wait out a full disk. Pebble would otherwise retry
// a flush in a busy loop, treat a failed manifest write as fatal, and panic on a failed blob write.
type retryingFS struct {
	vfs.FS
	store *Store
}

func (f retryingFS) retryOperation(operation func() error) error {
	if !f.store.isOpen.Load() {
		return operation()
	}
	attemptCount := 0
	err := disk.RetryWhileFull(f.store.ctx, func() error {
		if attemptCount++; attemptCount == 2 {
			f.store.waitingWriteCount.Add(1)
		}
		return operation()
	})
	if attemptCount >= 2 {
		f.store.waitingWriteCount.Add(-1)
	}
	return err
}

// IsWaitingForSpace reports whether a write of the database waits for disk space.
func (s *Store) IsWaitingForSpace() bool { return s.waitingWriteCount.Load() > 0 }

func (f retryingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := &retryingFile{fs: f, isBlob: strings.HasSuffix(path, ".blob")}
	err := f.retryOperation(func() (err error) {
		file.File, err = f.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	if file.isBlob || strings.HasSuffix(path, ".sst") {
		return newBufferedFile(file), nil
	}
	return file, nil
}

func (f retryingFS) Link(oldPath, newPath string) error {
	return f.retryOperation(func() error { return f.FS.Link(oldPath, newPath) })
}

func (f retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	fs     retryingFS
	isBlob bool
}

func (f *retryingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.retryOperation(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, f.checkError(err)
}

// A failed sync may have discarded data, so it is never retried.
func (f *retryingFile) Sync() error { return f.checkError(f.File.Sync()) }

func (f *retryingFile) SyncData() error { return f.checkError(f.File.SyncData()) }

func (f *retryingFile) checkError(err error) error {
	if f.isBlob {
		f.fs.store.failOnError(err)
	}
	return err
}
