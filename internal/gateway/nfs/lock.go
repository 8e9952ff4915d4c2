package nfs

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A client sends flock as a lock on every byte, and the server cannot tell it from that of fcntl. On a mount the two
// kinds do not exclude each other. So a lock on every byte takes both, and excludes either kind on any host.

// lockState is the locks of one owner through one open. The mutex of the openFile guards it.
type lockState struct {
	*state
	owner  string
	ranges model.Ranges[model.LockMode]
	// flockMode is that of the flock that accompanies them.
	flockMode model.LockMode
	// grantSequence is the client.changeCount when the owner got its first range.
	grantSequence uint64
	// waiter is the owner's queued request, or nil.
	waiter *lockWaiter
	// advance has the last grant of the core. A waiter sets it before it is done.
	advance session.DeferredAdvance
}

func isExclusive(held model.Range[model.LockMode]) bool { return held.Value == model.LockExclusive }

// hasLockState requires the mutex of the openFile, as do hasLock and hasExclusiveLock.
func (v *view) hasLockState(isSelected func(*lockState) bool) bool {
	return slices.ContainsFunc(v.opens, func(open *openState) bool { return slices.ContainsFunc(open.locks, isSelected) })
}

func (v *view) hasLock() bool {
	return v.hasLockState(func(l *lockState) bool { return len(l.ranges) > 0 })
}

func (v *view) hasExclusiveLock() bool {
	return v.hasLockState(func(l *lockState) bool { return slices.ContainsFunc(l.ranges, isExclusive) })
}

// parseLock returns the lock that a request names, without an owner.
func parseLock(lockType nfsv4.NfsLockType4, offset, length uint64) (model.Lock, error) {
	lock := model.Lock{Mode: model.LockExclusive, Start: offset, End: offset + length}
	if lockType == nfsv4.READ_LT || lockType == nfsv4.READW_LT {
		lock.Mode = model.LockShared
	}
	if length == math.MaxUint64 {
		lock.End = model.LockEnd
	}
	if lock.End <= lock.Start {
		return lock, errInvalid
	}
	return lock, nil
}

// makeOwnerID is the same on every gateway.
func makeOwnerID(owner string) uint64 { return xxhash.Sum64String(owner) | 1 }

// setLock changes the locks of l in the core. It advances no view: see finishGrant.
func (l *lockState) setLock(
	file *session.File, caller session.Caller, lock model.Lock, interrupt <-chan struct{},
) error {
	lock.Owner = makeOwnerID(l.owner)
	return file.SetLock(caller, lock, session.LockOptions{Interrupt: interrupt, DeferredAdvance: &l.advance})
}

// releaseLock is setLock for an unlock. Unless publishes, it leaves the draft of the view as it is.
func (l *lockState) releaseLock(caller session.Caller, lock model.Lock, publishes bool) error {
	lock.Owner = makeOwnerID(l.owner)
	options := session.LockOptions{IsUndo: !publishes, DeferredAdvance: &l.advance}
	return l.getFile().SetLock(caller, lock, options)
}

// mayHaveWritten is false if the view has a draft without a change of the owner of l. The readers of a never-saved
// file, and the read-write opens of any, share the view of other writers.
func (l *lockState) mayHaveWritten() bool {
	v := l.open.view
	isReader := !l.open.hasReadWriteOpen && !slices.ContainsFunc(l.ranges, isExclusive)
	isCreatedByOther := v.draft.sequence == 0 && !l.open.hasChanged && v.file.GetStat().Revision == 0
	return !v.file.GetStatus().IsDirty || v.draft.mayBeWrittenBy(l.open.uid) && !isReader && !isCreatedByOther
}

// lowerLock gives the core the weaker mode of lock after a grant that the client has not had. It publishes nothing.
func (l *lockState) lowerLock(file *session.File, caller session.Caller, lock model.Lock) {
	lock.Owner = makeOwnerID(l.owner)
	options := session.LockOptions{IsUndo: true, DeferredAdvance: &session.DeferredAdvance{}}
	_ = file.SetLock(caller, lock, options) // The core repeats it after a timeout.
}

// listWeakerParts returns the parts of lock of which l has less, each with the mode that l has.
func (l *lockState) listWeakerParts(lock model.Lock) (parts []model.Lock) {
	start := lock.Start
	for _, held := range l.ranges.ListOverlaps(lock.Start, lock.End) {
		if start < held.Start {
			parts = append(parts, model.Lock{Start: start, End: held.Start})
		}
		if held.Value < lock.Mode {
			parts = append(parts, model.Lock{Mode: held.Value, Start: max(start, held.Start), End: min(lock.End, held.End)})
		}
		start = held.End
	}
	if start < lock.End {
		parts = append(parts, model.Lock{Start: start, End: lock.End})
	}
	return parts
}

// undoGrant leaves the core no more of lock than l has recorded.
func (l *lockState) undoGrant(caller session.Caller, lock model.Lock) {
	for _, part := range l.listWeakerParts(lock) {
		l.lowerLock(l.getFile(), caller, part)
	}
	if lock.IsEntire(lock.Mode) && lock.Mode > l.flockMode {
		l.lowerLock(l.getFile(), caller, makeFlock(l.flockMode))
	}
}

func (l *lockState) getFile() *session.File { return l.open.files[0] }

func makeFlock(mode model.LockMode) model.Lock {
	return model.Lock{Flock: true, Mode: mode, End: model.LockEnd}
}

// acquireNewLock takes lock, of whose range l has no byte. If it fails, l has what it had. It reads no changing field.
// It never waits for one kind of lock while it has the other, which the holder of the first can need.
func (l *lockState) acquireNewLock(
	file *session.File, caller session.Caller, lock model.Lock, interrupt <-chan struct{},
) error {
	if !lock.IsEntire(lock.Mode) {
		return l.setLock(file, caller, lock, interrupt)
	}
	for first, second := makeFlock(lock.Mode), lock; ; first, second = second, first {
		err := l.setLock(file, caller, first, interrupt)
		if err != nil {
			return err
		}
		err = l.setLock(file, caller, second, nil)
		if err == nil {
			return nil
		}
		l.lowerLock(file, caller, model.Lock{Flock: first.Flock, End: model.LockEnd})
		if interrupt == nil || !status.Is(err, status.WouldBlock) || isClosed(interrupt) {
			return err
		}
	}
}

// convertLock takes lock, which overlaps the ranges of l. It starts with the flock, because that can be undone.
func (l *lockState) convertLock(caller session.Caller, lock model.Lock) error {
	raisesFlock := lock.IsEntire(lock.Mode) && lock.Mode > l.flockMode
	if raisesFlock {
		err := l.setLock(l.getFile(), caller, makeFlock(lock.Mode), nil)
		if err != nil {
			return err
		}
	}
	err := l.setLock(l.getFile(), caller, lock, nil)
	if err != nil && raisesFlock {
		l.lowerLock(l.getFile(), caller, makeFlock(l.flockMode))
	}
	return err
}

// lowerFlock makes the flock of l no stronger than its weakest byte.
func (l *lockState) lowerFlock(caller session.Caller, publishes bool) error {
	mode, end := l.flockMode, uint64(0)
	for _, held := range l.ranges {
		if held.Start == end {
			mode, end = min(mode, held.Value), held.End
		}
	}
	if end != model.LockEnd {
		mode = model.LockNone
	}
	if mode == l.flockMode {
		return nil
	}
	l.flockMode = mode
	return l.releaseLock(caller, makeFlock(mode), publishes)
}

// recordLock follows the grant or the unlock of lock.
func (c *client) recordLock(l *lockState, lock model.Lock) {
	if len(l.ranges) == 0 {
		l.grantSequence = c.changeCount.Load()
		c.setLockLease(l.state, c.remote.GetLease())
	}
	l.ranges.SetRange(model.Range[model.LockMode]{Start: lock.Start, End: lock.End, Value: lock.Mode}, nil)
	if lock.IsEntire(lock.Mode) {
		l.flockMode = max(l.flockMode, lock.Mode)
	}
	if len(l.ranges) == 0 {
		c.setLockLease(l.state, nil)
	}
}

// removeLockState leaves the ranges of l, if it has any, to the close of its open.
func (c *client) removeLockState(l *lockState) {
	c.cancelWaiter(l)
	c.removeState(l.state)
	l.open.locks = slices.DeleteFunc(l.open.locks, func(other *lockState) bool { return other == l })
}

// dropUnseenLockState removes l if the client has not been told its stateid, and so will never free it.
func (c *client) dropUnseenLockState(l *lockState) {
	if l.id.Seqid == 0 && l.waiter == nil {
		c.removeLockState(l)
	}
}

// findLocker returns the state of the owner that locker names, and adds it if necessary.
func (c *compound) findLocker(locker nfsv4.Locker4) (*lockState, error) {
	if known, isKnown := locker.(*nfsv4.Locker4_FALSE); isKnown {
		return c.findLockState(known.LockOwner.LockStateid)
	}
	arguments := &locker.(*nfsv4.Locker4_TRUE).OpenOwner
	open, err := c.findOpen(arguments.OpenStateid)
	if err != nil {
		return nil, err
	}
	for _, existing := range slices.Clone(open.locks) {
		if existing.owner != string(arguments.LockOwner.Owner) {
			continue
		}
		if !existing.isRevoked() {
			return existing, nil
		}
		c.client.removeLockState(existing)
	}
	err = c.client.checkStateLimit()
	if err != nil {
		return nil, err
	}
	added := &lockState{owner: string(arguments.LockOwner.Owner)}
	c.finishInterruption(makeLockKey(c.client.hostName, c.current.handle.inode, makeOwnerID(added.owner)))
	added.state = c.client.addState(&state{open: open, lock: added})
	open.locks = append(open.locks, added)
	return added, nil
}

func (c *compound) findLockState(id nfsv4.Stateid4) (*lockState, error) {
	found, err := c.findFileState(id)
	switch {
	case err != nil:
		return nil, err
	case found.lock == nil:
		return nil, errBadStateID
	}
	return found.lock, nil
}

func (c *compound) lockRange(arguments *nfsv4.Lock4args) error {
	lock, err := parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	err = cmp.Or(checkRegularKind(c.current.handle.kind), err)
	if err != nil {
		return err
	}
	if known, isKnown := arguments.Locker.(*nfsv4.Locker4_FALSE); isKnown && lock.Mode == model.LockShared {
		c.publishBeforeRelease(known.LockOwner.LockStateid, lock)
	}
	file := c.client.lockFile(c.current.handle.inode)
	defer c.client.unlockFile(file)
	l, err := c.findLocker(arguments.Locker)
	if err != nil {
		return err
	}
	c.client.cancelOtherWaiters(file, l)
	defer c.client.dropUnseenLockState(l)
	c.current.stat = nil
	switch {
	case arguments.Reclaim:
		err = c.reclaimLock(l, lock)
	case lock.Mode == model.LockExclusive && !l.open.mode.hasWrite():
		err = statusError(nfsv4.NFS4ERR_OPENMODE)
	case l.open.view.file == nil:
		err = errIO
	default:
		err = c.acquireLock(l, lock, arguments.Locktype == nfsv4.READW_LT || arguments.Locktype == nfsv4.WRITEW_LT)
	}
	if status.Is(err, status.WouldBlock) {
		return c.denyLock(model.Lock{Mode: model.LockExclusive, Start: lock.Start, End: lock.End})
	}
	if err == nil {
		c.advanceState(l.state)
	}
	return err
}

func (c *compound) acquireLock(l *lockState, lock model.Lock, isBlocking bool) error {
	caller := c.user.getCaller()
	err := c.client.checkReclaimedLocks(c.user.uid)
	if err != nil {
		return err
	}
	isNew := len(l.ranges.ListOverlaps(lock.Start, lock.End)) == 0
	switch {
	case l.waiter != nil && l.waiter.lock == lock:
		err = l.pollWaiter()
	case isNew:
		c.client.cancelWaiter(l)
		err = l.acquireNewLock(l.getFile(), caller, lock, nil)
	default:
		c.client.cancelWaiter(l)
		err = l.convertLock(caller, lock)
	}
	if err == nil {
		err = c.finishGrant(l, lock)
	} else if status.Is(err, status.WouldBlock) && isBlocking && l.waiter == nil {
		c.client.startWaiter(l, caller, lock, isNew)
	}
	// After an error the flock is at most stronger than the ranges, which excludes no less.
	c.convertError(l.lowerFlock(caller, true))
	return err
}

// finishGrant gives l lock, which the core holds, and advances its view. Only a LOCK that succeeds makes the client
// drop its cache. After errDelay a waiter keeps it for the repetition of the request.
func (c *compound) finishGrant(l *lockState, lock model.Lock) error {
	v, caller := l.open.view, c.user.getCaller()
	for _, held := range slices.Clone(l.ranges.ListOverlaps(lock.Start, lock.End)) { // A downgrade cannot be undone.
		c.client.recordLock(l, model.Lock{
			Mode: min(held.Value, lock.Mode), Start: max(held.Start, lock.Start), End: min(held.End, lock.End),
		})
	}
	err := c.advanceView(l)
	switch {
	case err == nil:
		v.endLag()
		v.resetWriters()
		v.grantTime, v.hasWrittenUnderLock, v.paddingOffset = int64(clock.Now()), false, 0
	case len(l.listWeakerParts(lock)) == 0: // No other owner can have changed its bytes.
		v.sizeGate.setDeadline(0)
		return nil
	case errors.Is(err, errDelay):
		close(c.client.addWaiter(l, caller, lock, claimTimeout).done)
		return err
	default:
		l.undoGrant(caller, lock)
		return err
	}
	c.client.recordLock(l, lock)
	v.isUnverified.Store(false)
	_ = c.client.storeGrant(v) // Without a record a takeover is still safe.
	return nil
}

// publishBeforeRelease precedes an unlock or a downgrade of the range of lock by the owner with the stateid id. The
// next write or close of a file reports an error.
func (c *compound) publishBeforeRelease(id nfsv4.Stateid4, lock model.Lock) {
	file := c.client.lockFile(c.current.handle.inode)
	l, err := c.findLockState(id)
	if err != nil {
		c.client.unlockFile(file)
		return
	}
	v, grantSequence, held := l.open.view, l.grantSequence, l.ranges.ListOverlaps(lock.Start, lock.End)
	endsExclusiveLock := slices.ContainsFunc(held, isExclusive)
	// The core saves with the release, in one command, but knows nothing of siblings and loggers.
	isReleased := endsExclusiveLock || len(held) > 0 && lock.Mode == model.LockNone
	needsOwnSave := v.lag.isOutdated.Load() || v.draft.isMixed || len(file.views) > 1 || v.mayHaveLogger()
	if isReleased && v.getContent() != nil && needsOwnSave && l.mayHaveWritten() {
		c.endsLastLock = l.isLastLock(lock)
		c.convertError(c.publishOpenView(v))
		c.endsLastLock = false
	}
	c.client.unlockFile(file)
	if endsExclusiveLock {
		c.convertError(c.publishGuardedViews(v, grantSequence))
	}
}

// denyLock fails with conflict, whose owner the core does not know by name.
func (c *compound) denyLock(conflict model.Lock) error {
	denial := &nfsv4.Lock4denied{Offset: conflict.Start, Length: conflict.End - conflict.Start,
		Locktype: nfsv4.WRITE_LT}
	if conflict.End == model.LockEnd {
		denial.Length = math.MaxUint64
	}
	if conflict.Mode == model.LockShared {
		denial.Locktype = nfsv4.READ_LT
	}
	c.failureResults = denial
	return statusError(nfsv4.NFS4ERR_DENIED)
}

func (c *compound) unlockRange(arguments *nfsv4.Locku4args) error {
	lock, err := parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	if err != nil {
		return err
	}
	lock.Mode, c.current.stat = model.LockNone, nil
	c.publishBeforeRelease(arguments.LockStateid, lock)
	defer c.client.unlockFile(c.client.lockFile(c.current.handle.inode))
	l, err := c.findLockState(arguments.LockStateid)
	if err != nil {
		return err
	}
	if w := l.waiter; w != nil && w.lock.Start < lock.End && lock.Start < w.lock.End {
		c.client.cancelWaiter(l) // The unlock would also end its grant.
	}
	// The lock ends also if the publication fails, or goes on in the background.
	publishes := l.mayHaveWritten()
	err = l.releaseLock(c.user.getCaller(), lock, publishes)
	c.client.recordLock(l, lock)
	err = cmp.Or(err, l.lowerFlock(c.user.getCaller(), publishes))
	if err == nil {
		c.advanceState(l.state)
	}
	return err
}

func (c *compound) testRange(arguments *nfsv4.Lockt4args) error {
	lock, err := parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	err = cmp.Or(checkRegularKind(c.current.handle.kind), err)
	if err != nil {
		return err
	}
	var file *session.File
	if v := c.client.findView(c.current.handle); v != nil && v.file != nil {
		file = v.file
	} else {
		file, err = c.openNewest(readMode)
		if err != nil {
			return err
		}
		defer file.Close()
	}
	lock.Owner = makeOwnerID(string(arguments.Owner.Owner))
	conflict, err := file.TestLock(c.user.getCaller(), lock)
	if err == nil && conflict.Mode == model.LockNone && lock.IsEntire(lock.Mode) {
		lock.Flock = true
		conflict, err = file.TestLock(c.user.getCaller(), lock)
	}
	if err != nil || conflict.Mode == model.LockNone {
		return err
	}
	return c.denyLock(conflict)
}
