package nfs

import (
	"errors"
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A host whose state this gateway lacks reclaims its opens and locks before it sends anything else. It keeps its cached
// pages and its uncommitted writes, so a view continues only if its content is known to be what it was:
//
//   - A view with a draft gets that draft.
//   - A view with a stored snapshot gets that: see stored_views.go.
//   - Any other gets the newest revision. Unless that extends the one in its handle, or its stored publication, the
//     view is unverified: it fails each read and write until a lock, which makes the host drop its pages.
//   - A view that cannot be continued is lost, and fails each use. Its committed writes are in a conflict copy.
//   - A lock that the lease does not have is refused, and its user can change nothing until it closes that open.
//     If that is root, no user can.

// restoredSequence is the draft.sequence of a restored draft, which can follow any lock.
const restoredSequence = math.MaxUint64

const (
	// errNoGrace makes Linux give up all its remaining reclaims, so it only follows RECLAIM_COMPLETE.
	errNoGrace    = statusError(nfsv4.NFS4ERR_NO_GRACE)
	errReclaimBad = statusError(nfsv4.NFS4ERR_RECLAIM_BAD)
)

func (c *compound) completeReclaim(isForOneFileSystem bool) error {
	if isForOneFileSystem {
		return c.current.checkPresence()
	}
	c.session.hasCompletedReclaim.Store(true)
	t := c.client.takeover.Swap(nil)
	if t == nil {
		return statusError(nfsv4.NFS4ERR_COMPLETE_ALREADY)
	}
	defer c.client.hasFinishedTakeover.Store(true)
	err := c.finishTakeover(t)
	if err != nil {
		c.server.logError("the takeover of an NFS client is incomplete", c.client.hostName, err)
	}
	if isTimeout(err) { // Nothing else would end the locks and the drafts that remain.
		c.client.releaseLease(t.lease)
	}
	return nil
}

func (c *openCall) reclaimOpen() (err error) {
	handle, t := c.current.handle, c.client.takeover.Load()
	if handle.kind != model.KindFile {
		return checkRegularKind(handle.kind)
	}
	if t == nil {
		// Another gateway has told the host that its state is gone, and the host has come back before its takeover there.
		c.restartsTakeover = !c.session.hasCompletedReclaim.Load()
		return errNoGrace
	}
	c.creation, c.isReclaim = nil, true
	t.hasContinued.Store(true)
	defer func() {
		if err != nil && !errors.Is(err, errDelay) {
			t.recordRefusal(handle.inode)
		}
	}()
	err = c.reclaimReservation(t, handle.inode)
	if err != nil {
		return err
	}
	file := c.client.lockFile(handle.inode)
	defer c.client.unlockFile(file)
	if handle.revision == 0 && !t.isContinuous(handle) {
		defer c.fenceCreator(file)
	}
	switch existing := findView(file.views, handle); {
	case existing == nil:
	case existing.file == nil:
		return c.finishOpen(file, existing, nil, false)
	case c.mode == readMode || t.isContinuous(handle) || existing.draft.sequence == restoredSequence:
		return c.joinView(file, existing)
	default:
		return errStale
	}
	v := &view{handle: handle}
	// The earlier gateway can have refused an O_TRUNC, whose last attempt must not be refused again.
	v.usage.isReclaimed, v.usage.hasRefusedTruncation = true, true
	v.restoreLag(t.storedViews[handle])
	err = c.continueView(t, v)
	if isTimeout(err) {
		return errDelay
	}
	c.client.restoreEdits(v, t.storedViews[handle])
	v.usage.hasLogger = v.usage.hasLogger || v.usage.hasAppended
	return c.finishOpen(file, v, v.file, false)
}

// reclaimsDraft reports whether c reclaims an open whose close must publish the draft of v.
func (c *openCall) reclaimsDraft(v *view) bool {
	return c.isReclaim && c.mode.hasWrite() && v.draft.sequence == restoredSequence && v.draft.mayBeWrittenBy(c.user.uid)
}

// fenceCreator follows the reclaim of a never-saved file whose lease has ended. If its name was created with O_EXCL,
// which no reclaim shows, it counts as a lock.
func (c *openCall) fenceCreator(file *openFile) {
	v := findView(file.views, c.current.handle)
	if v == nil || v.file != nil {
		return
	}
	for _, open := range v.opens {
		c.client.addLostClaim(open, open.uid)
	}
}

// continueView sets the content of v. If it fails, v is lost.
func (c *openCall) continueView(t *takeover, v *view) error {
	remains, err := t.takeRemains(v.handle, c.mode)
	switch {
	case remains != nil:
		return c.restoreView(t, v, remains)
	case err != nil || c.mode.hasWrite() && !t.isContinuous(v.handle):
		return errIO
	}
	if stored := t.storedViews[v.handle]; stored != nil && !stored.IsPublication {
		return c.restoreStoredView(stored, v)
	}
	ref, err := c.locateReclaimedFile(t)
	if err != nil {
		return err
	}
	opened, err := c.client.core.OpenFile(c.user.getCaller(), ref, c.makeOpenOptions())
	if err != nil {
		return err
	}
	stat := opened.GetStat()
	reached, isCertain := t.addPublication(v.handle)
	v.hasOnlyLockedEdits = hasOnlyLockedEdits(&stat, reached.revision)
	v.isUnverified.Store(!isCertain || !reached.isExtendedBy(&stat))
	if v.isUnverified.Load() && !v.hasOnlyLockedEdits && c.mode != readWriteMode { // No lock is likely to follow.
		opened.Close()
		return errStale
	}
	v.file = opened
	v.usage.hasAppended = c.mode == writeMode && stat.Revision > v.handle.revision
	v.usage.mayBeRewrite = v.mayBeEmptyRewrite(c.mode)
	if c.mode.hasWrite() && !v.isUnverified.Load() { // The shard soon forgets the result of the save.
		_ = c.client.storePublication(v) // Without a record a takeover is still safe.
	}
	return nil
}

// mayBeEmptyRewrite describes a view without a draft that is reclaimed with mode.
func (v *view) mayBeEmptyRewrite(mode openMode) bool {
	stat := v.file.GetStat()
	return mode.hasWrite() && v.handle.viewNumber&emptyRewriteFlag != 0 && stat.Size == 0 &&
		stat.Revision == v.handle.revision
}

// hasOnlyLockedEdits describes the revisions of stat after revision. Appends count as such edits.
func hasOnlyLockedEdits(stat *model.Stat, revision model.Revision) bool {
	return min(stat.UnmergeableRevision, stat.AppendBase) <= revision && !stat.HasImportedBytesAfter(revision)
}

// locateReclaimedFile prefers the location that the locks of the file have, which follows every rename.
func (c *openCall) locateReclaimedFile(t *takeover) (model.FileRef, error) {
	if locks := t.locks[c.current.handle.inode]; len(locks) > 0 {
		return locks[0].File, nil
	}
	found, err := c.client.findNewest(c.current.handle)
	if err != nil {
		return model.FileRef{}, err
	}
	return found.getRef(), nil
}

func (c *openCall) restoreView(t *takeover, v *view, remains *session.Remains) error {
	restored, err := c.client.core.RestoreFile(c.user.getCaller(), *remains, c.makeOpenOptions())
	if err != nil {
		t.returnRemains(remains, !isTimeout(err))
		return err
	}
	v.restoreDraft(restored, remains)
	// A truncation to 0 is a rewrite unless it is that of resizeLog.
	if d := &v.draft; c.mode == writeMode && d.hasTruncation && !d.isRewrite && restored.GetStat().Size == 0 {
		d.isEdit, d.savedSize = false, 0
	}
	// The draft lists the files whose locks its author held, which a rewrite can have preceded.
	isGuarded := !v.draft.isRewrite && (restored.GetStatus().HasWrites || restored.GetStat().Revision > 0)
	c.client.setCommitted(v, isGuarded)
	return nil
}

// restoreDraft gives v the content restored, which has remains.
func (v *view) restoreDraft(restored *session.File, remains *session.Remains) {
	v.file, v.draft = restored, draft{isEdit: true, isRewrite: true, sequence: restoredSequence}
	if remains.Draft != nil {
		request := &remains.Draft.Request
		v.draft.isRewrite, v.draft.author, v.draft.guardFiles = request.IsRewrite, request.User, request.GuardFiles
		v.draft.wasLocked, v.draft.hadReadWriteOpen = request.Locked, request.HasReadWriteOpen
		if request.Locked && version.GetActive() < 5 { // A gateway of that version records the first opener instead.
			v.draft.author = 0
		}
		if request.MayStayOpen {
			v.setCloseDeadlines(len(request.GuardFiles) == 0)
		}
		v.draft.savedSize, v.draft.firstOffset = request.BaseSize, request.BaseSize
		v.draft.hasTruncation, v.draft.isCommitted = request.Retained < request.BaseSize, true
		if request.Base > 0 && restored.IsExtension() {
			v.draft.isEdit = false
			v.draft.appended = model.Ranges[bool]{{Start: request.BaseSize, End: request.Size, Value: true}}
		}
	}
}

// restoreLag gives v what stored, which may be nil, says of its appends.
func (v *view) restoreLag(stored *protocol.StoredView) {
	if stored != nil && stored.MergesAppends {
		v.lag.isOutdated.Store(true)
		v.lag.mergesAppends.Store(true)
		v.lag.readableOffset.Store(stored.ReadableOffset)
		v.lag.isTruncated, v.lag.movedOffset, v.usage.hasLogger = true, stored.MovedOffset, stored.HasLogger
	}
}

// restoreEdits follows restoreLag and the restoration of the content of v. It lets v edit that again if the file has
// only grown. The record stored, which may be nil, can precede a truncation.
func (c *client) restoreEdits(v *view, stored *protocol.StoredView) {
	if stored == nil || !stored.AllowsEdits || v.file == nil {
		return
	}
	newest, err := c.core.GetStat(v.file.GetFileRef())
	v.lag.isTruncated = err != nil || newest.AppendBase > v.file.GetStat().Revision
}

// reclaimLock gives l what the lease has of lock. It requires the mutex of the openFile.
func (c *compound) reclaimLock(l *lockState, lock model.Lock) error {
	t, v := c.client.takeover.Load(), l.open.view
	if t == nil {
		return errNoGrace
	}
	parts := selectHeldParts(t.locks[v.handle.inode], makeOwnerID(l.owner), lock)
	var err error = errReclaimBad
	if parts != nil && v.file != nil {
		err = c.restoreLocks(l, parts)
	}
	// Under a later lease the core would have granted a lock that another host can have had meanwhile.
	if err != nil || t.lease.IsFenced() {
		c.client.addLostClaim(l.open, c.client.getLockScope(l.open.uid))
		t.recordRefusal(v.handle.inode)
		return errReclaimBad
	}
	v.resetWriters()
	if v.hasOnlyLockedEdits { // Nobody else has changed the bytes that the lock covers.
		v.isUnverified.Store(false)
	}
	return nil
}

// selectHeldParts returns the locks of owner in inventory that make up lock, or nil if they lack a byte of it. A part
// is shared where the host has asked for a downgrade, and has not had the reply.
func selectHeldParts(inventory []protocol.HeldLock, owner uint64, lock model.Lock) (parts []model.Lock) {
	missing := model.Ranges[bool]{{Start: lock.Start, End: lock.End, Value: true}}
	for _, held := range inventory {
		part := model.Lock{
			Flock: held.Lock.Flock, Mode: min(held.Lock.Mode, lock.Mode),
			Start: max(held.Lock.Start, lock.Start), End: min(held.Lock.End, lock.End),
		}
		if held.Lock.Owner != owner || part.Start >= part.End || part.Flock && !lock.IsEntire(lock.Mode) {
			continue
		}
		parts = append(parts, part)
		if !part.Flock {
			missing.SetRange(model.Range[bool]{Start: part.Start, End: part.End}, nil)
		}
	}
	if len(missing) > 0 {
		return nil
	}
	return parts
}

// restoreLocks tells the core of parts, by requesting them again.
func (c *compound) restoreLocks(l *lockState, parts []model.Lock) error {
	flockMode := l.flockMode
	defer func() { l.flockMode = flockMode }()
	for _, part := range parts {
		part.Owner = makeOwnerID(l.owner)
		err := l.getFile().SetLock(c.user.getCaller(), part, session.LockOptions{IsHeld: true})
		switch {
		case err != nil:
			return err
		case part.Flock:
			flockMode = part.Mode
		default:
			c.client.recordLock(l, part)
		}
	}
	return nil
}

// everyUser is the key of client.lostLockCounts that fences all users. No request has this uid.
const everyUser = math.MaxUint32

// getLockScope returns the users that a lost lock of uid fences. A process of root can have become any user.
func (c *client) getLockScope(uid uint32) uint32 {
	if uid == c.export.getRootUID() {
		return everyUser
	}
	return uid
}

// addLostClaim fences uid until the close of open. It requires the mutex of the openFile, as does endLostClaims.
func (c *client) addLostClaim(open *openState, uid uint32) {
	if slices.Contains(open.fencedUIDs, uid) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	open.fencedUIDs = append(open.fencedUIDs, uid)
	c.lostLockCounts[uid]++
}

func (c *client) endLostClaims(open *openState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, uid := range open.fencedUIDs {
		c.lostLockCounts[uid]--
		if c.lostLockCounts[uid] == 0 {
			delete(c.lostLockCounts, uid)
		}
	}
	open.fencedUIDs = nil
}

// checkReclaimedLocks fails while an open whose lock could not be reclaimed fences uid.
func (c *client) checkReclaimedLocks(uid uint32) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lostLockCounts[uid] > 0 || c.lostLockCounts[everyUser] > 0 {
		return remote.ErrLockLost
	}
	return nil
}
