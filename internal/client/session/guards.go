package session

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
)

// A lock on one file can guard the changes of another. A save lists those lock files, so that a reader under the same
// lock knows that it may advance.

// listSavedGuards returns the GuardFiles of a save that publishes h. It can release the mutex.
func (s *Session) listSavedGuards(h *openHandle) []model.InodeID {
	guards := s.listGuardFiles(h)
	if h.Kind() == handle.Appended { // Every reader follows an append.
		return guards
	}
	for _, added := range append(s.listNameGuards(guards), h.authors.releasedGuards...) {
		if len(guards) < model.MaxGuardCount && !slices.Contains(guards, added) {
			guards = append(guards, added)
		}
	}
	return guards
}

// listNameGuards returns the guards of the names of lockFiles. A program that removes its lock file at each unlock
// locks another inode each time.
func (s *Session) listNameGuards(lockFiles []model.InodeID) (guards []model.InodeID) {
	for _, id := range lockFiles {
		if file := s.inodes[id]; file != nil {
			guards = append(guards, model.MakeNameGuard(file.Ref.Location))
		}
	}
	return guards
}

// recordReleasedGuards precedes the release of r. An edit that began under that lock, and that the release does not
// save, is still guarded by it at its own save. It can release the mutex.
func (r *lockRelease) recordReleasedGuards() {
	s, held := r.session, r.holder
	var edits []*openHandle
	for h := range s.dirty {
		isSaved := slices.ContainsFunc(r.drafts, func(draft protectedDraft) bool { return draft.handle == h })
		if h.authors.firstSequence > r.firstSequence && h.inode != held.inode && h.IsIncomplete() && !isSaved {
			edits = append(edits, h)
		}
	}
	for _, h := range edits {
		sequence, guards := h.authors.lastSequence, s.listSavedGuards(h)
		if h.authors.lastSequence == sequence {
			h.authors.releasedGuards = slices.DeleteFunc(guards, func(id model.InodeID) bool {
				return id == model.UnlistedGuard
			})
		}
	}
}

// rewriteStart describes the open with O_TRUNC that has begun the rewrite of a handle.
type rewriteStart struct {
	task     TaskID
	sequence uint64
}

// recordRewrite follows the truncation of h by an open of caller.
func (h *openHandle) recordRewrite(caller Caller) {
	s := h.session
	if s.holderCount > 0 && !s.config.KeepsViews { // The tasks of such a front end are no threads.
		s.lockedRewrites[h] = rewriteStart{caller.Task, s.nextSequence()}
	}
}

// listGuardedRewrites returns the handles whose rewrite began under an exclusive lock that lock weakens in held.
func (s *Session) listGuardedRewrites(held *holder, lock model.Lock) (rewrites []*openHandle) {
	for h, start := range s.lockedRewrites {
		isGuard := func(part model.Range[heldLock]) bool {
			return part.Value.mode == model.LockExclusive && lock.Mode < model.LockExclusive &&
				h.isRewrittenUnder(part.Value.grant, start)
		}
		if h.inode != held.inode && slices.ContainsFunc(held.ranges.ListOverlaps(lock.Start, lock.End), isGuard) {
			rewrites = append(rewrites, h)
		}
	}
	slices.SortFunc(rewrites, func(a, b *openHandle) int { return cmp.Compare(b.id, a.id) })
	return rewrites
}

// isRewrittenUnder reports whether the rewrite of h began under granted, an exclusive lock on another file. The next
// holder must not read what preceded it. A shell is under the lock that flock(1) has taken through its descriptor.
func (h *openHandle) isRewrittenUnder(granted *grant, start rewriteStart) bool {
	claim := granted.holder.claim
	isHolder := start.task == granted.task || claim.Opener == h.opener && claim.Locker != h.opener
	isPlaceholder := h.IsNeverSaved() && !h.HasWrites()
	return h.IsRewriting() && start.sequence > granted.firstSequence && isHolder && !isPlaceholder
}

// findGuardingLocker precedes a read by caller that fills a cache with the content of the writable handle h. It returns
// another task of the same actor that holds a lock under which the revisions after that content were saved. That task
// would read the cache without a call.
func (h *openHandle) findGuardingLocker(ctx context.Context, caller Caller) (locker Caller, isFound bool, err error) {
	s, sequence := h.session, h.session.lockSequence
	if sequence <= h.reading.guardCheckSequence || h.isLocal() || len(h.listNewLockFiles(caller.Actor)) == 0 {
		return locker, false, nil
	}
	_, err = s.fetchFile(ctx, h.inode, protocol.GetFileRequest{})
	if err != nil {
		return locker, false, err
	}
	newest, base := &h.inode.newest, h.Base().Stat.Revision
	for held := range cmp.Or(s.actors[caller.Actor], &actor{}).holders {
		ref := held.inode.Ref
		isGuard := newest.Guards.Covers(ref.Inode, base) || newest.Guards.Covers(model.MakeNameGuard(ref.Location), base)
		if isGuard && newest.Revision > base && held.sequence > h.lockSequence && !held.isClosed {
			return Caller{Actor: held.locker, Task: held.ranges[0].Value.grant.task, User: caller.User}, true, nil
		}
	}
	h.reading.guardCheckSequence = sequence
	return locker, false, nil
}
