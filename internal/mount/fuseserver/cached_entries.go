package fuseserver

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The kernel caches the entry of a directory for the rest of its lease, so a host that is idle, paused or cut off needs
// no message. A recall expires the entry, for which the kernel locks the parent. See
// journal/decisions/cached-directory-entries.md.

const (
	// entryTimeoutMargin covers the time until the kernel applies a reply, from which it counts the timeout.
	entryTimeoutMargin = 100 * time.Millisecond
	// An expiry that takes slowExpiryDuration can be waiting for a rename that waits for a recall itself. The entries
	// of that parent are then not cached for contendedParentDuration.
	slowExpiryDuration      = 200 * time.Millisecond
	contendedParentDuration = time.Minute
)

// errOutdatedEntry makes the kernel repeat a call without cached entries.
var errOutdatedEntry = status.Errorf(status.Rejected,
	"the kernel can have used the entry of a directory that has left it")

// cachedEntry describes the kernel's entry of a directory. Its times are on clock.Now.
type cachedEntry struct {
	// deadline is when the timeouts of all replies have ended. grantTime is when the last of those was sent.
	deadline, grantTime time.Duration
	// pendingThread got that reply and may not have applied it, or is 0. Other threads got theirs by otherGrantTime.
	pendingThread  caller.Thread
	otherGrantTime time.Duration
	// expiredGrantTime is the latest grantTime that an expiry has undone.
	expiredGrantTime time.Duration
	// isChanging means that this host is renaming, replacing or removing the entry, under the lock of its parent.
	isChanging bool
	// needsSettlement means that such a change has begun or met a recall since settleEntry last looked.
	needsSettlement bool
	// hasRefusedMove means that a lookup of the directory's new name has been refused since grantTime.
	hasRefusedMove bool
}

func (e *cachedEntry) mayBeValid() bool {
	return e.expiredGrantTime < e.grantTime && clock.Now() < e.deadline
}

// getApplyTime returns when the callers have probably applied all replies.
func (e *cachedEntry) getApplyTime() time.Duration {
	if e.pendingThread == 0 {
		return e.otherGrantTime + typicalReplyDelay
	}
	return e.grantTime + typicalReplyDelay
}

// recordRequest notes that thread has applied its replies.
func (e *cachedEntry) recordRequest(thread caller.Thread) {
	if e.pendingThread == thread {
		e.pendingThread = 0
	}
}

// grantEntryTimeout returns how long the kernel may cache the entry of directory, whose lease has remaining. It follows
// the record of the reply to thread, and requires s.mutex.
func (s *server) grantEntryTimeout(directory *node, remaining time.Duration, thread caller.Thread) time.Duration {
	now := directory.kernel.replyTime
	parent := s.nodes[s.getNodeID(directory.location.Directory)]
	if remaining <= 0 || !s.cachesEntries() || parent == nil || now < parent.contendedUntil {
		return 0
	}
	entry := &directory.entry
	if thread == 0 {
		entry.otherGrantTime = now
	} else if entry.pendingThread != 0 && entry.pendingThread != thread {
		entry.otherGrantTime = entry.grantTime
	}
	entry.deadline, entry.grantTime = max(entry.deadline, now+remaining+entryTimeoutMargin), now
	entry.pendingThread, entry.hasRefusedMove = thread, false
	return remaining
}

// cachesEntries is false if each component of a path needs a check of the bucket or of a squashed caller, and if
// refusesWalk could not identify the calls.
func (s *server) cachesEntries() bool {
	return !s.remote.IsStrict() && !s.isRootSquashed && s.device.HasCapability(fuse.CAP_HAS_EXPIRE_ONLY) &&
		caller.MayTraceCallers()
}

// expireEntry returns once the kernel looks directory up again. It requires s.mutex, and releases it meanwhile.
func (s *server) expireEntry(directory *node) {
	for directory.entry.mayBeValid() {
		entry, location := directory.entry, directory.location
		parentID := s.getNodeID(location.Directory)
		s.mutex.Unlock()
		time.Sleep(entry.getApplyTime() - clock.Now()) // A reply in flight would undo the expiry.
		startTime := clock.Now()
		s.device.ExpireEntry(parentID, location.Name, entry.deadline-startTime)
		s.mutex.Lock()
		if parent := s.nodes[parentID]; parent != nil && clock.Now()-startTime > slowExpiryDuration {
			parent.contendedUntil = clock.Now() + contendedParentDuration
		}
		if directory.location == location { // Otherwise this host has renamed it meanwhile.
			directory.entry.expiredGrantTime = max(directory.entry.expiredGrantTime, entry.grantTime)
			return
		}
	}
}

// RecallDirectory implements remote.DirectoryObserver.
func (s *server) RecallDirectory(directory model.InodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recalled := s.nodes[s.getNodeID(directory)]
	if recalled == nil {
		return
	}
	hasAttributes := clock.Now()-recalled.kernel.replyTime <= dirlease.Duration
	if recalled.entry.isChanging { // The expiry would wait for that change, which can be waiting for the recall.
		recalled.entry.needsSettlement = true
	} else {
		s.expireEntry(recalled)
	}
	if !hasAttributes {
		return
	}
	// The kernel cannot be told of a node before it has applied the first reply.
	if delay := recalled.addTime + typicalReplyDelay - clock.Now(); delay > 0 && recalled.useCount == 0 {
		s.mutex.Unlock()
		time.Sleep(delay)
		s.mutex.Lock()
	}
	s.device.InvalidateAttributes(recalled.id)
}

// beginDirectoryChange tells recalls that thread is changing directory, so the kernel has that node. It requires
// s.mutex, and the returned function does not.
func (s *server) beginDirectoryChange(directory *node, thread caller.Thread) (endChange func()) {
	directory.useCount++
	directory.entry.recordRequest(thread)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		directory.useCount--
	}
}

// beginEntryChange is beginDirectoryChange for the rename or removal of target, which may be nil or a file.
// The returned function precedes the reply.
func (s *server) beginEntryChange(target *node, thread caller.Thread) (endChange func()) {
	if target == nil || !target.isDirectory() {
		return func() {}
	}
	endDirectoryChange := s.beginDirectoryChange(target, thread)
	target.entry.isChanging, target.entry.needsSettlement = true, true
	return func() {
		defer endDirectoryChange()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.settleEntry(target)
		target.entry.isChanging = false
	}
}

// expireChildEntries follows the replacement of the mounted directory by another. It requires s.mutex, and releases it
// meanwhile.
func (s *server) expireChildEntries(directory model.InodeID) {
	var children []*node
	for _, child := range s.nodes {
		if child.location.Directory == directory && child.entry.mayBeValid() {
			children = append(children, child)
		}
	}
	for _, child := range children {
		s.expireEntry(child)
	}
}

// refusesWalk reports whether a request about the directory node id, which has left its location, must fail with
// errOutdatedEntry. Its caller can have passed an entry that a recall has not expired, or that a late reply has
// renewed. The recall has invalidated the attributes, so each walk through that entry makes such a request.
func (s *server) refusesWalk(id uint64, thread caller.Thread) bool {
	s.mutex.Lock()
	entry, state := s.nodes[id].entry, s.threads.getState(thread)
	isInDoubt := entry.deadline != 0 && clock.Now() < entry.deadline+maxReplyDelay &&
		(!state.isRetrying() || state.hasMissedName)
	s.mutex.Unlock()
	if !isInDoubt {
		return false
	}
	call := thread.ReadCall()
	// A call with a descriptor is not repeated, so an unidentified one fails only while the entry is known to be valid.
	if !call.ResolvesPath() && (!entry.mayBeValid() || call.HasOnlyDescriptor() && !thread.IsRingWorker()) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.threads.getState(thread).expectRetry()
	return true
}

// settleEntry follows a change of directory by this host. The kernel keeps the timeout of an entry, even through a
// rename. So a new lease must cover the entry, or it must end. It requires s.mutex, and releases it meanwhile.
func (s *server) settleEntry(directory *node) {
	for directory.entry.needsSettlement {
		directory.entry.needsSettlement = false
		ref := directory.getRef()
		if !directory.entry.mayBeValid() || s.entries[ref.Location] != directory { // The kernel drops a removed entry.
			return
		}
		s.mutex.Unlock()
		_, _ = s.lookupStat(ref.Location)
		leased, remaining := s.remote.GetLeasedDirectory(ref.Location)
		s.mutex.Lock()
		if remaining <= 0 || leased.Inode != ref.Inode {
			s.expireEntry(directory)
		}
	}
}
