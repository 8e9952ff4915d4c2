package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Owner is the kernel's lock owner: a process, or an open file description.
type Owner uint64

// UnknownOwner is the writer of changes that the kernel does not attribute, such as mapped stores.
const UnknownOwner Owner = 0

// Caller is the origin of a call. Either field is 0 if the kernel does not name it.
type Caller struct {
	Thread process.Thread
	Owner  Owner
}

// writer is a process that has unsaved changes in a handle. Mapped stores count as the opener's.
type writer struct {
	process process.Thread
	owner   Owner
}

// Description identifies one open file description.
type Description uint64

// OpenOptions describes an open.
type OpenOptions struct {
	Thread process.Thread
	// User is recorded as the author of the saves.
	User  model.User
	Write bool
	// WriteOnly is O_WRONLY.
	WriteOnly bool
	Truncate  bool
	// Exclusive is O_EXCL.
	Exclusive bool
	// Append is O_APPEND.
	Append bool
	// GetInodeNumber, if not nil, returns the st_ino that the descriptors get. The default is the inode's id.
	GetInodeNumber func(model.InodeID) uint64
	// IsShared lets later opens join the handle.
	IsShared bool
	// Fallback, if not nil, is opened if the file has lost its name since it was looked up.
	Fallback *model.Snapshot
	// Prepared, if not nil, is opened instead of the newest revision.
	Prepared *PreparedOpen
	// CheckAccess, if not nil, can refuse the revision that OpenFile reaches, before anything is truncated.
	CheckAccess func(model.Attributes) error
	// OnChange is called when the result of GetStat or Refresh changes other than by the handle's
	// own write. It runs under a mutex and must not block.
	OnChange func()
}

// Handle reads one revision of a file plus its own writes. It does the I/O that its filestate.Handle
// calls for, and is safe for concurrent use.
type Handle struct {
	client *Client
	file   *file
	// opener is the opening process.
	opener   process.Thread
	user     model.User
	onChange func()
	// writeLease is the lease under which a writable handle was opened, and otherwise nil.
	writeLease *lease
	// openTime is on clock.Now.
	openTime time.Duration
	// shardOpenTime is the SaveRequest.OpenTime of a writable handle.
	shardOpenTime *model.ShardTime
	inodeNumber   uint64
	// sharing is nil unless h was opened with IsShared.
	sharing *sharing
	// openLocation is the name that was opened, which had the file while its Stat.SeparationCount was separationCount.
	openLocation    model.Location
	separationCount atomic.Uint32
	// openSequence is that of the newest lock grant before the open began.
	openSequence uint64
	// needsExport means, under strict consistency, that a save is not known to be in the bucket.
	needsExport atomic.Bool
	// isRead means that the read history counts h as read.
	isRead atomic.Bool

	// forkSearchCount is the number of write-backs that the running startForkSearch has yet to cover.
	forkSearchCount atomic.Int64

	// lockFiles lists the latest maxLockFileCount files under whose locks the handle was used. Guarded by the mutex of the guardTable.
	lockFiles []model.InodeID
	// hasPageUser means that a first use under a lock has filled pages of a cached description without a read call.
	hasPageUser atomic.Bool

	// appendCall holds operation, or is nil.
	appendCall atomic.Pointer[appendCall]

	// operation serializes writes, saves and advances. Reads do not take it.
	operation sync.Mutex
	// unresolved is a save whose outcome is unknown. It keeps its request slot. Guarded by operation.
	unresolved      *protocol.SaveRequest
	unresolvedLease *lease
	// uploads holds a channel for each running upload, which closes it. Guarded by operation.
	uploads []chan struct{}
	// isStalled means that an upload has started beyond maxUploadCount. Guarded by operation.
	isStalled bool
	// gaps is guarded by operation.
	gaps []gap
	// streamedCount counts the full segments that were uploaded. Guarded by operation.
	streamedCount uint64
	// changeCount counts the changes of the content. It and staged are guarded by operation.
	changeCount uint64
	staged      stagedDraft

	// The remaining fields are guarded by file.mutex.
	state          *filestate.Handle
	referenceCount int
	// lostLease is the expired lease under which the handle held a lock.
	lostLease    *lease
	registration process.Registration
	// isSaving means that a request from state.NewSaveRequest may still apply.
	isSaving bool
	writers  []writer
	// saverAncestry holds the process that last asked for a save and its ancestors, if another handle may follow that save.
	saverAncestry []process.Thread
	openSegment   *segment
	isStreaming   bool
	appendTimer   *time.Timer
	readAhead     readAhead
	// awaitsRead means that the opener has not read the base yet, and that its read supersedes that of earlier content.
	awaitsRead bool
	// killedCloser made the latest close while the file was locked, or is 0 if that process was not killed.
	killedCloser process.Thread
	closeFailure closeFailure
	// informedThread got an error from a write or a save after the last change, or is 0.
	informedThread process.Thread
	// isTailChecked means that fetchRemovedTail has nothing more for h.
	isTailChecked bool
	// siblingFailure is the result of the next TakeSiblingFailure.
	siblingFailure    error
	overdueWriteBacks overdueWriteBacks
	// hadOtherOpen means that the file has had another handle on this host since the last save.
	hadOtherOpen bool
	// mayHaveStagedDraft means that an fsync has tried to stage h.
	mayHaveStagedDraft bool
	// hasUnsyncedAppends means that O_APPEND writes follow the last fsync. Other events can have saved them.
	hasUnsyncedAppends bool
	// isTimerSaving means that the append timer is saving. See postponeRelative.
	isTimerSaving         bool
	hasPostponedRelatives bool
	// hasMappedStores means that the unsaved changes include stores to a shared mapping.
	hasMappedStores bool
	// storedPages lists the pages that were written back under a record lock on another file, of which only the changed bytes count as written.
	storedPages model.Ranges[bool]
	// rewriteDeadline, on clock.Now, postpones the save of O_APPEND writes that follow a truncation. Otherwise it is 0.
	rewriteDeadline time.Duration
	origins         unsavedOrigins
	// changerAncestry caches the ancestry of its first process for listGuardFiles.
	changerAncestry []process.Thread
	saveCount       uint64
	// saveTime is that of the latest save on clock.Now, or 0.
	saveTime time.Duration
	// recentReads lists the latest reads of a writable handle, oldest first.
	recentReads []handleRead
	// staleReads omits the bytes that have been read again or changed.
	staleReads model.Ranges[*staleRead]
	// unprivilegedWriter, if not 0, makes saves clear setuid and setgid. It requires file.mutex.
	unprivilegedWriter model.User
}

// OpenFile opens the newest revision of a file. If the caller has just looked it up, it passes the
// result as lookedUp, which spares a read-only open its request.
func (c *Client) OpenFile(ref model.FileRef, lookedUp *model.Stat, options OpenOptions) (*Handle, error) {
	ctx, openSequence := c.getContext(), c.guards.sequence.Load()
	var held *lease
	var snapshot *model.Snapshot
	var err error
	openLocation := ref.Location
	if options.Write {
		if held, err = c.authorizeChange(ctx, options.Thread); err != nil {
			return nil, err
		}
	}
	if options.Prepared != nil {
		snapshot, openSequence = options.Prepared.snapshot, options.Prepared.sequence
	} else if lookedUp != nil && options.Write {
		snapshot = c.takeCheckedSnapshot(options.Thread, lookedUp)
	} else if lookedUp != nil {
		snapshot = c.recent.findSnapshot(lookedUp)
	}
	if snapshot == nil {
		reply, err := c.fetchForOpen(ctx, ref, options)
		if err == nil {
			ref.Location, snapshot = reply.Location, &reply.Snapshot
		} else if snapshot = options.Fallback; snapshot == nil || !isGone(err) {
			return nil, err
		}
	}
	if err := c.awaitExport(ctx, ref); err != nil {
		return nil, err
	}
	if options.Write && !options.Truncate {
		if err := c.retainMovedObjects(ctx, ref, snapshot); err != nil {
			return nil, err
		}
	}
	handle := c.addHandle(ref, openLocation, snapshot, held, openSequence, options)
	checkAccess := func() error {
		if options.CheckAccess == nil {
			return nil
		}
		return options.CheckAccess(handle.GetStat().Attributes)
	}
	if err = checkAccess(); err == nil {
		err = handle.joinWriters(ctx, options)
	}
	if err == nil && !options.Truncate { // joinWriters can have reached a newer revision.
		err = checkAccess()
	}
	if err != nil {
		handle.Release(0)
		return nil, err
	}
	return handle, nil
}

// CreateFile creates and opens a file. It fails with status.AlreadyExists if the name exists.
func (c *Client) CreateFile(location model.Location, attributes model.Attributes, options OpenOptions) (*Handle, error) {
	ctx, openSequence := c.getContext(), c.guards.sequence.Load()
	held, err := c.authorizeChange(ctx, options.Thread)
	if err != nil {
		return nil, err
	}
	request := &protocol.CreateRequest{Location: location, Kind: model.KindFile, Attributes: attributes, Exclusive: true, Resumable: !options.Exclusive}
	request.User, request.LastRead = options.User, c.getLastReadOfName(options.Thread, location)
	if request.ID, err = held.takeSlot(ctx); err != nil {
		return nil, err
	}
	startTime := clock.Now()
	reply, err := sendMutation(withCallers(ctx, options.Thread), c, held, mountrpc.Create, request, &request.ID)
	if isOutcomeUnknown(err) {
		c.abandonCreate(held, request)
		return nil, err
	}
	held.freeSlot(request.ID)
	if held.canRetry(err) {
		return c.CreateFile(location, attributes, options)
	}
	if err != nil {
		return nil, err
	}
	created := model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}
	c.settleLastRead(options.Thread, location, request.LastRead, reply)
	c.sightings.recordCreation(created, startTime)
	handle := c.addHandle(created, created.Location, &reply.Snapshot, held, openSequence, options)
	if err := handle.recordCreation(options.Exclusive); err != nil {
		return nil, err
	}
	return handle, nil
}

func (c *Client) addHandle(ref model.FileRef, openLocation model.Location, snapshot *model.Snapshot, held *lease, openSequence uint64, options OpenOptions) *Handle {
	opener, inodeNumber := options.Thread.GetProcess(), options.getInodeNumber(ref.Inode)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.files[ref.Inode]
	if shared == nil {
		shared = &file{File: filestate.File{Ref: ref, Newest: snapshot.Stat}, locateTime: clock.Now()}
		c.files[ref.Inode] = shared
	}
	handle := &Handle{
		client: c, file: shared, opener: opener, user: options.User, onChange: options.OnChange,
		inodeNumber:  inodeNumber,
		openSequence: openSequence, writeLease: held, referenceCount: 1, openTime: clock.Now(),
	}
	if handle.openLocation = openLocation; openLocation == ref.Location {
		handle.separationCount.Store(snapshot.Stat.SeparationCount)
	}
	if held != nil {
		handle.shardOpenTime = &c.clocks.convertTime(handle.openTime, []statemachine.ShardID{ref.Location.Directory.Home()})[0]
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	shared.recordStat(ref.Location, &snapshot.Stat)
	handle.state = shared.Open(*snapshot, options.Write || options.IsShared, handle.notifyChange)
	if options.IsShared {
		handle.beginSharing(options)
	}
	if options.Truncate {
		handle.state.MarkEmptied()
	}
	if options.WriteOnly && !options.IsShared {
		handle.state.MarkWriteOnly()
	}
	if !handle.state.IsWritable() {
		c.readers.addHandle(handle)
	}
	shared.handles = append(shared.handles, handle)
	shared.recordOtherOpens()
	return handle
}

func (c *Client) removeHandle(handle *Handle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := handle.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	handle.state.Close()
	handle.setRegistered(false)
	handle.dropUnsavedState()
	c.guards.removeHandle(handle)
	c.readers.removeHandle(handle)
	c.mappers.removeHandle(handle)
	c.pendingCloses.Delete(handle)
	if file.handles = slices.DeleteFunc(file.handles, func(other *Handle) bool { return other == handle }); len(file.handles) == 0 {
		delete(c.files, file.Ref.Inode)
	}
}

// Retain lets one more description share h. Each description calls Release.
func (h *Handle) Retain() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.referenceCount++
}

// Opener returns the process that opened h.
func (h *Handle) Opener() process.Thread { return h.opener }

// GetFileRef returns the file's last known location.
func (h *Handle) GetFileRef() model.FileRef {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.Ref
}

// GetStat describes the content that h reads, with the file's newest known owner and mode.
func (h *Handle) GetStat() model.Stat {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.Stat()
}

// GetNewestRevision returns the newest revision of the file that a gateway has reported.
func (h *Handle) GetNewestRevision() model.Revision {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.Newest.Revision
}

// IsUnlinked reports whether the file had no name when a gateway last reported on it.
func (h *Handle) IsUnlinked() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.IsUnlinked
}

// GetAdvanceCounts returns a value that changes whenever h advances to other content.
func (h *Handle) GetAdvanceCounts() filestate.AdvanceCounts {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.GetAdvanceCounts()
}

func (h *Handle) notifyChange() {
	if h.onChange != nil {
		h.onChange()
	}
}

// getLease returns the lease on which h depends, or nil if it is neither writable nor locked.
func (h *Handle) getLease() *lease {
	if held := cmp.Or(h.getWriteLease(), h.lostLease); held != nil {
		return held
	}
	for _, holder := range h.file.holders {
		if holder.handle == h && len(holder.ranges) > 0 {
			return holder.lease
		}
	}
	return nil
}

// checkUsable fails if h is fenced or has lost written bytes.
func (h *Handle) checkUsable(ctx context.Context) error {
	h.file.mutex.Lock()
	held, failure, isLocked, inode := h.getLease(), h.state.Failure(), h.isLocked(), h.file.Ref.Inode
	h.file.mutex.Unlock()
	if failure != nil || held == nil {
		return failure
	}
	err := h.client.awaitTrust(ctx, held)
	if err == nil && isLocked {
		err = h.client.awaitLockTrust(ctx, held.getActive(), inode)
	}
	// The wait can end with an expiry that fails h, although the host continues under a new lease.
	return cmp.Or(err, h.getFailure())
}

func (h *Handle) getFailure() error {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.state.Failure()
}

// recordFailure makes err permanent, unless it is nil. It requires file.mutex.
func (h *Handle) recordFailure(err error) {
	if err != nil {
		code := status.GetCode(err)
		if isOutcomeUnknown(err) {
			code = status.DataLoss
		}
		h.state.Fail(status.Errorf(code, "an earlier write through the handle failed: %v", err))
	}
}
