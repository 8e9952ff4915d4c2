package nfs

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// No gateway replicates the state of its clients. The cluster has the lease of a host with its locks and drafts, and
// the host has the list of its opens and locks. So any gateway can take a host over:
//
//  1. It adopts the lease, which keeps the earlier gateway from any further change, and fetches its inventory.
//  2. The host reclaims its opens and locks, and gets what the inventory has for them: see reclaim.go. Other hosts need
//     no grace period, because the locks have never been free.
//  3. What the host has not reclaimed belongs to a close or an unlock that the failure has interrupted, and which it
//     will not repeat. The gateway finishes those.

// takeover is the inventory of a client's first lease until the end of its reclaims.
type takeover struct {
	lease *remote.Lease
	// hasContinued means that the host has shown state of another gateway. Otherwise it has mounted afresh.
	hasContinued atomic.Bool
	locks        map[model.InodeID][]protocol.HeldLock
	reservations []*namespace.Reservation
	appliedCalls map[uint64]protocol.AppliedCall
	storedViews  map[fileHandle]*protocol.StoredView
	// wasInterrupted has the calls that the host has yet to repeat. Server.refusedCalls also has those that it has
	// repeated at another gateway.
	wasInterrupted map[refusedCallKey]bool

	mutex sync.Mutex
	// drafts and creations have what no open has taken. refusedDrafts belong to opens that could not be continued.
	drafts, refusedDrafts []*protocol.Draft
	creations             map[model.InodeID]*protocol.CreatedFile
	hasDraft              map[model.InodeID]bool
	// hasRefusal has the files with a failed reclaim. What remains of them is no sign of a close or an unlock.
	hasRefusal map[model.InodeID]bool
}

func fetchTakeover(transport *remote.Client, shardCount int, hasContinued bool) (*takeover, error) {
	t := &takeover{
		lease: transport.GetLease(), locks: map[model.InodeID][]protocol.HeldLock{},
		creations: map[model.InodeID]*protocol.CreatedFile{}, hasDraft: map[model.InodeID]bool{},
		hasRefusal: map[model.InodeID]bool{}, wasInterrupted: map[refusedCallKey]bool{},
	}
	t.hasContinued.Store(hasContinued)
	inventory, err := transport.FetchInventory(transport.NewCallContext(), t.lease)
	if t.lease.IsFenced() {
		return t, nil
	}
	t.appliedCalls = map[uint64]protocol.AppliedCall{}
	for _, applied := range inventory.AppliedCalls {
		t.appliedCalls[applied.CallID] = applied
	}
	t.storedViews = map[fileHandle]*protocol.StoredView{}
	for _, stored := range inventory.StoredViews {
		handle, _ := decodeFields(stored.Handle, shardCount) // A gateway has encoded it.
		t.storedViews[handle] = &stored
	}
	for _, held := range inventory.Locks {
		t.locks[held.File.Inode] = append(t.locks[held.File.Inode], held)
	}
	for _, created := range inventory.CreatedFiles {
		t.creations[created.File.Inode] = &created
	}
	// A renamed file can have left an older copy of its draft on another shard.
	slices.SortFunc(inventory.Drafts, func(a, b protocol.Draft) int {
		return cmp.Or(cmp.Compare(a.Request.DraftID, b.Request.DraftID), cmp.Compare(b.RenameCount, a.RenameCount))
	})
	hasSameID := func(a, b protocol.Draft) bool { return a.Request.DraftID == b.Request.DraftID }
	for _, staged := range slices.CompactFunc(inventory.Drafts, hasSameID) {
		t.drafts, t.hasDraft[staged.Request.File.Inode] = append(t.drafts, &staged), true
	}
	return t, err
}

// makeDraftLabel names the draft of the view with handle.
func makeDraftLabel(handle fileHandle) uint64 { return xxhash.Sum64(handle.appendFields(nil)) }

// isContinuous reports whether the host has had this lease ever since it got handle. Otherwise a draft of that handle
// can have become a conflict copy.
func (t *takeover) isContinuous(handle fileHandle) bool {
	return handle.incarnation == getIncarnation(t.lease) && !t.lease.IsFenced()
}

// takeRemains returns the unsaved changes of the view with handle, or nil. It fails if they cannot be continued.
func (t *takeover) takeRemains(handle fileHandle, mode openMode) (*session.Remains, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var labelled []*protocol.Draft
	label := makeDraftLabel(handle)
	t.drafts = slices.DeleteFunc(t.drafts, func(candidate *protocol.Draft) bool {
		if session.HasLabel(candidate.Request.DraftID, label) {
			labelled = append(labelled, candidate)
		}
		return slices.Contains(labelled, candidate)
	})
	remains := &session.Remains{Lease: t.lease, Creation: t.creations[handle.inode]}
	switch {
	case len(labelled) == 1 && labelled[0].Request.File.Inode == handle.inode:
		remains.Draft = labelled[0]
	case len(labelled) > 0: // The view has lost a race, or an earlier one with its handle could not publish.
		t.refusedDrafts = append(t.refusedDrafts, labelled...)
		return nil, errIO
	case remains.Creation == nil || !mode.hasWrite() || t.hasDraft[handle.inode] || !t.isContinuous(handle):
		return nil, nil
	}
	delete(t.creations, handle.inode)
	return remains, nil
}

// returnRemains undoes takeRemains. With isRefused the draft will become a conflict copy.
func (t *takeover) returnRemains(remains *session.Remains, isRefused bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if remains.Creation != nil {
		t.creations[remains.Creation.File.Inode] = remains.Creation
	}
	switch {
	case remains.Draft == nil:
	case isRefused:
		t.refusedDrafts = append(t.refusedDrafts, remains.Draft)
	default:
		t.drafts = append(t.drafts, remains.Draft)
	}
}

func (t *takeover) recordRefusal(inode model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasRefusal[inode] = true
}

func (t *takeover) isRefused(inode model.InodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasRefusal[inode]
}

// listUnreclaimed returns the remains that no open has taken, and those that must become conflict copies.
func (t *takeover) listUnreclaimed() (closed, abandoned []session.Remains) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, staged := range t.drafts {
		if t.hasRefusal[staged.Request.File.Inode] {
			abandoned = append(abandoned, session.Remains{Lease: t.lease, Draft: staged})
		} else {
			closed = append(closed, session.Remains{Lease: t.lease, Draft: staged})
		}
	}
	for inode, created := range t.creations {
		if !t.hasDraft[inode] {
			closed = append(closed, session.Remains{Lease: t.lease, Creation: created})
		}
	}
	for _, staged := range t.refusedDrafts {
		abandoned = append(abandoned, session.Remains{Lease: t.lease, Draft: staged})
	}
	if !t.hasContinued.Load() {
		return nil, append(abandoned, closed...)
	}
	return closed, abandoned
}

// finishTakeover is step 3. It publishes before it unlocks.
func (c *compound) finishTakeover(t *takeover) (err error) {
	closed, abandoned := t.listUnreclaimed()
	for _, remains := range closed {
		var publishErr error
		switch key := makeOpenKey(c.client.hostName, remains.GetFileRef().Location.Name); {
		case !isLeftByOpen(remains) || !t.wasInterrupted[key]:
			publishErr = c.publishRemains(t, remains)
		case remains.Draft == nil:
			c.client.keepCreation(remains)
		default:
			abandoned = append(abandoned, remains)
		}
		if publishErr != nil && !isTimeout(publishErr) {
			abandoned = append(abandoned, remains)
		}
		err = preferTimeout(err, publishErr)
	}
	for _, remains := range abandoned {
		request := &protocol.SaveRequest{File: remains.GetFileRef(), Abandon: true}
		if remains.Draft != nil {
			request.DraftID = remains.Draft.Request.DraftID
		}
		transport := c.client.remote
		_, abandonErr := remote.Mutate(transport.NewCallContext(), transport, t.lease, mountrpc.Save, request,
			&request.ID)
		err = preferTimeout(err, abandonErr)
	}
	unlocks, unlockedFiles, releasedFiles := c.listUnreclaimedLocks(t)
	err = preferTimeout(err, c.publishRestoredViews(unlockedFiles, releasedFiles))
	for _, request := range unlocks {
		err = preferTimeout(err, c.client.remote.LowerLock(c.client.remote.NewCallContext(), t.lease, request))
	}
	return preferTimeout(err, c.client.replaceReservations(t.reservations))
}

// preferTimeout is cmp.Or, except that no refusal hides a timeout, after which the lease must end.
func preferTimeout(first, second error) error {
	if isTimeout(second) {
		return second
	}
	return cmp.Or(first, second)
}

func (c *compound) publishRemains(t *takeover, remains session.Remains) error {
	restored, err := c.client.core.RestoreFile(c.user.getCaller(), remains, session.OpenOptions{})
	if err != nil {
		return err
	}
	defer restored.Close()
	v := &view{handle: fileHandle{inode: remains.GetFileRef().Inode}}
	v.mode.Store(uint32(writeMode))
	v.usage.isReclaimed = true
	for handle, stored := range t.storedViews {
		if remains.Draft != nil && session.HasLabel(remains.Draft.Request.DraftID, makeDraftLabel(handle)) {
			v.handle = handle
			v.restoreLag(stored)
		}
	}
	v.restoreDraft(restored, &remains)
	c.client.restoreEdits(v, t.storedViews[v.handle])
	defer c.client.unlockFile(c.client.lockFile(v.handle.inode))
	return c.publishView(v)
}

// publishRestoredViews publishes the drafts whose authors have closed, and those that the end of an exclusive lock
// would have published: see listUnreclaimedLocks.
func (c *compound) publishRestoredViews(unlockedFiles, releasedFiles []model.InodeID) (err error) {
	for _, v := range c.client.listAllViews() {
		file := c.client.lockFile(v.handle.inode)
		isRestored := v.draft.sequence == restoredSequence
		if isRestored && (v.isClosedByAuthor() || v.followsUnlock(unlockedFiles) || v.wasWrittenUnder(releasedFiles)) {
			err = preferTimeout(err, c.publishOpenView(v))
		} else if isRestored && v.isAppending() { // Its commit was interrupted.
			err = preferTimeout(err, c.commitView(v))
		}
		c.client.unlockFile(file)
	}
	return err
}

// isClosedByAuthor reports whether a CLOSE or an OPEN_DOWNGRADE would have published the restored draft of v. It
// requires the mutex of the openFile, as do the next two methods.
func (v *view) isClosedByAuthor() bool {
	if version.GetActive() < 5 { // A gateway of that version records the first opener as the author.
		return !v.getMode().hasWrite()
	}
	mode := v.getAuthorMode()
	return !mode.hasWrite() || v.draft.hadReadWriteOpen && mode != readWriteMode
}

// wasWrittenUnder reports whether the restored draft of v proves that the host has had a lock on one of lockFiles.
func (v *view) wasWrittenUnder(lockFiles []model.InodeID) bool {
	return !v.hasLock() && slices.ContainsFunc(lockFiles, func(id model.InodeID) bool {
		return id == v.handle.inode && v.draft.wasLocked || !v.draft.isRewrite && slices.Contains(v.draft.guardFiles, id)
	})
}

// followsUnlock describes a restored draft.
func (v *view) followsUnlock(unlockedFiles []model.InodeID) bool {
	if slices.Contains(unlockedFiles, v.handle.inode) {
		return !v.draft.isRewrite || v.draft.wasLocked
	}
	return !v.draft.isRewrite && !v.hasExclusiveLock() && slices.ContainsFunc(unlockedFiles, func(id model.InodeID) bool {
		return slices.Contains(v.draft.guardFiles, id) || slices.Contains(v.draft.guardFiles, model.UnlistedGuard)
	})
}

// listUnreclaimedLocks returns the unlocks for the ranges of the inventory that no lock state has, and the files on
// which the host has ended an exclusive lock. releasedFiles has those on which it keeps none, and has either ended one
// or missed its grant.
func (c *compound) listUnreclaimedLocks(
	t *takeover,
) (unlocks []*protocol.LockRequest, unlockedFiles, releasedFiles []model.InodeID) {
	for inode, inventory := range t.locks {
		file := c.client.lockFile(inode)
		for _, held := range inventory {
			for _, unclaimed := range file.subtractLocks(held.Lock) {
				lock := model.Lock{Owner: held.Lock.Owner, Flock: held.Lock.Flock, Start: unclaimed.Start,
					End: unclaimed.End}
				unlocks = append(unlocks, &protocol.LockRequest{File: held.File, Lock: lock})
				switch {
				case held.Lock.Mode != model.LockExclusive || t.isRefused(inode):
				case !t.wasInterrupted[makeLockKey(c.client.hostName, inode, lock.Owner)]:
					unlockedFiles = append(unlockedFiles, inode)
				case !slices.ContainsFunc(file.views, (*view).hasExclusiveLock):
					releasedFiles = append(releasedFiles, inode)
				}
			}
		}
		c.client.unlockFile(file)
	}
	return unlocks, unlockedFiles, releasedFiles
}

// subtractLocks returns the parts of lock that its owner does not have through any open of f.
func (f *openFile) subtractLocks(lock model.Lock) model.Ranges[bool] {
	remaining := model.Ranges[bool]{{Start: lock.Start, End: lock.End, Value: true}}
	for _, v := range f.views {
		for _, open := range v.opens {
			for _, l := range open.locks {
				switch {
				case makeOwnerID(l.owner) != lock.Owner:
				case lock.Flock && l.flockMode != model.LockNone:
					return nil
				case !lock.Flock:
					for _, held := range l.ranges {
						remaining.SetRange(model.Range[bool]{Start: held.Start, End: held.End}, nil)
					}
				}
			}
		}
	}
	return remaining
}
