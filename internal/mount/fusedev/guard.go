package fusedev

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// While nothing is mounted on a directory, programs see the local one below it: their files are absent, and their saves
// go to the local disk. So a directory stays covered by a mount without a server, on which each call fails with
// ENOTCONN. That is a guard, or what a killed process has left. The next mount goes on top of it.

const guardSubtype = subtype + "-guard"

// AddGuard covers directory until RemoveGuard, unless a guard or a duplexfs mount is already there. It needs root.
func AddGuard(directory string) error {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return err
	}
	mounts, err := listOwnMounts(directory)
	if err != nil || len(mounts) > 0 {
		return err
	}
	descriptor, err := mountDirectly(directory, Options{Source: guardSubtype, AllowOther: true, isGuard: true})
	if err != nil {
		return fmt.Errorf("mount a guard on %s: %w", directory, err)
	}
	return unix.Close(descriptor)
}

// RemoveGuard uncovers directory. It fails while a mount serves it.
func RemoveGuard(directory string) error {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return err
	}
	return detachDeadMounts(directory, func([]*mountinfo.Info) bool { return false })
}

// resolveDirectory returns the path that the mount table has for directory, without symlinks. Unlike
// filepath.EvalSymlinks it needs no stat, which fails on a dead mount.
func resolveDirectory(directory string) (string, error) {
	descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil { // Nothing is mounted there, and an attempt to mount reports the cause.
		return filepath.Abs(directory)
	}
	defer unix.Close(descriptor)
	return os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
}

// listOwnMounts returns the guards and duplexfs mounts on directory that no other file system covers, lowest first.
func listOwnMounts(directory string) (own []*mountinfo.Info, _ error) {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skips, stops bool) {
		return mount.Mountpoint != directory, false
	})
	for _, mount := range mounts {
		own = append(own, mount)
		if mount.FSType != "fuse."+subtype && mount.FSType != "fuse."+guardSubtype {
			own = nil
		}
	}
	return own, err
}

// detachDeadMounts detaches the top mounts of directory until mustKeep accepts those that remain.
func detachDeadMounts(directory string, mustKeep func([]*mountinfo.Info) bool) error {
	mounts, err := listOwnMounts(directory)
	for ; err == nil && len(mounts) > 0; mounts = mounts[:len(mounts)-1] {
		if !errors.Is(unix.Statfs(directory, &unix.Statfs_t{}), unix.ENOTCONN) {
			return fmt.Errorf("%s is already a duplexfs mount", directory)
		}
		if mustKeep(mounts) {
			return nil
		}
		err = detachMount(directory)
	}
	return err
}

// prepareDirectory leaves at most one dead mount on directory. fusermount3 cannot mount on top of one.
func prepareDirectory(directory string) error {
	return detachDeadMounts(directory, func(mounts []*mountinfo.Info) bool {
		return len(mounts) == 1 && os.Geteuid() == 0
	})
}

// findPredecessor returns the id of the mount that a killed process has left on directory, or 0.
func findPredecessor(directory string) int {
	mounts, _ := listOwnMounts(directory)
	if len(mounts) == 1 && mounts[0].FSType == "fuse."+subtype {
		return mounts[0].ID
	}
	return 0
}

// removePredecessor completes an orderly unmount, after which only a guard stays.
func (d *Device) removePredecessor() {
	if d.predecessorID != 0 && findPredecessor(d.directory) == d.predecessorID {
		_ = RemoveGuard(d.directory) // It fails if a successor is mounted already.
	}
}

// Abandon unmounts a device that will not be served. Its waiting requests fail.
func (d *Device) Abandon() error { return errors.Join(detachMount(d.directory), d.file.Close()) }
