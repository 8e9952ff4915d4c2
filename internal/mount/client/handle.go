package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Owner is the kernel's lock owner: a process, or an open file description.
type Owner uint64

// UnknownOwner is the writer of changes that the kernel does not attribute, such as mapped stores.
const UnknownOwner Owner = 0

// Description identifies one open file description.
type Description uint64

// OpenOptions describes an open.
type OpenOptions struct {
	Thread   process.Thread
	Write    bool
	Truncate bool
	// Fallback, if not nil, is opened if the file has lost its name since it was looked up.
	Fallback *model.Snapshot
	// OnChange is called when the result of GetStat or Refresh changes other than by the handle's
	// own write. It runs under a mutex and must not block.
	OnChange func()
}

// Handle reads one revision of a file plus its own writes. It is safe for concurrent use.
type Handle struct {
	client *Client
	file   *file
	// opener is the opening thread, or its process under Config.ProcessWideLocks.
	opener   process.Thread
	onChange func()
	// writeLease is the lease under which a writable handle was opened, and otherwise nil.
	writeLease *lease

	// operation serializes writes, saves and advances. Reads do not take it.
	operation sync.Mutex
	// unresolved is a save whose outcome is unknown. It keeps its request slot. Guarded by operation.
	unresolved *protocol.SaveRequest
	// isBehindMerge means that h has not fetched the revision that its last save was merged into. Guarded by operation.
	isBehindMerge bool
	// isProvisional means that the bare create or truncation is durable. Guarded by operation.
	isProvisional bool
	uploads       sync.WaitGroup
	// streamedCount counts the full segments that were uploaded. Guarded by operation.
	streamedCount uint64

	// The remaining fields are guarded by file.mutex.
	draft
	referenceCount int
	// lostLease is the expired lease under which the handle held a lock.
	lostLease *lease
	// failure is permanent: some written bytes are lost, so the rest must not be published.
	failure error
	// generation counts the times that the content was replaced.
	generation uint64
	// isDiverged means that the content is not that of base.Stat.Revision, so no append can extend it.
	isDiverged bool
	// isDiscarded means that the file was unlinked, so saves have no effect.
	isDiscarded bool
	// conflictCopy receives the saves after a conflict.
	conflictCopy *model.FileRef
	preview      *preview
	// writers lists the owners of the unsaved changes.
	writers     []Owner
	openSegment *segment
	isStreaming bool
	appendTimer *time.Timer
	readAhead   readAhead
}

// OpenFile opens the newest revision of a file. If the caller has just looked it up, it passes the
// result as lookedUp, which spares a read-only open its request.
func (c *Client) OpenFile(ref model.FileRef, lookedUp *model.Stat, options OpenOptions) (*Handle, error) {
	ctx := c.getContext()
	var held *lease
	var snapshot *model.Snapshot
	var err error
	if options.Write {
		if held, err = c.authorizeChange(ctx, options.Thread); err != nil {
			return nil, err
		}
	}
	if lookedUp != nil {
		snapshot = c.recent.findSnapshot(lookedUp)
	}
	if snapshot == nil || options.Write {
		reply, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: ref, Content: true, CheckBucket: options.Write || c.config.Strict})
		if err == nil {
			ref.Location, snapshot = reply.Location, &reply.Snapshot
		} else if snapshot = options.Fallback; snapshot == nil || !isGone(err) {
			return nil, err
		}
	}
	if err := c.awaitExport(ctx, ref); err != nil {
		return nil, err
	}
	handle := c.addHandle(ref, snapshot, held, options)
	if options.Truncate {
		handle.file.mutex.Lock()
		defer handle.file.mutex.Unlock()
		handle.setSize(0)
		handle.modifyTime, handle.isTouched = time.Now().UnixNano(), !handle.isDirty
	} else if err := handle.joinWriters(ctx); err != nil {
		handle.Release(0)
		return nil, err
	}
	return handle, nil
}

// CreateFile creates and opens a file. It fails with status.AlreadyExists if the name exists.
func (c *Client) CreateFile(location model.Location, attributes model.Attributes, options OpenOptions) (*Handle, error) {
	ctx := c.getContext()
	held, err := c.authorizeChange(ctx, options.Thread)
	if err != nil {
		return nil, err
	}
	request := &protocol.CreateRequest{Location: location, Kind: model.KindFile, Attributes: attributes, Exclusive: true}
	if request.ID, err = held.takeSlot(ctx); err != nil {
		return nil, err
	}
	reply, err := call(ctx, c, mountrpc.Create, request)
	if isOutcomeUnknown(err) {
		c.abandonCreate(held, request)
		return nil, err
	}
	held.freeSlot(request.ID)
	if c.noteFencing(held, err); err != nil {
		return nil, err
	}
	handle := c.addHandle(model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}, &reply.Snapshot, held, options)
	handle.file.mutex.Lock()
	defer handle.file.mutex.Unlock()
	handle.isDirty = true
	return handle, nil
}

func (c *Client) addHandle(ref model.FileRef, snapshot *model.Snapshot, held *lease, options OpenOptions) *Handle {
	if c.config.ProcessWideLocks {
		options.Thread = options.Thread.GetProcess()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.files[ref.Inode]
	if shared == nil {
		shared = &file{ref: ref, newest: snapshot.Stat}
		c.files[ref.Inode] = shared
	}
	handle := &Handle{
		client: c, file: shared, opener: options.Thread, onChange: options.OnChange,
		draft: newDraft(*snapshot), writeLease: held, referenceCount: 1,
	}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	shared.recordStat(ref.Location, &snapshot.Stat)
	shared.handles = append(shared.handles, handle)
	return handle
}

func (c *Client) removeHandle(handle *Handle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := handle.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	handle.dropUnsavedState()
	handle.isDiscarded = true
	if file.handles = slices.DeleteFunc(file.handles, func(other *Handle) bool { return other == handle }); len(file.handles) == 0 {
		delete(c.files, file.ref.Inode)
	}
}

// Retain lets one more description share h. Each description calls Release.
func (h *Handle) Retain() {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.referenceCount++
}

// Opener returns the thread that opened h.
func (h *Handle) Opener() process.Thread { return h.opener }

// GetFileRef returns the file's last known location.
func (h *Handle) GetFileRef() model.FileRef {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.ref
}

// GetStat describes the content that h reads, with the file's newest known owner and mode.
func (h *Handle) GetStat() model.Stat {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	stat := h.file.newest
	for _, writer := range h.file.handles {
		writer.deferredMask.Copy(&stat.Attributes, &writer.deferredAttributes)
	}
	if h.isDirty || stat.Revision != h.base.Stat.Revision || h.conflictCopy != nil {
		stat.Attributes.ModifyTime = h.modifyTime
	}
	stat.Kind, stat.Size, stat.Revision = h.base.Stat.Kind, h.size, h.base.Stat.Revision
	if h.preview != nil {
		stat.Size, stat.Attributes.ModifyTime = h.preview.size, h.preview.modifyTime
	}
	return stat
}

// GetNewestRevision returns the newest revision of the file that a gateway has reported.
func (h *Handle) GetNewestRevision() model.Revision {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.newest.Revision
}

// IsUnlinked reports whether the file had no name when a gateway last reported on it.
func (h *Handle) IsUnlinked() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.file.isUnlinked
}

// GetGeneration returns a number that changes whenever h advances to other content.
func (h *Handle) GetGeneration() uint64 {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.generation
}

func (h *Handle) notifyChange() {
	if h.onChange != nil {
		h.onChange()
	}
}

// getSaveTarget returns the file that holds h's base revision.
func (h *Handle) getSaveTarget() model.FileRef {
	if h.conflictCopy != nil {
		return *h.conflictCopy
	}
	return h.file.ref
}

// getLease returns the lease on which h depends, or nil if it is neither writable nor locked.
func (h *Handle) getLease() *lease {
	if held := cmp.Or(h.writeLease, h.lostLease); held != nil {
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
	held, failure := h.getLease(), h.failure
	h.file.mutex.Unlock()
	if failure != nil || held == nil {
		return failure
	}
	return h.client.awaitTrust(ctx, held)
}

// recordFailure makes err permanent, unless it is nil. It requires file.mutex.
func (h *Handle) recordFailure(err error) {
	if err != nil && h.failure == nil {
		code := status.GetCode(err)
		if isOutcomeUnknown(err) {
			code = status.DataLoss
		}
		h.failure = status.Errorf(code, "an earlier write through the handle failed: %v", err)
	}
}
