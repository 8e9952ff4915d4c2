package process

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	// inspectionTimeout ends a read of /proc that waits for a process in execve, which can itself be
	// waiting for the mount.
	inspectionTimeout = time.Second
	maxInspectedCount = 32
	// clockTick is USER_HZ, the unit of times in /proc.
	clockTick = 10 * time.Millisecond
)

// Family is the processes that have one open file description, and their descendants.
type Family struct {
	// Opener opened the description. Locker, which may be 0, took a lock through it.
	Opener, Locker Thread
	Inode          uint64
	// OpenTime is the time since boot.
	OpenTime time.Duration
	// Device is the st_dev of the file, or 0 for any.
	Device uint64
}

// HasMember reports whether t belongs to f. It is true if /proc cannot rule that out.
func (f Family) HasMember(t Thread) bool {
	return inspectWithTimeout(func() bool {
		origin := f.traceLineage(t)
		for _, root := range []Thread{f.Opener, f.Locker} {
			if root != 0 && root.IsRunning() && origin.mayInclude(root) && root.mayHaveDescriptor(f.Inode, f.Device) {
				return true
			}
		}
		// An ancestor can have inherited the descriptor from an opener that has closed it or exited.
		candidates := origin.ancestry
		if len(origin.orphans) > 0 {
			candidates = listProcesses()
		}
		return origin.mayInclude(f.Opener) && slices.ContainsFunc(candidates, func(ancestor Thread) bool {
			return origin.mayInclude(ancestor) && f.traceLineage(ancestor).mayInclude(f.Opener) && ancestor.mayHaveDescriptor(f.Inode, f.Device)
		})
	})
}

func listProcesses() (processes []Thread) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			processes = append(processes, Thread(id))
		}
	}
	return processes
}

// MayKeepOpen reports whether the process t or a descendant can have a descriptor of inode. It is true
// for a process with maxInspectedCount threads or descriptors, which bounds its cost.
func (t Thread) MayKeepOpen(inode uint64) bool {
	return t == 0 || inspectWithTimeout(func() bool {
		threads := t.listDirectory("task", maxInspectedCount)
		return max(len(threads), len(t.listDirectory("fdinfo", maxInspectedCount))) == maxInspectedCount || t.mayHaveDescriptor(inode, 0) ||
			slices.ContainsFunc(threads, func(thread string) bool {
				children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", t, thread))
				return err != nil || len(children) > 0
			})
	})
}

// inspectWithTimeout returns the result of inspect, or true after inspectionTimeout.
func inspectWithTimeout(inspect func() bool) bool {
	result := make(chan bool, 1)
	go func() { result <- inspect() }()
	select {
	case value := <-result:
		return value
	case <-time.After(inspectionTimeout):
		return true
	}
}

// lineage is a process and its current ancestors, and those of them that may have had another parent.
type lineage struct{ ancestry, orphans []Thread }

// traceLineage counts only the orphans that started after the open.
func (f Family) traceLineage(t Thread) lineage {
	traced := lineage{ancestry: t.ListAncestry()}
	for index := 1; index < len(traced.ancestry); index++ {
		child, parent := traced.ancestry[index-1], traced.ancestry[index]
		session := child.readRelative("NSsid")
		// A child leaves the session of its parent only to lead a new one.
		hasForeignSession := session != parent.readRelative("NSsid") && (parent == 1 || child != session)
		if (hasForeignSession || child.hasForeignMarker(parent)) && child.readStartTime()+clockTick >= f.OpenTime {
			traced.orphans = append(traced.orphans, child)
		}
	}
	return traced
}

// mayInclude reports whether ancestor is in l, or can have been an ancestor of an orphan, whose parent the kernel forgets.
func (l lineage) mayInclude(ancestor Thread) bool {
	return slices.Contains(l.ancestry, ancestor.GetProcess()) ||
		slices.ContainsFunc(l.orphans, func(orphan Thread) bool { return orphan.hasMarkerOf(ancestor) || orphan.mayShareControlGroup(ancestor) })
}

// readRelative returns the process that a field of /proc/PID/status names.
func (t Thread) readRelative(field string) Thread {
	return Thread(parseFirstNumber(t.readFile("status"), field))
}

func (t Thread) readStartTime() time.Duration {
	return time.Duration(t.readStatNumber(startTimeIndex)) * clockTick
}

func (t Thread) mayShareControlGroup(other Thread) bool {
	group := other.findLiveThread().readFile("cgroup")
	return len(group) == 0 || bytes.Equal(group, t.findLiveThread().readFile("cgroup"))
}

// findLiveThread returns t, or another thread of its process if t has exited. /proc shows no descriptors of
// a process whose first thread has exited.
func (t Thread) findLiveThread() Thread {
	if t.isExiting() {
		for _, name := range t.listDirectory("task", 0) {
			if id, _ := strconv.ParseUint(name, 10, 32); Thread(id).IsRunning() && !Thread(id).isExiting() {
				return Thread(id)
			}
		}
	}
	return t
}

// mayHaveDescriptor is true if the mount may not inspect t, which another user owns.
func (t Thread) mayHaveDescriptor(inode, device uint64) (mayHave bool) {
	live := t.findLiveThread()
	descriptorCount := live.visitDescriptors(func(descriptor int, found uint64) bool {
		mayHave = (found == inode || found == unknownInode) && live.MayBeOnDevice(descriptor, device)
		return !mayHave
	})
	if !mayHave && live.findLiveThread() != live { // It has exited during the visit.
		return t.mayHaveDescriptor(inode, device)
	}
	return mayHave || descriptorCount == 0 && live.IsRunning() && !live.isExiting()
}

// unknownInode is the inode number of each descriptor before Linux 5.14, whose /proc has none.
const unknownInode = math.MaxUint64

// visitDescriptors calls visit with each descriptor of t until it returns false. It returns the number of descriptors.
func (t Thread) visitDescriptors(visit func(descriptor int, inode uint64) bool) int {
	names := t.listDirectory("fdinfo", 0)
	for _, name := range names {
		descriptor, _ := strconv.Atoi(name)
		content, inode := t.readFile("fdinfo/"+name), uint64(unknownInode)
		if bytes.Contains(content, []byte("\nino:")) {
			inode = parseFirstNumber(content, "ino")
		}
		if len(content) > 0 && !visit(descriptor, inode) {
			break
		}
	}
	return len(names)
}

// listDirectory returns up to limit names, or all if limit is 0.
func (t Thread) listDirectory(name string, limit int) []string {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/%s", t, name))
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(limit)
	return names
}

// readFile returns nothing if t has ended.
func (t Thread) readFile(name string) []byte {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", t, name))
	return content
}

// parseFirstNumber returns the first number on the line "name: ..." of content, or 0.
func parseFirstNumber(content []byte, name string) (value uint64) {
	if _, text, found := bytes.Cut(content, []byte("\n"+name+":")); found {
		_, _ = fmt.Fscan(bytes.NewReader(text), &value)
	}
	return value
}
