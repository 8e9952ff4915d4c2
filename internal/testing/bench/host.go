package bench

import "os"

// Host makes the file calls of one machine. Keys are paths below its root.
type Host interface {
	// GetRoot names the host in messages, with a final slash.
	GetRoot() string
	GetFileSize(key string) (int64, error)
	// ReadFile returns the whole file, in the memory of buffer if it fits.
	ReadFile(key string, buffer []byte) ([]byte, error)
	ListDirectory(key string) ([]string, error)
	// CreateFile opens a file that must not exist, calls use, and closes the file.
	CreateFile(key string, use func(OpenFile) error) error
	// EditFile opens an existing file for reading and writing, calls use, and closes the file.
	EditFile(key string, use func(OpenFile) error) error
	RenameFile(oldKey, newKey string) error
	RemoveFile(key string) error
}

// OpenFile has the calls on a descriptor, as File defines them.
type OpenFile interface {
	Lock() error
	ReadAll(buffer []byte) ([]byte, error)
	Save(data []byte, offset int64) error
}

// Mount is the Host that makes system calls below a mount point. It ends in a slash.
type Mount string

// GetRoot implements Host.
func (m Mount) GetRoot() string { return string(m) }

// GetFileSize implements Host.
func (m Mount) GetFileSize(key string) (int64, error) { return GetFileSize(string(m) + key) }

// ReadFile implements Host.
func (m Mount) ReadFile(key string, buffer []byte) ([]byte, error) {
	return ReadFile(string(m)+key, buffer)
}

// ListDirectory implements Host.
func (m Mount) ListDirectory(key string) ([]string, error) { return ListDirectory(string(m) + key) }

// CreateFile implements Host.
func (m Mount) CreateFile(key string, use func(OpenFile) error) error {
	return WithFile(string(m)+key, CreateFlags, func(file File) error { return use(file) })
}

// EditFile implements Host.
func (m Mount) EditFile(key string, use func(OpenFile) error) error {
	return WithFile(string(m)+key, os.O_RDWR, func(file File) error { return use(file) })
}

// RenameFile implements Host.
func (m Mount) RenameFile(oldKey, newKey string) error {
	return RenameFile(string(m)+oldKey, string(m)+newKey)
}

// RemoveFile implements Host.
func (m Mount) RemoveFile(key string) error { return os.Remove(string(m) + key) }
