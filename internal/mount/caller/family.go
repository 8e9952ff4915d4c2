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

// HasMember reports whether t belongs to f. It is true if /proc cannot rule that out, or blocks.
func (f Family) HasMember(t Thread) bool {
	return inspectInSteps(func(finishStep func()) bool {
		origin := f.traceLineage(t)
		for _, root := range []Thread{f.Opener, f.Locker} {
			if root.IsRunning() && origin.mayDescendFrom(root) && root.mayHaveDescription(f.Inode, f.Device) {
				return true
			}
		}
		// Other processes can have inherited the descriptor from an opener that has closed it or exited.
		hasOpenerEnded := !f.Opener.findLiveThread().hasMemory()
		mayDescendFromOpener := func(traced lineage) bool {
			return hasOpenerEnded && len(traced.adoptions) > 0 || traced.mayDescendFrom(f.Opener)
		}
		if !mayDescendFromOpener(origin) {
			return false
		}
		return slices.ContainsFunc(f.listPossibleHeirs(origin, finishStep), func(heir Thread) bool {
			finishStep()
			// The heir need not have forked: the opener can have left an orphan beside it.
			isRelated := slices.Contains(origin.ancestry, heir) || origin.mayBeOrphanBeside(heir, 0)
			return isRelated && mayDescendFromOpener(f.traceLineage(heir)) && heir.mayHaveDescription(f.Inode, f.Device)
		})
	})
}

// listPossibleHeirs returns the ancestry of origin, and the processes that started after the open below one of its
// possible adopters. It reads one file of each process, and calls finishStep after each.
func (f Family) listPossibleHeirs(origin lineage, finishStep func()) []Thread {
	heirs := slices.Clone(origin.ancestry)
	if len(origin.adoptions) == 0 {
		return heirs
	}
	var younger []Thread
	parentByProcess := map[Thread]Thread{}
	for _, process := range listProcesses() {
		stat := process.readStat()
		finishStep()
		parentByProcess[process] = Thread(stat.getNumber(parentField))
		if stat.getStartTime()+clockTick >= f.OpenTime {
			younger = append(younger, process)
		}
	}
	highestAdopter := origin.adoptions[len(origin.adoptions)-1].parent
	hasInit := slices.ContainsFunc(origin.adoptions, func(suspect adoption) bool { return suspect.parent.isInit() })
	for _, process := range younger {
		// A chain that breaks, because a process has ended during the scan, rules nothing out.
		ancestor := process
		for depth := 0; ancestor > 1 && ancestor != highestAdopter && depth < maxAncestorCount; depth++ {
			ancestor = parentByProcess[ancestor]
		}
		if hasInit || ancestor != 1 {
			heirs = append(heirs, process)
		}
	}
	return heirs
}

func (f Family) mayHaveStartedAfterOpen(process Thread) bool {
	return process.GetStartTime()+clockTick >= f.OpenTime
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

// lineage is a process and its current ancestors.
type lineage struct {
	ancestry []Thread
	// adoptions has each of them that started after the open. The kernel forgets the first parent of an orphan, and
	// does not show which processes are subreapers, so any of these can have had another parent.
	adoptions []adoption
}

type adoption struct{ child, parent Thread }

func (f Family) traceLineage(t Thread) lineage {
	traced := lineage{ancestry: t.ListAncestry()}
	for index := 1; index < len(traced.ancestry) && f.mayHaveStartedAfterOpen(traced.ancestry[index-1]); index++ {
		traced.adoptions = append(traced.adoptions, adoption{traced.ancestry[index-1], traced.ancestry[index]})
	}
	return traced
}

// mayDescendFrom reports whether the running process root is in l, or can have been an ancestor of a member of l.
func (l lineage) mayDescendFrom(root Thread) bool {
	if slices.Contains(l.ancestry, root) {
		return true
	}
	session := root.getSession()
	if session == root { // It can have forked in its previous session.
		session = 0
	}
	return len(l.adoptions) > 0 && root.mayHaveForked() && l.mayBeOrphanBeside(root, session)
}

// mayBeOrphanBeside reports whether a member of l is where an orphan of relative would be: in its control group, and
// a child of one of its ancestors or of an init process. If session is not 0, the orphan has started in that.
func (l lineage) mayBeOrphanBeside(relative, session Thread) bool {
	ancestry := relative.ListAncestry()
	return slices.ContainsFunc(l.adoptions, func(suspect adoption) bool {
		// A process leaves its session only for a new one, so it never joins that of its adopter.
		childSession := suspect.child.getSession()
		hasOtherOrigin := session != 0 && childSession != session && childSession == suspect.parent.getSession()
		return (slices.Contains(ancestry, suspect.parent) || suspect.parent.isInit()) && !hasOtherOrigin &&
			relative.mayShareControlGroup(suspect.child)
	})
}

func (t Thread) getSession() Thread { return Thread(t.readStat().getNumber(sessionField)) }

// isInit reports whether t is the first process of a PID namespace. It also adopts the orphans of a process that has
// entered the namespace from outside.
func (t Thread) isInit() bool {
	ids := parseLine(t.readFile("status"), "NSpid")
	return t == 1 || len(ids) > 0 && ids[len(ids)-1] == "1"
}

// mayHaveForked is false if the process t has no child and has had none. The kernel adds the page faults of each
// child that ends to those of its parent, unless that ignores SIGCHLD.
func (t Thread) mayHaveForked() bool {
	return slices.ContainsFunc(t.listThreads(0), func(thread Thread) bool { return len(thread.listChildren()) > 0 }) ||
		t.readStat().getNumber(childFaultsField) > 0 ||
		parseMask(t.readFile("status"), "SigIgn")&(1<<(unix.SIGCHLD-1)) != 0
}

// mayShareControlGroup is true if t has exited, also as a zombie, for which cgroup v1 shows the root group.
func (t Thread) mayShareControlGroup(other Thread) bool {
	live := t.findLiveThread()
	group := live.readFile("cgroup")
	return len(group) == 0 || live.IsExiting() || bytes.Equal(group, other.findLiveThread().readFile("cgroup"))
}
