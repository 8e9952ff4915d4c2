package client

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// AppendOffset is the offset of an O_APPEND write.
	AppendOffset = math.MaxUint64
	// MaxFileSize is the size limit of an object.
	MaxFileSize = 5 << 40

	// appendSaveDelay leaves the save time to publish O_APPEND writes within 250 ms.
	appendSaveDelay = 150 * time.Millisecond
	// rewriteSaveDelay replaces appendSaveDelay after a truncation, which must not be published if its writer is killed.
	// It is finite, because a daemon neither saves nor unlocks its PID file.
	rewriteSaveDelay = 10 * time.Second
	maxUploadCount   = 8
	// Above softBufferLimit in all open segments, a segment is uploaded once it has minSegmentBytes.
	// Above hardBufferLimit, writers first upload the oldest segments of any file.
	softBufferLimit = 8 << 20
	hardBufferLimit = 32 << 20
	minSegmentBytes = 256 << 10
	// A segment that outgrows maxGrownSegmentBytes moves to a recycled buffer of the full size.
	maxGrownSegmentBytes = 512 << 10
	// A draft with more than maxExtentCount extents rewrites its densest compactedExtentCount.
	// The gateway stores the extents for each name of the file, so the names share both counts.
	maxExtentCount       = 32768
	compactedExtentCount = 1024
	// That stores the holes between them as zeros: up to minHoleAllowance, or maxHoleRatio times their own bytes.
	minHoleAllowance = 16 << 20
	maxHoleRatio     = 256
)

var (
	errFileTooLarge  = status.Errorf(status.TooLarge, "the file would exceed %d bytes", uint64(MaxFileSize))
	errUploadTimeout = status.Errorf(status.Unavailable, "earlier uploads did not finish within the timeout")
)

// segment is a log of written bytes that becomes one chunk. Extents refer to it by the address of
// ref, which is filled in after the upload.
type segment struct {
	ref chunkref.Ref
	// Invariant: data is only appended to, so slices of it never change.
	data []byte
	// isShared means that a slice of data may be in use, so its buffer cannot be recycled.
	isShared bool
	// element is the entry of an open segment in bufferAccount.owners.
	element *list.Element
}

type segmentBuffer = [chunkref.MaxSize]byte

var segmentBuffers = sync.Pool{New: func() any { return new(segmentBuffer) }}

// WriteAt adds data to the unsaved changes.
func (h *Handle) WriteAt(caller Caller, data []byte, offset uint64) error {
	if offset != AppendOffset && offset+uint64(len(data)) > MaxFileSize {
		return errFileTooLarge
	}
	return h.changeContent(caller, offset, uint64(len(data)), func(ctx context.Context) error {
		h.checkStream(offset, len(data))
		h.bufferBytes(ctx, data, offset)
		return h.compactExtents()
	})
}

// SetSize is ftruncate.
func (h *Handle) SetSize(caller Caller, size uint64) error { return h.resizeFile(caller, size, true) }

// BeginRewrite is the O_TRUNC of an open by thread that shares h.
func (h *Handle) BeginRewrite(thread process.Thread) error {
	err := h.SetSize(Caller{Thread: thread}, 0)
	if err == nil {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.state.MarkEmptied()
	}
	return err
}

// ExtendTo is SetSize that never shrinks the file.
func (h *Handle) ExtendTo(caller Caller, size uint64) error { return h.resizeFile(caller, size, false) }

func (h *Handle) resizeFile(caller Caller, size uint64, canShrink bool) error {
	if size > MaxFileSize {
		return errFileTooLarge
	}
	changer := cmp.Or(caller.Thread.GetProcess(), h.opener)
	return h.changeContent(caller, size, 0, func(context.Context) error {
		if canShrink {
			h.checkStaleReads(size, math.MaxUint64)
		}
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		if canShrink {
			h.truncateAs(changer, size)
		} else {
			h.state.Extend(size, time.Now().UnixNano())
		}
		return nil
	})
}

// truncateAs sets the size of h for the process changer, whose earlier writes through other handles that can remove.
// It requires file.mutex.
func (h *Handle) truncateAs(changer process.Thread, size uint64) {
	h.state.Resize(size, time.Now().UnixNano())
	for _, other := range h.file.handles {
		if other != h && other.opener == changer && !other.IsShared() {
			other.state.MarkTruncatedBy(h.state, size)
		}
	}
}

// ZeroRange overwrites the bytes in [start, end) with zeros, without changing the size.
func (h *Handle) ZeroRange(caller Caller, start, end uint64) error {
	return h.changeContent(caller, start, end-start, func(context.Context) error {
		h.file.mutex.Lock()
		extents, _ := h.state.Content()
		extents = extents.Clip(start, end)
		h.file.mutex.Unlock()
		for _, extent := range extents {
			if err := h.rewriteRange(extent.Offset, extent.End(), func([]byte, uint64) (int, error) { return 0, nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

// changeContent runs change, which has length bytes at offset. If it is refused or times out before it has begun, h
// cannot be saved until it has been repeated. After any other failure, h can never be saved again.
func (h *Handle) changeContent(caller Caller, offset, length uint64, change func(context.Context) error) (err error) {
	defer func() { h.recordResult(caller.Thread, err) }()
	ctx := h.client.getContext()
	if caller.Thread != 0 {
		if _, err := h.client.authorizeChange(ctx, caller.Thread); errors.Is(err, errLockLost) {
			h.operation.Lock()
			defer h.operation.Unlock()
			if isDirty, _ := h.PredictClose(); isDirty {
				h.addGap(gap{offset, length})
			}
			return err
		}
	}
	if offset == AppendOffset {
		h.recordSaver(caller.Thread)
		h.saveSiblings(ctx)
	}
	useErr, previewErr := h.Use(caller.Thread), h.savePreviewedWriter(ctx, offset)
	err = cmp.Or(useErr, previewErr, h.client.limitBuffers(ctx))
	changer := writer{cmp.Or(caller.Thread.GetProcess(), h.opener), caller.Owner}
	h.operation.Lock()
	defer h.operation.Unlock()
	if err == nil {
		err = h.prepareOperation(ctx)
	}
	if h.checkLostEdit() != nil { // Unlike a failure, this leaves h readable.
		return errEditLost
	}
	if err == nil && h.isStalled {
		err = h.awaitUploads(ctx)
	}
	h.fillGaps(gap{offset, length})
	if isOutcomeUnknown(err) && caller != (Caller{}) { // The kernel does not repeat a write-back.
		h.addGap(gap{offset, length})
		return err
	}
	if isOutcomeUnknown(err) && previewErr == nil {
		if isKept, isDelayed := h.keepOverdueWriteBack(change); isDelayed {
			return nil
		} else if isKept {
			err = nil
		}
	}
	if err == nil {
		h.recordWriter(caller.Thread, changer, gap{offset, length})
		err = change(ctx)
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.recordFailure(err)
	h.showChanges()
	if caller.Thread != 0 {
		h.watchRewriter(changer.process)
	}
	h.scheduleAppendSave(offset == AppendOffset)
	return err
}

// scheduleAppendSave follows a change. It requires file.mutex.
func (h *Handle) scheduleAppendSave(isAppend bool) {
	if isAppend && h.appendTimer == nil {
		h.appendTimer = time.AfterFunc(appendSaveDelay, h.saveAppends)
	}
	// A logger that has emptied its file never stops appending, so changes extend the delay only under a lock on it.
	if h.appendTimer != nil && h.state.IsRewriting() && (h.rewriteDeadline == 0 || h.isOwnerLocking()) {
		h.rewriteDeadline = clock.Now() + rewriteSaveDelay
	}
}

// recordWriter precedes a change by thread, which is 0 for mapped stores. The length of a resize is 0.
func (h *Handle) recordWriter(thread process.Thread, changer writer, change gap) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	isAppend := change.offset == AppendOffset
	h.state.RestoreTruncatedWrites(thread != 0 && change == gap{})
	h.recordOrigin(thread, changer.process)
	if !isAppend { // An append merges with the newest revision instead.
		h.state.AdoptConflictedPreview()
	}
	h.state.EndPreview()
	h.recordWriterAfterRemoval(changer.process)
	h.closeFailure, h.informedThread = noCloseFailure, 0
	h.changeCount, h.hasUnsyncedAppends = h.changeCount+1, h.hasUnsyncedAppends || isAppend
	if h.state.Phase() <= filestate.Durable { // Like O_TRUNC, a truncation to 0 does not make its process a writer of later bytes.
		h.writers = nil
	}
	if !slices.Contains(h.writers, changer) {
		h.writers = append(h.writers, changer)
	}
}

func (h *Handle) saveAppends() {
	h.operation.Lock()
	defer h.operation.Unlock()
	h.file.mutex.Lock()
	isPostponed := clock.Now() < h.rewriteDeadline
	h.isTimerSaving = true
	h.file.mutex.Unlock()
	var err error
	if !isPostponed {
		_, err = h.publishDraft(h.client.getContext(), nil)
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.isTimerSaving = false
	if (isPostponed || isOutcomeUnknown(err) || errors.Is(err, errLockLost) && h.state.NeedsSave()) && h.appendTimer != nil && h.client.ctx.Err() == nil {
		h.appendTimer.Reset(appendSaveDelay)
	} else { // After a refusal, the next append starts another timer.
		h.appendTimer = nil
	}
}

func (h *Handle) bufferBytes(ctx context.Context, data []byte, offset uint64) {
	if offset != AppendOffset {
		h.checkStaleReads(offset, offset+uint64(len(data)))
	}
	for len(data) > 0 {
		byteCount, isFull := h.appendToSegment(data, offset)
		if data = data[byteCount:]; offset != AppendOffset {
			offset += uint64(byteCount)
		}
		if isFull && h.uploadSegment(ctx, false) != nil { // A write is whole or absent, so the next one fails instead.
			h.isStalled = true
			h.startUpload(false)
		}
	}
}

func (h *Handle) appendToSegment(data []byte, offset uint64) (byteCount int, isFull bool) {
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	open := h.openSegment
	if open == nil {
		open = &segment{element: h.client.buffers.addSegment(h)}
		if file.segments == nil {
			file.segments = map[*chunkref.Ref]*segment{}
		}
		h.openSegment, file.segments[&open.ref] = open, open
	}
	byteCount = min(len(data), chunkref.MaxSize-len(open.data))
	write := model.Extent{Offset: offset, Length: uint64(byteCount), Chunk: &open.ref, SourceOffset: uint64(len(open.data))}
	previousCapacity := cap(open.data)
	if cap(open.data) < chunkref.MaxSize && (h.isStreaming || len(open.data)+byteCount > maxGrownSegmentBytes) {
		open.data = append(segmentBuffers.Get().(*segmentBuffer)[:0], open.data...)
	}
	open.data = append(open.data, data[:byteCount]...)
	h.state.Write(write, offset == AppendOffset, time.Now().UnixNano())
	h.isStreaming = len(open.data) == chunkref.MaxSize
	h.client.buffers.allocatedBytes.Add(int64(cap(open.data) - previousCapacity))
	isOverBudget := h.client.buffers.writtenBytes.Add(int64(byteCount)) > softBufferLimit
	return byteCount, h.isStreaming || isOverBudget && len(open.data) >= minSegmentBytes
}

func (h *Handle) closeSegment() {
	h.client.buffers.removeSegment(h.openSegment)
	h.openSegment = nil
}

// dropUnsavedState follows a save or the last release.
func (h *Handle) dropUnsavedState() {
	h.client.buffers.recordSavedBytes(h, 0)
	if h.openSegment != nil {
		if !h.state.IsLocal() { // Otherwise revisions refer to the segment until the file's last close.
			h.file.ResolveFrozenPreviews(h.file.resolveSegments)
			delete(h.file.segments, &h.openSegment.ref)
		}
		h.closeSegment()
	}
	h.forgetWriters()
}

func (h *Handle) forgetWriters() {
	if h.appendTimer != nil {
		h.appendTimer.Stop()
	}
	h.appendTimer, h.writers, h.isStreaming, h.hasMappedStores = nil, nil, false, false
	h.rewriteDeadline, h.origins = 0, unsavedOrigins{}
	h.closeFailure, h.overdueWriteBacks.count = noCloseFailure, 0
	h.storedPages = nil
	h.saveCount++
	h.saveTime = clock.Now()
	h.noteSharedSave()
}

// resolveSegments turns the extents that refer to a segment into inline extents, in place.
func (f *file) resolveSegments(extents model.Extents) model.Extents {
	for index := range extents {
		if extent := &extents[index]; extent.Chunk != nil {
			if buffered := f.segments[extent.Chunk]; buffered != nil {
				buffered.isShared = true
				extent.Data, extent.Chunk, extent.SourceOffset = buffered.data[extent.SourceOffset:][:extent.Length], nil, 0
			}
		}
	}
	return extents
}

// countExcessExtents returns by how many extents the draft exceeds its share of maxExtentCount. It requires file.mutex.
func (h *Handle) countExcessExtents() int {
	extents, _ := h.state.Content()
	return len(extents) - len(h.state.Base().Extents) - maxExtentCount/(1+int(h.file.Newest.ExtraLinkCount))
}

// compactForNewLinks shortens a draft whose file has gained names since its writes, and reports whether it did. It requires h.operation.
func (h *Handle) compactForNewLinks(ctx context.Context) (isCompacted bool) {
	if _, err := h.fetchSnapshot(ctx, false); err != nil {
		return false
	}
	for previousCount := math.MaxInt; ; isCompacted = true {
		h.file.mutex.Lock()
		excessCount := h.countExcessExtents()
		h.file.mutex.Unlock()
		if excessCount <= 0 {
			return isCompacted
		}
		if excessCount >= previousCount || h.compactExtents() != nil {
			return false
		}
		previousCount = excessCount
	}
}

// compactExtents bounds the memory and the request size of a draft under scattered writes.
func (h *Handle) compactExtents() error {
	h.file.mutex.Lock()
	var start, end, dataBytes uint64
	nameCount := 1 + int(h.file.Newest.ExtraLinkCount)
	if excessCount := h.countExcessExtents(); excessCount > 0 {
		extents, _ := h.state.Content()
		start, end = h.state.FindDensestRange(min(max(excessCount, compactedExtentCount/nameCount), compactedExtentCount))
		for _, extent := range extents.Clip(start, end) {
			dataBytes += extent.Length
		}
	}
	h.file.mutex.Unlock()
	if holeBytes := end - start - dataBytes; holeBytes > max(minHoleAllowance, maxHoleRatio*dataBytes) {
		return status.Errorf(status.TooLarge, "over %d unsaved writes are too sparse to join: %d bytes have %d bytes of holes between them", maxExtentCount/nameCount, dataBytes, holeBytes)
	}
	return h.rewriteRange(start, end, h.ReadAt)
}

// rewriteRange writes [start, end) with the bytes that fill puts in a buffer that starts as zeros.
func (h *Handle) rewriteRange(start, end uint64, fill func(buffer []byte, offset uint64) (int, error)) error {
	buffer := make([]byte, min(end-start, largeBlockBytes))
	for offset := start; offset < end; offset += uint64(len(buffer)) {
		buffer = buffer[:min(end-offset, largeBlockBytes)]
		if _, err := fill(buffer, offset); err != nil {
			return err
		}
		ctx := h.client.getContext()
		if h.bufferBytes(ctx, buffer, offset); h.isStalled {
			if err := h.awaitUploads(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
