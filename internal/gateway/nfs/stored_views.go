package nfs

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A handle is too short for the extents of its revision, so a takeover could not continue a view whose file has been
// replaced. The server therefore stores the snapshot of each clean view that two samples in a row have seen. A
// short open costs nothing, and a host at most one command for each sample.
//
// Invariant: no reply shows the host a view whose handle has a stored snapshot of another revision, and no write
// reaches a view that has one.

// These bound what one host stores, and so the inventory of its lease.
const (
	maxStoredViewBytes = 256 << 10
	maxStoredBytes     = 8 << 20
)

// viewStore describes the stored snapshots of one client.
type viewStore struct {
	// records is replaced under mutex, and never changed. It includes those whose request has an unknown outcome.
	records atomic.Pointer[map[fileHandle]viewRecord]

	// mutex is held during a request. lease has the records, and sequence orders the requests.
	mutex    sync.Mutex
	lease    *remote.Lease
	sequence uint64
}

type viewRecord struct {
	revision                      model.Revision
	byteCount                     int
	isPublication, isGrant, isEnd bool
}

func makeViewRecord(stored *protocol.StoredView) viewRecord {
	return viewRecord{
		stored.Snapshot.Stat.Revision, stored.Msgsize(), stored.IsPublication, stored.IsGrant, stored.MergesAppends,
	}
}

func (s *viewStore) getRecords() map[fileHandle]viewRecord {
	if records := s.records.Load(); records != nil {
		return *records
	}
	return nil
}

// setLease requires mutex. The end of a lease deletes its records.
func (s *viewStore) setLease(lease *remote.Lease) {
	if lease != s.lease || lease.IsFenced() {
		s.lease = lease
		s.records.Store(nil)
	}
}

// adoptRecords precedes the first request of the client.
func (s *viewStore) adoptRecords(t *takeover) {
	records := map[fileHandle]viewRecord{}
	for handle, stored := range t.storedViews {
		records[handle] = makeViewRecord(stored)
	}
	s.lease = t.lease
	s.records.Store(&records)
}

// storeViews runs for the life of the core of c.
func (c *client) storeViews() {
	var previous map[*view]model.Revision
	clock.Repeat(c.remote.Context(), draftSampleInterval, func() bool {
		if !c.hasFinishedTakeover.Load() {
			return true
		}
		current := map[*view]model.Revision{}
		var stable []*view
		for _, v := range c.listAllViews() {
			if !v.isClean() || v.lag.mergesAppends.Load() || v.getMode().hasWrite() && !v.hasSavedContent() {
				continue
			}
			current[v] = v.file.GetStat().Revision
			if current[v] > 0 && previous[v] == current[v] {
				stable = append(stable, v)
			}
		}
		previous = current
		_ = c.replaceReservations(nil)  // It repeats a removal that has timed out.
		_ = c.updateStoredViews(stable) // Without a record a takeover is still safe.
		return true
	})
}

// updateStoredViews removes each record whose view has ended or advanced, and stores those of added that have none.
func (c *client) updateStoredViews(added []*view) error {
	s := &c.viewStore
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setLease(c.remote.GetLease())
	request, kept, byteCount := &protocol.StoreViewsRequest{}, map[fileHandle]viewRecord{}, 0
	for handle, record := range s.getRecords() {
		if c.isRecordCurrent(handle, record) {
			kept[handle], byteCount = record, byteCount+record.byteCount
		} else {
			request.RemovedHandles = append(request.RemovedHandles, handle.appendFields(nil))
		}
	}
	possible := maps.Collect(maps.All(s.getRecords()))
	for _, v := range added {
		previous, hasRecord := possible[v.handle]
		_, isKept := kept[v.handle]
		isReplaceable := !hasRecord || isKept && previous.isPublication
		if !isReplaceable || len(possible) >= protocol.MaxStoredViewCount || byteCount >= maxStoredBytes {
			continue
		}
		stored := protocol.StoredView{Handle: v.handle.appendFields(nil), File: v.file.GetFileRef()}
		stored.Snapshot = v.file.GetSavedSnapshot()
		record := makeViewRecord(&stored)
		if record.byteCount <= maxStoredViewBytes {
			request.Added, byteCount = append(request.Added, stored), byteCount+record.byteCount
			kept[v.handle], possible[v.handle] = record, record
		}
	}
	if s.lease.IsFenced() || len(request.Added)+len(request.RemovedHandles) == 0 {
		return nil
	}
	// A view that advances from here on finds its record. One that has advanced since its snapshot gets none.
	s.records.Store(&possible)
	request.Added = slices.DeleteFunc(request.Added, func(stored protocol.StoredView) bool {
		handle, _ := decodeFields(stored.Handle, c.router.ShardCount())
		return !c.isRecordCurrent(handle, kept[handle])
	})
	return c.sendStoredViews(request, kept)
}

func (c *client) isRecordCurrent(handle fileHandle, record viewRecord) bool {
	v := c.findView(handle)
	if record.isEnd {
		return v != nil && v.lag.mergesAppends.Load()
	}
	if record.isPublication {
		return v != nil && (record.isGrant || v.getMode().hasWrite())
	}
	return v != nil && v.isClean() && v.file.GetStat().Revision == record.revision
}

func (v *view) isClean() bool {
	return v.getContent() != nil && !v.isChanging.Load() && !v.file.GetStatus().IsDirty
}

// hasSavedContent is false if the writers of v have failed, have lost a race, or can have changes that only memory has.
func (v *view) hasSavedContent() bool {
	saved := v.file.GetSavedSnapshot().Stat
	return saved.Inode == v.handle.inode && v.file.CanJoin(&saved) && !v.file.GetStatus().IsUnlinked
}

// checkStoredView follows each operation, which can have advanced or opened the view of the current file handle. It
// also precedes a change of that view.
func (c *compound) checkStoredView() error {
	if c.client == nil {
		return nil
	}
	handle := c.current.handle
	record, isStored := c.client.viewStore.getRecords()[handle]
	if !isStored {
		return nil
	}
	v := c.client.findView(handle)
	if v == nil || c.client.isRecordCurrent(handle, record) {
		return nil
	}
	return c.client.dropStoredSnapshot(v, record.revision)
}

// dropStoredSnapshot leaves the writers of v a record that they have reached revision. It spares the other records,
// since the host can have yet to reclaim their views.
func (c *client) dropStoredSnapshot(v *view, revision model.Revision) error {
	s := &c.viewStore
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept, request := maps.Collect(maps.All(s.getRecords())), &protocol.StoreViewsRequest{}
	if c.isRecordCurrent(v.handle, kept[v.handle]) { // Another request has replaced it meanwhile.
		return nil
	}
	if v.getMode().hasWrite() {
		stored := protocol.StoredView{Handle: v.handle.appendFields(nil), IsPublication: true}
		stored.Snapshot.Stat.Revision = revision
		kept[v.handle], request.Added = makeViewRecord(&stored), []protocol.StoredView{stored}
	} else {
		delete(kept, v.handle)
		request.RemovedHandles = [][]byte{v.handle.appendFields(nil)}
	}
	return c.sendStoredViews(request, kept)
}

// sendStoredViews sends request, after which the lease has records. It requires the mutex of the viewStore.
func (c *client) sendStoredViews(request *protocol.StoreViewsRequest, records map[fileHandle]viewRecord) error {
	s := &c.viewStore
	s.sequence++
	request.Epoch = s.lease.Epoch()
	request.Sequence = protocol.GetFirstSequence(s.lease.Name().AdoptionCount) + s.sequence
	_, err := remote.Call(c.remote.NewCallContext(), c.remote, mountrpc.StoreViews, request)
	c.remote.NoteFencing(s.lease, err)
	if err != nil && !s.lease.IsFenced() {
		return err
	}
	s.records.Store(&records)
	for _, added := range request.Added {
		if !added.IsPublication && !added.MergesAppends {
			storedSnapshotCounter.Inc()
		}
	}
	return nil
}

// restoreStoredView gives v the content that the inventory has for it.
func (c *openCall) restoreStoredView(stored *protocol.StoredView, v *view) (err error) {
	restored := c.client.core.RestoreReader(c.user.getCaller(), stored.File, stored.Snapshot)
	defer restored.Close()
	v.usage.hasAppended = c.mode == writeMode && stored.Snapshot.Stat.Revision > v.handle.revision
	v.file, err = restored.Reopen(c.user.getCaller(), c.makeOpenOptions())
	v.usage.mayBeRewrite = err == nil && v.mayBeEmptyRewrite(c.mode)
	return err
}
