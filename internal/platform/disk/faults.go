package disk

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// FaultsFile is the name of the file, in a data directory, that SetFaults writes.
const FaultsFile = "faults.json"

const (
	pollInterval = 50 * time.Millisecond
	// writeBackDelay is how long unsynced data stays in memory.
	writeBackDelay = 10 * time.Second
)

// Faults describes the condition of a disk. The zero value is a healthy disk.
type Faults struct {
	// Full fails each file creation, and each write that extends a file, with ENOSPC.
	Full bool `json:"full"`
	// AllocatedSuffix exempts the files whose names end in it from Full, as if they reused allocated space.
	AllocatedSuffix string `json:"allocated_suffix,omitempty"`
	// Delay is added to each sync.
	Delay time.Duration `json:"delay_ns"`
}

// SetFaults sets the faults of the node that runs, or will run, with fault injection on directory.
func SetFaults(directory string, faults Faults) error {
	data, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, FaultsFile), data, 0o600)
}

// FaultFS is a file system that applies Faults, and holds unsynced writes in the memory of the
// process, so that SIGKILL loses them as a power failure would. Directory operations are never lost.
type FaultFS struct {
	vfs.FS
	faults atomic.Pointer[Faults]
	cancel context.CancelFunc
	poller sync.WaitGroup

	mutex sync.Mutex
	// writable holds each file that is open for writing or has unsynced data, by path.
	writable map[string]*bufferedFile
}

// NewFaultFS returns a FaultFS that follows SetFaults on directory until Close.
func NewFaultFS(directory string) *FaultFS {
	ctx, cancel := context.WithCancel(context.Background())
	fs := &FaultFS{FS: vfs.Default, cancel: cancel, writable: map[string]*bufferedFile{}}
	fs.loadFaults(directory)
	fs.poller.Go(func() {
		for clock.Sleep(ctx, pollInterval) == nil {
			fs.loadFaults(directory)
			ExitOnError("write back", fs.writeBackOlderThan(writeBackDelay))
		}
	})
	return fs
}

// Close writes back all unsynced data.
func (f *FaultFS) Close() error {
	f.cancel()
	f.poller.Wait()
	return f.writeBackOlderThan(0)
}

func (f *FaultFS) loadFaults(directory string) {
	faults := &Faults{}
	data, err := os.ReadFile(filepath.Join(directory, FaultsFile))
	if err != nil || json.Unmarshal(data, faults) != nil {
		faults = &Faults{}
	}
	f.faults.Store(faults)
}

func (f *FaultFS) writeBackOlderThan(age time.Duration) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var failures error
	for path, file := range f.writable {
		released, err := file.writeBackOlderThan(age)
		failures = errors.Join(failures, err)
		if released {
			delete(f.writable, path)
		}
	}
	return failures
}

// writeBack makes the unsynced data of path visible to other handles.
func (f *FaultFS) writeBack(path string) {
	f.mutex.Lock()
	file := f.writable[path]
	f.mutex.Unlock()
	if file != nil {
		_, err := file.writeBackOlderThan(0)
		ExitOnError("write back", err)
	}
}

func (f *FaultFS) checkSpace(path string) error {
	if faults := f.faults.Load(); faults.Full &&
		(faults.AllocatedSuffix == "" || !strings.HasSuffix(path, faults.AllocatedSuffix)) {
		return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// GetDiskUsage implements vfs.FS.
func (f *FaultFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.faults.Load().Full {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// waitForDelay returns early if the delay is lowered meanwhile.
func (f *FaultFS) waitForDelay() {
	for start := time.Now(); ; {
		remaining := f.faults.Load().Delay - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, pollInterval))
	}
}

func (f *FaultFS) openWritable(path string, open func() (vfs.File, error)) (vfs.File, error) {
	f.writeBack(path)
	file, err := open()
	if err != nil {
		return nil, err
	}
	buffered := &bufferedFile{File: file, fs: f, path: path}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writable[path] = buffered
	return buffered, nil
}

// Create implements vfs.FS.
func (f *FaultFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace(path); err != nil {
		return nil, err
	}
	return f.openWritable(path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *FaultFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.openWritable(path, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FaultFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

// Open implements vfs.FS.
func (f *FaultFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f.writeBack(path)
	return f.FS.Open(path, options...)
}

// Stat implements vfs.FS.
func (f *FaultFS) Stat(path string) (vfs.FileInfo, error) {
	f.writeBack(path)
	return f.FS.Stat(path)
}

// Link implements vfs.FS.
func (f *FaultFS) Link(oldPath, newPath string) error {
	f.writeBack(oldPath)
	return f.FS.Link(oldPath, newPath)
}

// Rename implements vfs.FS.
func (f *FaultFS) Rename(oldPath, newPath string) error {
	f.writeBack(newPath)
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file := f.writable[oldPath]; file != nil {
		delete(f.writable, oldPath)
		f.writable[newPath] = file
	}
	return nil
}
