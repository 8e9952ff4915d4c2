package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readTracker counts the opens and reads in progress, in two generations.
type readTracker struct {
	generation atomic.Uint32
	counts     [2]atomic.Int64
}

// beginRead returns the counter that the caller must decrement.
func (t *readTracker) beginRead() *atomic.Int64 {
	count := &t.counts[t.generation.Load()]
	count.Add(1)
	return count
}

// PollOldReads reports whether a read is in progress that began before the last call that returned false.
// Only one goroutine may call it.
func (f *FS) PollOldReads() bool {
	previous := 1 - f.reads.generation.Load()
	if f.reads.counts[previous].Load() > 0 {
		return true
	}
	f.reads.generation.Store(previous)
	return false
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.reads.beginRead().Add(-1)
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &trackedFile{file, &f.reads}, nil
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &trackedFile{file, &f.reads}, nil
}

type trackedFile struct {
	vfs.File
	reads *readTracker
}

func (f *trackedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.reads.beginRead().Add(-1)
	return f.File.ReadAt(data, offset)
}
