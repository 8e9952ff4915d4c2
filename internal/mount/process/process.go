// Package process owns what a mount learns about its callers from /proc.
//
// A caller is blocked in a file operation while it is inspected, so this package reads only files
// that need none of its kernel locks, except where a function says otherwise.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Thread is a kernel thread id. It is 0 for the kernel and for callers outside this PID namespace.
// The id of a process is that of its first thread.
type Thread uint32

// maxAncestorCount bounds a walk during which ids are reused.
const maxAncestorCount = 64

// CheckNamespace fails unless /proc has the thread ids of this process's PID namespace, which FUSE requests name.
func CheckNamespace() error {
	// NSpid has one id for the namespace of /proc, and one for each nested namespace of the process.
	status, err := os.ReadFile("/proc/self/status")
	if expected := fmt.Sprintf("\nNSpid:\t%d\n", os.Getpid()); err == nil && bytes.Contains(status, []byte("\nNSpid:")) && !bytes.Contains(status, []byte(expected)) {
		err = errors.New("/proc belongs to another PID namespace")
	}
	if err != nil {
		return fmt.Errorf("the mount cannot identify its callers: %w; run it in their PID namespace, such as with --pid=host", err)
	}
	return nil
}

// IsSameProcess reports whether t and other are threads of one running process.
func (t Thread) IsSameProcess(other Thread) bool {
	return t == other || t.GetProcess().hasThread(other)
}

// knownProcesses is a direct-mapped cache from threads to their processes. Each hit is verified.
var knownProcesses [4096]atomic.Uint32

// lastProcess spares the other threads of one program a read of /proc each.
var lastProcess atomic.Uint32

// GetProcess returns the id of t's process, or 0 if t has ended. It usually costs one system call.
func (t Thread) GetProcess() Thread {
	known := &knownProcesses[int(t)%len(knownProcesses)]
	if candidate := Thread(known.Load()); candidate.hasThread(t) {
		return candidate
	}
	if t == 0 || t.hasThread(t) {
		return t
	}
	found := Thread(lastProcess.Load())
	if !found.hasThread(t) {
		found = Thread(readField(fmt.Sprintf("/proc/%d/status", t), "Tgid"))
		lastProcess.Store(uint32(found))
	}
	known.Store(uint32(found))
	return found
}

// hasThread sends no signal: signal 0 only checks that member belongs to the process t.
func (t Thread) hasThread(member Thread) bool {
	if t == 0 {
		return false
	}
	err := unix.Tgkill(int(t), int(member), 0)
	return err == nil || errors.Is(err, unix.EPERM)
}

// IsRunning reports whether t exists.
func (t Thread) IsRunning() bool {
	_, err := os.Stat(fmt.Sprintf("/proc/%d", t))
	return err == nil
}

// ListAncestry returns t's process, its parent, and so on.
func (t Thread) ListAncestry() (ancestry []Thread) {
	for t = t.GetProcess(); t != 0 && len(ancestry) < maxAncestorCount; t = Thread(readField(fmt.Sprintf("/proc/%d/status", t), "PPid")) {
		ancestry = append(ancestry, t)
	}
	return ancestry
}

// IsDescendantOf reports whether t belongs to the process of ancestor or to one of its descendants.
func (t Thread) IsDescendantOf(ancestor Thread) bool {
	return t != 0 && (t.IsSameProcess(ancestor) || slices.Contains(t.ListAncestry(), ancestor.GetProcess()))
}

// ListDescriptors returns t's descriptors of files whose inode number is inode. It must not be
// called for a request that execve can make.
func (t Thread) ListDescriptors(inode uint64) (descriptors []int) {
	directory := fmt.Sprintf("/proc/%d/fdinfo/", t)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil && readField(directory+entry.Name(), "ino") == inode {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// readField returns the number on the line "name: number" of the file at path, or 0.
func readField(path, name string) uint64 {
	content, _ := os.ReadFile(path)
	return parseFirstNumber(content, name)
}
