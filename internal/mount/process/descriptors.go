package process

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// GetInode returns the inode number of one of t's descriptors, or 0 if it is unknown.
func (t Thread) GetInode(descriptor int) uint64 {
	return readField(fmt.Sprintf("/proc/%d/fdinfo/%d", t, descriptor), "ino")
}

// MayBeOnDevice is false if one of t's descriptors is closed, or its st_dev is known to differ from device.
// A device of 0 matches any. It sends no request to a FUSE mount.
func (t Thread) MayBeOnDevice(descriptor int, device uint64) bool {
	if device == 0 {
		return true
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", t, descriptor), unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return err != unix.ENOENT
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor) == device
}

// CloseDuplicate duplicates one of t's descriptors into this process, if it may trace t, and closes the duplicate.
func (t Thread) CloseDuplicate(descriptor int) {
	processDescriptor, err := unix.PidfdOpen(int(t.GetProcess()), 0)
	if err != nil {
		return
	}
	defer unix.Close(processDescriptor)
	if duplicate, err := unix.PidfdGetfd(processDescriptor, descriptor, 0); err == nil {
		_ = unix.Close(duplicate)
	}
}

// MayHaveDescriptor is false only if neither processes nor their descendants have a descriptor of a
// file whose inode number is inode.
func MayHaveDescriptor(inode uint64, processes ...Thread) bool {
	return inspectWithTimeout(func() bool { return hasDescriptorInTrees(inode, processes, maxAncestorCount) })
}

func hasDescriptorInTrees(inode uint64, roots []Thread, maxDepth int) bool {
	return slices.ContainsFunc(roots, func(root Thread) bool {
		descriptors := root.findLiveThread().listDirectory("fdinfo", 0)
		isExiting := descriptors != nil && len(descriptors) == 0
		return root == 0 || maxDepth == 0 || !isExiting && root.mayHaveDescriptor(inode, 0) ||
			hasDescriptorInTrees(inode, root.readChildren(), maxDepth-1)
	})
}

func (t Thread) readChildren() (children []Thread) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", t))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for text := range strings.FieldsSeq(string(content)) {
			id, _ := strconv.ParseUint(text, 10, 32)
			children = append(children, Thread(id))
		}
	}
	return children
}
