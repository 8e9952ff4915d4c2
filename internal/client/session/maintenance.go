package session

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// observer is the remote.Observer of a Session.
type observer struct{ *Session }

func (o observer) OnLeaseExpired(expired *remote.Lease) (heldLock bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.recordExpiry(expired)
}

func (o observer) OnLeaseReplaced(expired *remote.Lease) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for h := range o.dirty {
		h.ForgetStage() // The gateways settle what the expired lease has staged.
		h.saving.hasDraft = false
		if h.needsFirstSave() && h.lease.IsOrPrecedes(expired.Epoch()) {
			h.resumeFile(expired)
		}
	}
}

func (h *openHandle) needsFirstSave() bool {
	return h.IsNeverSaved() && h.needsSave() && !h.isOutdated()
}

func (o observer) GetLockState(lease *remote.Lease, id model.InodeID) (hasHolder, isActive bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, held := range cmp.Or(o.inodes[id], &inode{}).holders {
		if held.lease == lease {
			hasHolder, isActive = true, isActive || len(held.ranges) > 0 || held.acquireCount > 0
		}
	}
	return hasHolder, isActive
}

func (o observer) ListUsedChunks() (refs []chunkref.Ref) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, file := range o.inodes {
		if last := file.removal.last; last != nil {
			refs = append(refs, last.Extents.ListChunks()...)
		}
		for _, h := range file.handles {
			refs = h.AppendChunks(refs)
		}
	}
	return refs
}

// MaintainFiles follows the renames of the open files, and lets writers drop the chunks that an export has replaced.
func (o observer) MaintainFiles(ctx context.Context) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	files := slices.Collect(maps.Values(o.inodes))
	locations, startRefs := make([]*remote.FileLocation, len(files)), make([]model.FileRef, len(files))
	var handles []*openHandle
	for index, file := range files {
		locations[index], startRefs[index] = new(file.FileLocation), file.Ref
		locations[index].NeedsFirstSave = slices.ContainsFunc(file.writers, (*openHandle).needsFirstSave)
		handles = append(handles, file.listWriters(func(h *openHandle) bool { return !h.isLocal() })...)
	}
	err := o.callUnlocked(func() error { return o.remote.LocateFiles(ctx, locations) })
	for index, file := range files {
		if file.Ref != startRefs[index] { // A reply has reported a later location meanwhile.
			locations[index].Ref = file.Ref
		}
		file.FileLocation = *locations[index]
	}
	return cmp.Or(err, o.callUnlocked(func() error { return o.refreshAllExtents(ctx, handles) }))
}

// refreshAllExtents runs without the mutex.
func (s *Session) refreshAllExtents(ctx context.Context, handles []*openHandle) error {
	var calls errgroup.Group
	calls.SetLimit(remote.MaintenanceParallelism)
	for _, h := range handles {
		calls.Go(func() error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if h.Failure() != nil {
				return nil
			}
			return remote.IgnoreGone(h.refreshExtents(ctx))
		})
	}
	return calls.Wait()
}

// reportProgress advances, on all hosts, the mtime of each file that has had unsaved changes for a whole interval. It
// runs for the life of the Session.
func (s *Session) reportProgress() {
	var baseByHandle map[*openHandle]model.Revision
	clock.Repeat(s.remote.Context(), remote.ProgressInterval, func() bool {
		var files []protocol.FileProgress
		files, baseByHandle = s.collectProgress(baseByHandle)
		if len(files) > 0 {
			s.remote.SendProgress(files, func(renamed *protocol.FileReply) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.observeStat(renamed.Location, renamed.Snapshot.Stat)
			})
		}
		return true
	})
}

func (s *Session) collectProgress(
	previous map[*openHandle]model.Revision,
) (files []protocol.FileProgress, current map[*openHandle]model.Revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current = map[*openHandle]model.Revision{}
	for h := range s.dirty {
		if h.isLocal() || !h.lease.GetActive().IsTrusted() {
			continue
		}
		// Other hosts see this time with the previous content, so the save must have a later second: rsync compares those.
		now := getWallTime()
		shownTime := now - now%int64(time.Second) - 1
		progress := protocol.FileProgress{File: h.getTarget(), Base: h.Base().Stat.Revision, ModifyTime: shownTime}
		current[h] = progress.Base
		if base, wasDirty := previous[h]; !wasDirty || base != progress.Base {
			continue
		}
		if h.AdvanceModifyTime(now) {
			h.authors.hasProgress = true
			h.notifyChange()
		} else {
			progress.ModifyTime = protocol.NoModifyTime
		}
		files = append(files, progress)
	}
	return files, current
}

// maxUnpublishedAge is the time after a change within which its save keeps the mtime that fstat has shown.
const maxUnpublishedAge = 100 * time.Millisecond

// renewModifyTime precedes a save that publishes h. A backup that has run since the last change has seen the previous
// content, and its next run looks for an mtime after its own start. An NFS client would take a new time for the
// change of another host.
func (h *openHandle) renewModifyTime() {
	now := getWallTime()
	isOld := h.authors.hasProgress || now-h.getStat().Attributes.ModifyTime > int64(maxUnpublishedAge)
	if isOld && h.State() == handle.Dirty && h.IsIncomplete() && !h.session.config.KeepsViews &&
		h.AdvanceModifyTime(now) {
		h.notifyChange()
	}
}
