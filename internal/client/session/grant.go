package session

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A lock that would exclude no user of the name that its descriptor opened is refused with one of these.
var (
	errLocationLost = status.Errorf(status.DataLoss,
		"the file was renamed or removed while the host had no contact with the gateways: open it again")
	errFileReplaced = status.Errorf(status.DataLoss,
		"the file was deleted, and this descriptor has no access to the new file with its name: open it again")
	errAccessLost = status.Errorf(status.DataLoss,
		"an object write has replaced the content of the file, and the opener of this descriptor has no access to that")
	errNameLost = status.Errorf(status.DataLoss,
		"the file has lost its name without an unlink, so its lock would exclude no user of that name: open it again")
	errNameSeparated = status.Errorf(status.DataLoss, "an object write or delete has separated a hard link, "+
		"and the name that this descriptor opened no longer has its file: open it again")
)

// acceptGrant advances the handles that the lock covers, and then records it. It requires the turn of the holder.
func (c *lockCall) acceptGrant(reply *protocol.FileReply, isDowngrade bool) error {
	s, h, held := c.file.session, c.file.handle, c.holder
	ctx, wasLocked := s.remote.NewCallContext(), h.isLocked() || len(held.ranges) > 0 || c.options.IsHeld
	held.RecordGrant(c.request, reply) // An undo needs it too.
	if reply.Outcome == protocol.OutcomeApplied {
		h.inode.recordStat(reply.Location, &reply.Snapshot.Stat)
	} else {
		h.inode.isUnlinked = true
	}
	// A downgrade cannot be undone, and no other owner can have changed its bytes.
	isCertain := isDowngrade && len(held.listWeakerRanges(c.lock)) == 0
	err := h.checkGrant(ctx, reply, wasLocked)
	advanced := []*openHandle{h}
	if deferred := c.options.DeferredAdvance; deferred != nil {
		advanced = nil
		deferred.recordGrant(reply)
	} else if err == nil && !c.options.IsHeld {
		advanced, err = c.advanceHandles(ctx, reply, wasLocked)
	}
	if err == nil && held.claim.ID == 0 {
		err = s.reserveClaim()
	}
	switch {
	case held.lease.IsFenced():
		return remote.ErrFenced
	case isCertain:
	case err != nil:
		return err
	case c.isAbandoned:
		return remote.ErrInterrupted
	}
	c.recordGrant(reply)
	for _, other := range advanced {
		other.finishLock(held.sequence)
		other.lockedTask, other.lockedUseSequence = c.caller.Task, held.sequence
	}
	s.advanceReaders(ctx, c.caller, h)
	return nil
}

func (c *lockCall) recordGrant(reply *protocol.FileReply) {
	s, h, held, lock := c.file.session, c.file.handle, c.holder, &c.lock
	s.lockSequence = s.nextSequence()
	granted := &grant{
		holder: held, task: c.caller.Task, sequence: s.lockSequence, firstSequence: s.lockSequence,
		isRecordLock: lock.Mode == model.LockExclusive && !lock.IsEntire(lock.Mode), isConversion: len(held.ranges) > 0,
	}
	held.file, held.locker, held.sequence = c.file, c.caller.Actor, granted.sequence
	held.isClosed, held.killedCloser, h.hasLocked = false, 0, true
	s.addGrant(granted)
	s.setRange(held, c.lock, granted)
	held.RecordGrant(c.request, reply)
	c.mayBeGranted = false
	warnHandles(s.unwarned, nil)
}

// maxEagerReaderCount bounds the requests that one grant causes.
const maxEagerReaderCount = 32

// advanceReaders follows a grant to caller through locked. The caller's read-only handles advance now, in one round
// trip. If it has too many, and for those that it has inherited, their first use under the lock does that. So does the
// use of one that fails here, which reports the error.
func (s *Session) advanceReaders(ctx context.Context, caller Caller, locked *openHandle) {
	lineage := []ActorID{caller.Actor}
	if len(s.actors) > 1 {
		lineage = s.listLineage(caller.Actor)
	}
	for _, id := range append(lineage, locked.opener) {
		warnHandles(cmp.Or(s.actors[id], &actor{}).unwarned, locked.inode)
	}
	readers := cmp.Or(s.actors[caller.Actor], &actor{}).readers
	if len(readers) > maxEagerReaderCount {
		return
	}
	var advances sync.WaitGroup
	hasAdvances := false
	for reader := range readers {
		if reader.inode != locked.inode {
			hasAdvances = true
			advances.Add(1)
			s.runInBackground(func() {
				defer advances.Done()
				_ = reader.use(ctx, caller)
			})
		}
	}
	if hasAdvances {
		s.runUnlocked(advances.Wait)
	}
}

// checkGrant fails if the lock of reply would exclude no user of the name that h opened.
func (h *openHandle) checkGrant(ctx context.Context, reply *protocol.FileReply, wasLocked bool) error {
	s, file, stat := h.session, h.inode, &reply.Snapshot.Stat
	isNameless := reply.Outcome == protocol.OutcomeUnlinked
	switch {
	case isNameless && !s.remote.IsLocationCurrent(file.LocateTime):
		return errLocationLost
	case isNameless && reply.IsNameLost && !file.WasUnlinked && !file.removal.isLocal && !wasLocked:
		return errNameLost
	case !isNameless && !wasLocked && h.IsExcludedFrom(stat):
		return errFileReplaced
	case !isNameless && !wasLocked && !s.config.SharesOpens: // No lock advances a shared handle across an import.
		isPermitted, err := h.checkAccess(ctx, stat)
		if !isPermitted {
			return cmp.Or(err, errAccessLost)
		}
	}
	if stat.SeparationCount <= h.separationCount {
		return nil
	}
	entry, err := s.lookupName(ctx, h.openLocation, remote.LookupOptions{})
	if remote.IsGone(err) || err == nil && entry.Stat.Inode != file.Ref.Inode {
		return errNameSeparated
	}
	if err == nil {
		h.separationCount = stat.SeparationCount
	}
	return err
}

// advanceHandles advances the handle of the request, and for a POSIX lock the caller's other handles of the file. It
// returns those that now follow the lock.
func (c *lockCall) advanceHandles(
	ctx context.Context, reply *protocol.FileReply, wasLocked bool,
) (advanced []*openHandle, err error) {
	s, h := c.file.session, c.file.handle
	var known *model.Snapshot
	if reply.HasExtents {
		known = &reply.Snapshot
	}
	advance := handle.Advance{Cause: handle.ByLock, HoldsLock: wasLocked}
	if s.config.SharesOpens {
		advance.Cause = handle.BySharedLock
	}
	err = h.advanceForLock(ctx, known, advance)
	if err != nil || c.lock.Flock {
		return []*openHandle{h}, err
	}
	advanced = append(advanced, h)
	for _, other := range slices.Clone(h.inode.handles) {
		isCurrent := other.IsAt(h.inode.newest.Revision) && !slices.ContainsFunc(h.inode.writers, other.isBehind)
		// A current writer must not advance again at its first use under the lock.
		isRelevant := !isCurrent || other.IsWritable() && other.opener == c.caller.Actor
		if other == h || !isRelevant || !c.coversHandle(other) {
			continue
		}
		advance.HoldsLock = wasLocked || other.isLocked()
		// A handle that has failed reports that at its own next use.
		err = other.advanceFrom(ctx, known, advance)
		if err != nil && other.State() != handle.Failed {
			return nil, err
		}
		advanced = append(advanced, other)
	}
	return advanced, nil
}

// advanceForLock is advanceFrom that also checks the bucket under strict consistency.
func (h *openHandle) advanceForLock(ctx context.Context, known *model.Snapshot, advance handle.Advance) error {
	err := h.advanceFrom(ctx, known, advance)
	if err != nil || !h.session.config.Strict {
		return err
	}
	err = h.beginTurn(ctx)
	if err != nil {
		return err
	}
	defer h.turn.release()
	return h.advanceToNewest(ctx, advance)
}

// coversHandle can release the mutex.
func (c *lockCall) coversHandle(other *openHandle) bool {
	if c.options.CoversFile == nil || len(other.files) == 0 {
		return other.opener == c.caller.Actor && len(other.files) > 0
	}
	files := slices.Clone(other.files)
	return c.file.session.ask(func() bool { return slices.ContainsFunc(files, c.options.CoversFile) }, false)
}
