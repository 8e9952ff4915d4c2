package fuseserver

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// Two requests do not name the descriptions that they are about: a POSIX lock covers each descriptor of its process,
// and an fstat names only a node. That matters only if the host has handles of several revisions of the file.

// descriptorProbes holds, for each thread of this process that is in identifyDescription, its result so far.
var descriptorProbes sync.Map // caller.Thread: *description

// identifyDescription returns what a descriptor of thread refers to, or nil. It closes a duplicate of the descriptor,
// because the FLUSH of that close names the description. thread must not hold the lock of the kernel's inode.
func (s *server) identifyDescription(thread caller.Thread, descriptor int) *description {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	prober := caller.Thread(unix.Gettid())
	descriptorProbes.Store(prober, (*description)(nil))
	thread.CloseDuplicate(descriptor, s.device.GetNumber())
	result, _ := descriptorProbes.LoadAndDelete(prober)
	return result.(*description)
}

// answerProbe reports whether a FLUSH of d by thread belongs to identifyDescription.
func (d *description) answerProbe(thread caller.Thread) bool {
	return descriptorProbes.CompareAndSwap(thread, (*description)(nil), d)
}

// newCoverageCheck returns the session.LockOptions.CoversFile of a request of thread through locked. FUSE does not tell
// a POSIX lock from an OFD lock, which covers only its own description.
func (s *server) newCoverageCheck(thread caller.Thread, locked *node) func(*session.File) bool {
	isOFDLock := sync.OnceValue(func() bool {
		call := thread.ReadCall()
		return call.IsOFDLock()
	})
	// The result is empty if the mount may not inspect the process, which has at least the descriptor of the request.
	listFiles := sync.OnceValue(func() (files []*session.File) {
		for _, descriptor := range thread.ListDescriptors(s.listNumbers(locked)...) {
			if opened := s.identifyDescription(thread, descriptor); opened != nil {
				files = append(files, opened.file)
			}
		}
		return files
	})
	return func(other *session.File) bool {
		opener := getOpener(other)
		isCovered := opener == thread.GetProcess() || slices.Contains(listFiles(), other) ||
			len(listFiles()) == 0 && thread.MayHaveInherited(opener)
		return isCovered && !isOFDLock()
	}
}

// newInheritanceCheck returns the check of thread for the file id.
func (s *server) newInheritanceCheck(thread caller.Thread, id model.InodeID) session.InheritanceCheck {
	return func(other *session.File, openTime time.Duration) bool {
		isOther := func(owner caller.Thread, descriptor int) bool {
			opened := s.identifyDescription(owner, descriptor)
			return opened == nil && thread.IsDescendantOf(getOpener(other)) || opened != nil && opened.file == other
		}
		var numbers []uint64
		s.mutex.Lock()
		for _, opened := range cmp.Or(s.files[id], &fileNodes{}).open {
			numbers = append(numbers, opened.number)
		}
		s.mutex.Unlock()
		return thread.HasInherited(getOpener(other), openTime, numbers, isOther)
	}
}

// selectDescription returns the description that a GETATTR of target is about, or nil if the node has been closed.
func (s *server) selectDescription(input *fuse.GetAttrIn, target *node) *description {
	s.mutex.Lock()
	if input.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		defer s.mutex.Unlock()
		return s.descriptions[input.Fh()]
	}
	var shown *description
	hasSecondary := false
	for _, opened := range target.descriptions {
		if opened.file == target.shown.file {
			shown = opened
		}
		hasSecondary = hasSecondary || !target.isShowingFile(opened.file)
	}
	if !hasSecondary {
		s.mutex.Unlock()
		return shown
	}
	candidates := slices.Clone(target.descriptions)
	s.mutex.Unlock()
	if described := s.findDescribed(getThread(&input.InHeader), target, candidates); described != nil {
		return described
	}
	return shown
}

// findDescribed returns the one of candidates, the descriptions of target, on which thread calls fstat, or nil. If the
// mount may not inspect thread, that is the newest that its process or an ancestor has opened.
func (s *server) findDescribed(thread caller.Thread, target *node, candidates []*description) *description {
	call := thread.ReadCall()
	if call.IsKnown() && !call.NamesDescriptorOf(target.number) {
		return nil
	}
	if call.IsStat() {
		if opened := s.identifyDescription(thread, call.GetDescriptor()); opened != nil && opened.node == target {
			return opened
		}
	}
	ancestry := thread.ListAncestry()
	for _, opened := range slices.Backward(candidates) {
		if slices.Contains(ancestry, getOpener(opened.file)) {
			return opened
		}
	}
	return nil
}
