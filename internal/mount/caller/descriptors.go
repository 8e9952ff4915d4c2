package caller

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// unknownInode is the inode of each descriptor before Linux 5.14, whose /proc has none.
	unknownInode = math.MaxUint64
	// maxInspectedCount bounds the threads and descriptors that an ordinary close inspects.
	maxInspectedCount = 32
)

// An inode is an st_ino here. Each function in this file can wait for an execve of the inspected process,
// unless it has a timeout.

// descriptor is one open descriptor of a process.
type descriptor struct {
	number       int
	inode, flags uint64
	// hasRegisteredFiles means that it is an io_uring with a table of files, which keeps them open without descriptors.
	hasRegisteredFiles bool
}

func (t Thread) readDescriptor(number int) (found descriptor, isOpen bool) {
	content := t.readFile("fdinfo/" + strconv.Itoa(number))
	found = descriptor{number: number, inode: unknownInode, flags: parseNumber(content, "flags")}
	if inode := parseNumber(content, "ino"); inode != 0 {
		found.inode = inode
	}
	found.hasRegisteredFiles = parseNumber(content, "UserFiles") > 0
	return found, len(content) > 0
}

// readDescriptors yields nothing if the mount may not inspect t.
func (t Thread) readDescriptors() iter.Seq[descriptor] {
	return func(yield func(descriptor) bool) {
		for _, name := range listNames(t.getPath("fdinfo"), 0) {
			number, _ := strconv.Atoi(name)
			if found, isOpen := t.readDescriptor(number); isOpen && !yield(found) {
				return
			}
		}
	}
}

// NamesDescriptorOf reports whether the first argument of c is known to be a descriptor of inode.
func (c *Call) NamesDescriptorOf(inode uint64) bool {
	found, isOpen := c.thread.readDescriptor(c.GetDescriptor())
	return isOpen && (found.inode == inode || found.inode == unknownInode)
}

// ListDescriptors returns t's descriptors of inodes.
func (t Thread) ListDescriptors(inodes ...uint64) (numbers []int) {
	for found := range t.readDescriptors() {
		if slices.Contains(inodes, found.inode) {
			numbers = append(numbers, found.number)
		}
	}
	return numbers
}

// CloseDuplicate duplicates one of t's descriptors into this process and closes the duplicate, if it may trace t.
// It omits a file that is not on device: another mount of the cluster has the same inodes, and can be paused.
func (t Thread) CloseDuplicate(number int, device uint64) {
	process, err := unix.PidfdOpen(int(t.GetProcess()), 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	if t.mayBeOnDevice(number, device) {
		if duplicate, err := unix.PidfdGetfd(process, number, 0); err == nil {
			_ = unix.Close(duplicate)
		}
	}
}

// HasWritableDescriptor reports whether t is known to have inode open for writing.
func (t Thread) HasWritableDescriptor(inode uint64) bool {
	return t.hasDescriptorFlag(inode, unix.O_WRONLY|unix.O_RDWR)
}

// MayUsePathDescriptor reports whether process has an O_PATH descriptor of inode, or can be about to get one in its
// thread opener, which may be 0. It has a timeout.
func MayUsePathDescriptor(process, opener Thread, inode uint64) bool {
	return inspectWithTimeout(func() bool {
		call := opener.ReadCall()
		flags, _ := call.GetOpenFlags()
		return flags&unix.O_PATH != 0 || !call.IsKnown() && isRunningLine(opener.readFile("syscall")) ||
			process.findLiveThread().hasDescriptorFlag(inode, unix.O_PATH)
	})
}

func (t Thread) hasDescriptorFlag(inode, flags uint64) bool {
	for found := range t.readDescriptors() {
		if found.inode == inode && found.flags&flags != 0 {
			return true
		}
	}
	return false
}

// MayKeepOpen reports whether the process t or a descendant can have a descriptor of inode. It is true for a process
// with maxInspectedCount threads or descriptors, which bounds its cost. It has a timeout.
func (t Thread) MayKeepOpen(inode uint64) bool {
	return t == 0 || inspectWithTimeout(func() bool {
		threads, descriptors := t.listThreads(maxInspectedCount), listNames(t.getPath("fdinfo"), maxInspectedCount)
		return max(len(threads), len(descriptors)) == maxInspectedCount || t.mayHaveDescriptor(inode, 0) ||
			slices.ContainsFunc(threads, func(thread Thread) bool { return len(thread.listChildren()) > 0 })
	})
}

// MayHaveMapping reports whether the process t has mapped inode. It reads all mappings of t, and has a timeout.
func (t Thread) MayHaveMapping(inode uint64) bool {
	return inspectWithTimeout(func() bool { return t.mayHaveMapping(inode, 0) })
}

// mayHaveMapping is true if the mount may not inspect the process t. A device of 0 matches any.
func (t Thread) mayHaveMapping(inode, device uint64) bool {
	live := t.findLiveThread()
	inodes, isInspected := live.listMappedInodes(device)
	return slices.Contains(inodes, inode) || !isInspected && t.findLiveThread().hasMemory()
}

// MayHaveMappings reports whether the process t has count mappings of inode that overlap length bytes at offset, or may
// not be inspected. It has a timeout.
func (t Thread) MayHaveMappings(inode, offset, length uint64, count int) bool {
	return inspectWithTimeout(func() bool {
		mappings, isInspected := t.findLiveThread().listMappings(0)
		mappings = slices.DeleteFunc(mappings, func(found mapping) bool {
			return found.inode != inode || found.offset >= offset+length || found.offset+found.length <= offset
		})
		return len(mappings) >= count || !isInspected && t.findLiveThread().hasMemory()
	})
}

// mapping is a range of a file in the memory of a process.
type mapping struct{ inode, offset, length uint64 }

// listMappings returns the mappings of t on device. A device of 0 matches any.
func (t Thread) listMappings(device uint64) (mappings []mapping, isInspected bool) {
	const addressIndex, offsetIndex, deviceIndex, inodeIndex = 0, 2, 3, 4
	content := string(t.readFile("maps"))
	expectedDevice := fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device))
	parseField := func(field string, base int) uint64 {
		value, _ := strconv.ParseUint(field, base, 64)
		return value
	}
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) > inodeIndex && (device == 0 || fields[deviceIndex] == expectedDevice) {
			start, end, _ := strings.Cut(fields[addressIndex], "-")
			mappings = append(mappings, mapping{
				inode: parseField(fields[inodeIndex], 10), offset: parseField(fields[offsetIndex], 16),
				length: parseField(end, 16) - parseField(start, 16),
			})
		}
	}
	return mappings, content != ""
}

// listMappedInodes returns the inode of each result of listMappings, with repetitions.
func (t Thread) listMappedInodes(device uint64) (inodes []uint64, isInspected bool) {
	mappings, isInspected := t.listMappings(device)
	for _, found := range mappings {
		inodes = append(inodes, found.inode)
	}
	return inodes, isInspected
}

// mayHaveDescription reports whether the process t can keep a file description of inode open, and so its locks: by a
// descriptor, or by a mapping. A device of 0 matches any.
func (t Thread) mayHaveDescription(inode, device uint64) bool {
	// A program maps a file before it closes the descriptor, so this order cannot miss both.
	return t.mayHaveDescriptor(inode, device) || t.mayHaveMapping(inode, device)
}

// mayHaveDescriptor is true if the mount may not inspect the process t. A device of 0 matches any.
func (t Thread) mayHaveDescriptor(inode, device uint64) bool {
	live, isInspected := t.findLiveThread(), false
	for found := range live.readDescriptors() {
		isInspected = true
		isMatch := found.inode == inode || found.inode == unknownInode
		if found.hasRegisteredFiles || isMatch && live.mayBeOnDevice(found.number, device) {
			return true
		}
	}
	if live.findLiveThread() != live { // It has exited during the inspection.
		return t.mayHaveDescriptor(inode, device)
	}
	return !isInspected && live.hasMemory()
}

// mayBeOnDevice is false if one of t's descriptors is closed, or its st_dev is known to differ from device.
// It sends no request to a FUSE mount.
func (t Thread) mayBeOnDevice(number int, device uint64) bool {
	if device == 0 {
		return true
	}
	stat, err := t.statDescriptor(number, unix.AT_STATX_DONT_SYNC)
	if err != nil {
		return !errors.Is(err, unix.ENOENT)
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor) == device
}

// RefreshKernelSize makes the kernel request the attributes of the file of one of t's descriptors, and returns the
// size that the kernel has afterwards. It fails if this process may not inspect t.
func (t Thread) RefreshKernelSize(number int) (uint64, error) {
	stat, err := t.statDescriptor(number, unix.AT_STATX_FORCE_SYNC)
	if err == nil {
		stat, err = t.statDescriptor(number, unix.AT_STATX_DONT_SYNC)
	}
	return stat.Size, err
}

func (t Thread) statDescriptor(number, flags int) (stat unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, t.getPath("fd/"+strconv.Itoa(number)), flags, unix.STATX_SIZE, &stat)
	return stat, err
}

// findLiveThread returns t, or another thread of its process if t has exited. /proc shows no descriptors of
// a process whose first thread has exited.
func (t Thread) findLiveThread() Thread {
	if t.IsExiting() {
		threads := t.listThreads(0)
		if index := slices.IndexFunc(threads, Thread.hasMemory); index >= 0 {
			return threads[index]
		}
	}
	return t
}
