package caller

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// HasInherited reports whether the program of t has started with a writable descriptor that opener has opened at
// openTime, a time since boot. That is one of inodes, and isSame accepts it. The program can have closed it since, as
// in a pipeline, if an ancestor has it without O_CLOEXEC. The opener itself counts only for its standard streams,
// because a shell runs its last command without a fork. If the mount may not inspect t, each later descendant of opener
// counts.
func (t Thread) HasInherited(
	opener Thread, openTime time.Duration, inodes []uint64, isSame func(owner Thread, descriptor int) bool,
) bool {
	if !t.MayHaveInherited(opener) {
		return false
	}
	isMatch := func(owner Thread, found descriptor) bool {
		return found.flags&unix.O_ACCMODE != unix.O_RDONLY &&
			(slices.Contains(inodes, found.inode) || found.inode == unknownInode) && isSame(owner, found.number)
	}
	if t.GetProcess() == opener {
		return slices.ContainsFunc([]int{unix.Stdout, unix.Stderr}, func(number int) bool {
			found, isOpen := t.readDescriptor(number)
			return isOpen && isMatch(t, found)
		})
	}
	for index, process := range t.ListAncestry() {
		if process != opener && process.GetStartTime()+clockTick < openTime {
			return false
		}
		live, isInspected := process.findLiveThread(), false
		for found := range live.readDescriptors() {
			isInspected = true
			if (index == 0 || found.flags&unix.O_CLOEXEC == 0) && isMatch(live, found) {
				return true
			}
		}
		if process == opener {
			return !isInspected
		}
	}
	return false
}
