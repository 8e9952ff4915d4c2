package bench

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ReadSize is the buffer size of cat and cp.
const ReadSize = 128 << 10

// File makes exactly one system call per method. os.File would add fstat, fcntl and epoll_ctl
// calls that the workloads do not specify.
type File struct {
	descriptor int
	path       string
}

// callFileSystem repeats call after EINTR, and adds name and path to its error.
func callFileSystem(name, path string, call func() error) error {
	for {
		if err := call(); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: name, Path: path, Err: err}
		}
	}
}

// WithFile opens path with the flags of open(2), calls use, and closes the file.
func WithFile(path string, flags int, use func(File) error) error {
	file := File{path: path}
	err := callFileSystem("open", path, func() (err error) {
		file.descriptor, err = unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	if err != nil {
		return err
	}
	err = use(file)
	if closeErr := unix.Close(file.descriptor); closeErr != nil && err == nil {
		return &os.PathError{Op: "close", Path: path, Err: closeErr}
	}
	return err
}

// Lock waits for an exclusive flock, which lasts until the file is closed.
func (f File) Lock() error {
	return callFileSystem("flock", f.path, func() error { return unix.Flock(f.descriptor, unix.LOCK_EX) })
}

// ReadAt returns the number of bytes read, which is less than len(buffer) only at the end of the file.
func (f File) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = callFileSystem("read", f.path, func() (err error) {
		count, err = unix.Pread(f.descriptor, buffer, offset)
		return err
	})
	return max(count, 0), err
}

// ReadAll returns the whole file, in the memory of buffer if it fits.
func (f File) ReadAll(buffer []byte) ([]byte, error) {
	for buffer = buffer[:0]; ; {
		buffer = slices.Grow(buffer, ReadSize)
		count, err := f.ReadAt(buffer[len(buffer):len(buffer)+ReadSize], int64(len(buffer)))
		if buffer = buffer[:len(buffer)+count]; count < ReadSize {
			return buffer, err
		}
	}
}

// WriteAt writes all of data.
func (f File) WriteAt(data []byte, offset int64) error {
	return callFileSystem("write", f.path, func() error {
		for len(data) > 0 {
			count, err := unix.Pwrite(f.descriptor, data, offset)
			if err != nil {
				return err
			}
			data, offset = data[count:], offset+int64(count)
		}
		return nil
	})
}

// Sync calls fsync.
func (f File) Sync() error {
	return callFileSystem("fsync", f.path, func() error { return unix.Fsync(f.descriptor) })
}

// Save is WriteAt and Sync.
func (f File) Save(data []byte, offset int64) error {
	if err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

// CreateFlags opens a file that must not exist.
const CreateFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// CreateFile is open, write, fsync and close of a new file.
func CreateFile(path string, data []byte) error {
	return WithFile(path, CreateFlags, func(file File) error { return file.Save(data, 0) })
}

// ReadFile is open, File.ReadAll and close.
func ReadFile(path string, buffer []byte) ([]byte, error) {
	err := WithFile(path, os.O_RDONLY, func(file File) (err error) {
		buffer, err = file.ReadAll(buffer)
		return err
	})
	return buffer, err
}

// GetFileSize calls stat.
func GetFileSize(path string) (int64, error) {
	var stat unix.Stat_t
	err := callFileSystem("stat", path, func() error { return unix.Stat(path, &stat) })
	return stat.Size, err
}

// RenameFile calls rename. os.Rename would call lstat first.
func RenameFile(oldPath, newPath string) error {
	return callFileSystem("rename", oldPath, func() error { return unix.Rename(oldPath, newPath) })
}

// ListDirectory returns the names in a directory, in the file system's order.
func ListDirectory(path string) ([]string, error) {
	var descriptor int
	err := callFileSystem("open", path, func() (err error) {
		descriptor, err = unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	return directory.Readdirnames(0)
}
