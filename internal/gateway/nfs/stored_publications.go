package nfs

import (
	"maps"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A view can publish an edit while its writers stay open, as when they unlock another file. Its handle still has the
// older revision, so a takeover would attribute the new one to another writer. The server therefore stores it
// among the stored views. An outdated record is safe: the file then has a revision that does not extend it.

// publishOpenView is publishView for a view that can have writers afterwards.
func (c *compound) publishOpenView(v *view) error {
	err := c.publishView(v)
	if err == nil && v.getMode().hasWrite() {
		_ = c.client.storePublication(v) // Without a record a takeover is still safe.
	}
	return err
}

// storeGrant follows the grant of a lock on v. A takeover needs no record to continue it across other holders' edits.
// It requires the mutex of the openFile.
func (c *client) storeGrant(v *view) error {
	stat, known := v.file.GetSavedSnapshot().Stat, c.viewStore.getRecords()[v.handle]
	if hasOnlyLockedEdits(&stat, max(v.handle.revision, known.revision)) {
		return nil
	}
	return c.storeRevision(v, true)
}

// storePublication requires the mutex of the openFile.
func (c *client) storePublication(v *view) error { return c.storeRevision(v, false) }

func (c *client) storeRevision(v *view, isGrant bool) error {
	stored := protocol.StoredView{Handle: v.handle.appendFields(nil), IsPublication: true, IsGrant: isGrant}
	stat := &stored.Snapshot.Stat
	*stat = v.file.GetSavedSnapshot().Stat
	// A conflict copy has another inode, and a view that merges its appends has its own record.
	if stat.Inode != v.handle.inode || v.handle.isExtendedBy(stat) || v.lag.mergesAppends.Load() {
		return nil
	}
	return c.storeRecord(v, &stored, func(previous viewRecord) bool {
		return previous.isPublication && !previous.isGrant && stat.AppendBase <= previous.revision
	})
}

// storeEnd records that v merges its appends, and that the host has cached content for it. It requires the mutex of the
// openFile.
func (c *client) storeEnd(v *view, content model.Snapshot) error {
	stored := &protocol.StoredView{
		Handle: v.handle.appendFields(nil), File: v.file.GetFileRef(), Snapshot: content,
		MergesAppends: true, ReadableOffset: v.lag.readableOffset.Load(),
	}
	if version.GetActive() >= 5 {
		stored.AllowsEdits, stored.HasLogger, stored.MovedOffset = !v.lag.isTruncated, v.usage.hasLogger, v.lag.movedOffset
	}
	if stored.Msgsize() > maxStoredViewBytes {
		stored.AllowsEdits = false
		stored.ReadableOffset = content.Stat.Size / minPageBytes * minPageBytes
		stored.Snapshot.Extents = content.Extents.Clip(stored.ReadableOffset, content.Stat.Size)
	}
	return c.storeRecord(v, stored, func(viewRecord) bool { return false })
}

// hasLongContent reports whether that of v is too costly to stage and to store for each append. A lock holder that can
// still edit it needs all of it.
func (v *view) hasLongContent() bool {
	content, maxBytes := v.file.DescribeContent(), maxStoredViewBytes/4
	if v.hasLock() && !v.lag.isTruncated {
		maxBytes = maxStoredViewBytes
	}
	return content.Msgsize() > maxBytes
}

// storeRecord replaces the record of v by stored, unless isSufficient accepts that.
func (c *client) storeRecord(v *view, stored *protocol.StoredView, isSufficient func(previous viewRecord) bool) error {
	s := &c.viewStore
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setLease(c.remote.GetLease())
	records := maps.Collect(maps.All(s.getRecords()))
	previous, hasRecord := records[v.handle]
	if isSufficient(previous) || s.lease.IsFenced() || !hasRecord && len(records) >= protocol.MaxStoredViewCount {
		return nil
	}
	if !hasRecord { // After an unknown outcome the record must still be removed with its view.
		possible := maps.Clone(records)
		possible[v.handle] = viewRecord{isPublication: true}
		s.records.Store(&possible)
	}
	records[v.handle] = makeViewRecord(stored)
	if version.GetActive() < 5 { // After a takeover, the appends of a plain snapshot can become a conflict copy.
		stored.MergesAppends, stored.ReadableOffset = false, 0
	}
	return c.sendStoredViews(&protocol.StoreViewsRequest{Added: []protocol.StoredView{*stored}}, records)
}

// addPublication returns handle with the last revision that its view is known to have reached. Without isCertain, the
// host has seen that only if it reclaims a lock.
func (t *takeover) addPublication(handle fileHandle) (_ fileHandle, isCertain bool) {
	stored, label, isCertain := t.storedViews[handle], makeDraftLabel(handle), true
	if stored != nil && stored.IsPublication {
		handle.revision, isCertain = stored.Snapshot.Stat.Revision, !stored.IsGrant
	}
	// The gateway can have failed before its record, and an unlock of the file itself makes none.
	for _, applied := range t.appliedCalls {
		if applied.Inode == handle.inode && session.HasLabel(applied.CallID, label) && applied.Revision >= handle.revision {
			handle.revision, isCertain = applied.Revision, true
		}
	}
	return handle, isCertain
}
