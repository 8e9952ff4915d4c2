package session

import (
	"cmp"
	"iter"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// actor is the state of a program that has opened a handle or holds a lock.
type actor struct {
	id ActorID
	// ancestors is valid once hasAncestors is set. It outlasts the program, whose last close can follow its end.
	ancestors    []ActorID
	hasAncestors bool
	// nameCount counts those of its handles that are in Session.exclusiveCreators.
	handleCount, nameCount int
	// unwarned holds the handles whose OnChange has not been called for a lock of the actor.
	unwarned set[*openHandle]
	// holders holds the locks that the actor has taken, or that were taken through a handle that it has opened.
	holders set[*holder]
	// readers holds the read-only handles that the actor has opened.
	readers set[*openHandle]
}

// task is the state of a thread that holds a lock.
type task struct {
	// Invariant: grants is not empty, and ordered by sequence.
	grants []*grant
	// guarded holds the handles whose unsaved changes the task has begun under a lock.
	guarded set[*openHandle]
}

func (s *Session) addActor(id ActorID) *actor {
	found := s.actors[id]
	if found == nil {
		found = &actor{id: id}
		s.actors[id] = found
	}
	return found
}

func (s *Session) dropUnusedActor(id ActorID) {
	if found := s.actors[id]; found != nil && found.handleCount == 0 && len(found.holders) == 0 {
		delete(s.actors, id)
	}
}

// listLineage returns id and then its ancestors. It can release the mutex.
func (s *Session) listLineage(id ActorID) []ActorID {
	known := cmp.Or(s.actors[id], &actor{})
	if !known.hasAncestors && id != 0 {
		var ancestors []ActorID
		s.runUnlocked(func() { ancestors = s.frontEnd.ListAncestors(id) })
		known.ancestors, known.hasAncestors = ancestors, true
	}
	return append([]ActorID{id}, known.ancestors...)
}

// warnHandles follows a grant on locked. A front end can answer the reads of a handle from its own cache until OnChange
// has been called once, so that must precede the first use that could advance the handle.
func warnHandles(unwarned set[*openHandle], locked *inode) {
	for h := range unwarned {
		if h.inode != locked {
			h.notifyChange()
			delete(unwarned, h)
		}
	}
}

// listNewLockFiles returns the other files on which id holds a lock that has yet to advance h, and their name guards.
func (h *openHandle) listNewLockFiles(id ActorID) (files []model.InodeID) {
	for held := range cmp.Or(h.session.actors[id], &actor{}).holders {
		if held.sequence > h.lockSequence && held.inode != h.inode && !held.isClosed {
			files = append(files, held.inode.Ref.Inode, model.MakeNameGuard(held.inode.Ref.Location))
		}
	}
	return files
}

func (s *Session) addGrant(added *grant) {
	locker := s.tasks[added.task]
	if locker == nil {
		locker = &task{}
		s.tasks[added.task] = locker
	}
	locker.grants = append(locker.grants, added)
}

func (s *Session) removeGrant(removed *grant) {
	locker := s.tasks[removed.task]
	if locker == nil {
		return
	}
	index, isFound := slices.BinarySearchFunc(locker.grants, removed.sequence, func(held *grant, sequence uint64) int {
		return cmp.Compare(held.sequence, sequence)
	})
	if isFound {
		locker.grants = slices.Delete(locker.grants, index, index+1)
	}
	if len(locker.grants) == 0 {
		delete(s.tasks, removed.task)
	}
}

// findNewestGrant returns the newest lock that the program of id believes that it holds, or nil.
func (s *Session) findNewestGrant(id TaskID) *grant {
	if locker := s.tasks[id]; locker != nil && id != 0 {
		for _, held := range slices.Backward(locker.grants) {
			if !held.holder.isClosed {
				return held
			}
		}
	}
	return nil
}

// IsEditUnderLock reports whether the actor of caller or an ancestor holds an exclusive lock on a part of the file
// of f, or on all of any file.
func (f *File) IsEditUnderLock(caller Caller) bool {
	s := f.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.listLineage(caller.Actor) {
		for held := range cmp.Or(s.actors[id], &actor{}).holders {
			if held.isExclusive() && (held.inode == f.handle.inode || held.ranges[0].End == model.LockEnd) {
				return true
			}
		}
	}
	return false
}

// listGuardFiles returns the files other than that of h on which its writers hold or have inherited an exclusive lock.
// It can release the mutex.
func (s *Session) listGuardFiles(h *openHandle) (files []model.InodeID) {
	if s.holderCount <= h.inode.countHolders() {
		return nil
	}
	for index, writer := range h.listAuthors() {
		locked := h.listLockedFiles(s.listLineage(writer))
		locked = append(locked, s.listOrphanedLockFiles(writer, h.inode)...)
		isIncomplete := slices.Contains(files, model.UnlistedGuard) || slices.Contains(locked, model.UnlistedGuard)
		switch {
		case index == 0:
			files = locked
		case s.config.SharesOpens: // The lock of any writer counts, since they are one.
			files = append(slices.DeleteFunc(files, func(file model.InodeID) bool {
				return slices.Contains(locked, file)
			}), locked...)
		default:
			files = slices.DeleteFunc(files, func(file model.InodeID) bool { return !slices.Contains(locked, file) })
		}
		if isIncomplete && !slices.Contains(files, model.UnlistedGuard) {
			files = append(files, model.UnlistedGuard)
		}
	}
	if len(files) > model.MaxGuardCount {
		return append(files[:model.MaxGuardCount], model.UnlistedGuard)
	}
	return files
}

// listOrphanedLockFiles returns the files other than except whose exclusive lock has outlasted the descriptor of its
// opener, and that id has inherited. Its ancestors may no longer show that. It can release the mutex.
func (s *Session) listOrphanedLockFiles(id ActorID, except *inode) (files []model.InodeID) {
	var claims []Claim
	fileByClaimID := map[uint64]model.InodeID{}
	for held := range s.orphanedHolders {
		if held.inode != except && held.isExclusive() && !held.isClosed && held.claim.Opener != id {
			claims, fileByClaimID[held.claim.ID] = append(claims, held.claim), held.inode.Ref.Inode
		}
	}
	if len(claims) > 0 {
		s.runUnlocked(func() { claims = s.frontEnd.SelectInheritedClaims(id, claims) })
	}
	for _, claim := range claims {
		files = append(files, fileByClaimID[claim.ID])
	}
	return files
}

// listLockedFiles returns the files other than that of h that actors have locked exclusively. model.UnlistedGuard
// stands for those after the first model.MaxGuardCount.
func (h *openHandle) listLockedFiles(actors []ActorID) (files []model.InodeID) {
	for held := range h.listHolders(actors) {
		switch {
		case held.inode == h.inode || !held.isExclusive() || slices.Contains(files, held.inode.Ref.Inode):
		case len(files) == model.MaxGuardCount:
			return append(files, model.UnlistedGuard)
		default:
			files = append(files, held.inode.Ref.Inode)
		}
	}
	return files
}

// listHolders yields the holders of actors, with repetitions. The newest locks of the task that has last used h under
// one come first, because they are the most likely to guard it.
func (h *openHandle) listHolders(actors []ActorID) iter.Seq[*holder] {
	s := h.session
	return func(yield func(*holder) bool) {
		if user := s.tasks[h.lockedTask]; user != nil {
			for _, granted := range slices.Backward(user.grants[max(0, len(user.grants)-model.MaxGuardCount):]) {
				if slices.Contains(actors, granted.holder.claim.Locker) && !yield(granted.holder) {
					return
				}
			}
		}
		for _, id := range actors {
			for held := range cmp.Or(s.actors[id], &actor{}).holders {
				if !yield(held) {
					return
				}
			}
		}
	}
}
