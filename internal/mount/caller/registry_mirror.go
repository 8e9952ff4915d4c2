package caller

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// The registry of a user other than root is in a private directory that depends on the environment. So its mount keeps
// a copy, the mirror, in a directory that every other mount can find and read. It holds a shared OFD lock on that while
// it runs, which the process that takes the mount over can get before the former one ends.

// mirrorDirectoryPrefix precedes the id of the user that owns the directory.
const mirrorDirectoryPrefix = "/dev/shm/duplexfs-locks-"

func makeMirrorDirectoryPath(user uint32) string { return fmt.Sprint(mirrorDirectoryPrefix, user) }

// isMirrorDirectory reports whether path is the directory of mirrors of its own owner, which only that can change.
func isMirrorDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && info.Mode()&0o022 == 0 &&
		path == makeMirrorDirectoryPath(info.Sys().(*syscall.Stat_t).Uid)
}

func (f *registryFile) getMirrorPath() string {
	return filepath.Join(makeMirrorDirectoryPath(uint32(os.Geteuid())), filepath.Base(f.path))
}

// openMirror locks and maps the existing mirror of f.
func (f *registryFile) openMirror() (*registryFile, error) {
	path := f.getMirrorPath()
	if !isMirrorDirectory(filepath.Dir(path)) {
		return nil, fmt.Errorf("%s is not a directory that only user %d can change", filepath.Dir(path), os.Geteuid())
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return lockMirror(file, path)
}

// lockMirror closes file if it fails.
func lockMirror(file *os.File, path string) (*registryFile, error) {
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mapRegistryFile(file, path)
}

// createMirror makes the mirror of f appear with its content and its lock.
func (f *registryFile) createMirror() (*registryFile, error) {
	path := f.getMirrorPath()
	directory := filepath.Dir(path)
	err := os.Mkdir(directory, 0o755)
	if err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	if !isMirrorDirectory(directory) {
		return nil, fmt.Errorf("%s is not a directory that only user %d can change", directory, os.Geteuid())
	}
	file, err := os.CreateTemp(directory, "new-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(f.memory[:headerBytes+int(f.header.slotCount.Load())*slotBytes])
	if err = errors.Join(err, file.Chmod(0o644), os.Chmod(directory, 0o755)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	mirror, err := lockMirror(file, path)
	if err != nil {
		return nil, err
	}
	return mirror, os.Rename(file.Name(), path)
}

// publishToUsers lets the mounts of other users read the registry, which has about what /proc/locks shows them.
func (r *LockRegistry) publishToUsers() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if os.Geteuid() == 0 {
		return errors.Join(os.Chmod(filepath.Dir(r.own.path), 0o755), r.own.file.Chmod(0o644))
	}
	if r.mirror == nil { // Otherwise Restore has set it.
		r.mirror, err = r.own.createMirror()
	}
	if err != nil {
		slog.Warn("the mounts of other users cannot fence the lock holders of this one", "error", err)
	}
	return nil
}

// addSlots adds the same free slots to the registry and its mirror. It requires r.mutex.
func (r *LockRegistry) addSlots() error {
	indexes, err := r.own.addSlots()
	r.freeIndexes = append(r.freeIndexes, indexes...)
	if err != nil || r.mirror == nil {
		return err
	}
	_, err = r.mirror.addSlots()
	if err != nil {
		slog.Warn("the mounts of other users can no longer fence the lock holders of this one", "error", err)
		_ = os.Remove(r.mirror.path)
		r.mirror.unmapFile()
		r.mirror = nil
	}
	return nil
}

// updateFiles calls update for the registry and for its mirror, if they exist. It requires r.mutex.
func (r *LockRegistry) updateFiles(update func(*registryFile)) {
	for _, file := range [...]*registryFile{r.own, r.mirror} {
		if file != nil {
			update(file)
		}
	}
}

// hasMirrorEnded reports whether no process has the lock of the mirror f.
func (f *registryFile) hasMirrorEnded() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(f.file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type == unix.F_UNLCK
}
