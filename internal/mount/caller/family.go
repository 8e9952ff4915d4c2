package caller

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is USER_HZ, the unit of times in /proc.
const clockTick = 10 * time.Millisecond

func (f statFields) getStartTime() time.Duration {
	return time.Duration(f.getNumber(startTimeField)) * clockTick
}

// GetStartTime returns a time since boot at most clockTick before the start of t, or 0 if t has ended.
// It can wait for an execve of t.
func (t Thread) GetStartTime() time.Duration { return t.readStat().getStartTime() }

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

// HasMember reports whether t belongs to f. It is true if /proc cannot rule that out within a timeout.
func (f Family) HasMember(t Thread) bool {
	return inspectWithTimeout(func() bool {
		origin := f.traceLineage(t)
		for _, root := range []Thread{f.Opener, f.Locker} {
			if root.IsRunning() && origin.mayInclude(root) && root.mayHaveDescriptor(f.Inode, f.Device) {
				return true
			}
		}
		// An ancestor can have inherited the descriptor from an opener that has closed it or exited.
		candidates := origin.ancestry
		if len(origin.orphans) > 0 {
			candidates = listProcesses()
		}
		return origin.mayInclude(f.Opener) && slices.ContainsFunc(candidates, func(ancestor Thread) bool {
			return origin.mayInclude(ancestor) && f.traceLineage(ancestor).mayInclude(f.Opener) &&
				ancestor.mayHaveDescriptor(f.Inode, f.Device)
		})
	})
}

// NewInheritanceCheck returns a function that reports whether t or an ancestor can have inherited the descriptor of a
// family, and still has it. No family may have an OpenTime before minOpenTime. It reads the descriptors once.
func (t Thread) NewInheritanceCheck(minOpenTime time.Duration) func(Family) bool {
	startTimeByInode := map[uint64]time.Duration{}
	isIncomplete := inspectWithTimeout(func() bool {
		for _, process := range t.ListAncestry() {
			startTime, isInspected := process.GetStartTime()+clockTick, false
			if startTime < minOpenTime {
				break
			}
			live := process.findLiveThread()
			for found := range live.readDescriptors() {
				startTimeByInode[found.inode], isInspected = max(startTimeByInode[found.inode], startTime), true
			}
			if !isInspected && live.hasMemory() {
				return true
			}
		}
		return false
	})
	return func(f Family) bool {
		mayHaveDescriptor := isIncomplete || max(startTimeByInode[f.Inode], startTimeByInode[unknownInode]) >= f.OpenTime
		return mayHaveDescriptor && f.HasMember(t)
	}
}

// lineage is a process and its current ancestors, and those of them that may have had another parent.
type lineage struct{ ancestry, orphans []Thread }

// traceLineage counts only the orphans that started after the open. The kernel forgets the first parent of an orphan.
func (f Family) traceLineage(t Thread) lineage {
	traced, holders := lineage{ancestry: t.ListAncestry()}, f.Opener.ListAncestry()
	holderGroup := f.Opener.readStat().getNumber(groupField)
	if !f.Opener.mayHaveForked() && (f.Locker == 0 || f.Locker == f.Opener) {
		holders = nil
	}
	hasOpenerEnded := !f.Opener.findLiveThread().hasMemory()
	for index := 1; index < len(traced.ancestry); index++ {
		child, parent := traced.ancestry[index-1], traced.ancestry[index]
		stat := child.readStat()
		if stat.getStartTime()+clockTick < f.OpenTime {
			break
		}
		// Any ancestor of the opener can be a subreaper, which /proc does not show.
		isInJob := stat.getNumber(groupField) == holderGroup && slices.Index(holders, parent) > 0
		// The job and the ancestors of an opener that has ended are unknown, so any child of init can be its orphan.
		if isInJob || child.hasForeignSession(stat, parent) ||
			hasOpenerEnded && (parent == 1 || child.mayHaveDescriptor(f.Inode, f.Device)) {
			traced.orphans = append(traced.orphans, child)
		}
	}
	return traced
}

// mayHaveForked is false if the process t has no child and has had none. The kernel adds the page faults of each
// child that ends to those of its parent, unless that ignores SIGCHLD.
func (t Thread) mayHaveForked() bool {
	return slices.ContainsFunc(t.listThreads(0), func(thread Thread) bool { return len(thread.listChildren()) > 0 }) ||
		t.readStat().getNumber(childFaultsField) > 0 ||
		parseMask(t.readFile("status"), "SigIgn")&(1<<(unix.SIGCHLD-1)) != 0
}

// hasForeignSession reports whether the session of the process t, which has stat, suggests that parent has adopted
// it. A child leaves the session of its parent only to lead a new one.
func (t Thread) hasForeignSession(stat statFields, parent Thread) bool {
	session := Thread(stat.getNumber(sessionField))
	return session != Thread(parent.readStat().getNumber(sessionField)) && (parent == 1 || t != session)
}

// mayInclude reports whether ancestor is in l, or can have been an ancestor of one of its orphans.
func (l lineage) mayInclude(ancestor Thread) bool {
	return slices.Contains(l.ancestry, ancestor) || slices.ContainsFunc(l.orphans, ancestor.mayShareControlGroup)
}

// mayShareControlGroup is true if t has exited, also as a zombie, for which cgroup v1 shows the root group.
func (t Thread) mayShareControlGroup(other Thread) bool {
	live := t.findLiveThread()
	group := live.readFile("cgroup")
	return len(group) == 0 || live.IsExiting() || bytes.Equal(group, other.findLiveThread().readFile("cgroup"))
}
