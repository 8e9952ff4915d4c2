package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RefreshInterval is how long a handle may miss what another host has appended.
const RefreshInterval = 20 * time.Millisecond

// refreshTimeout bounds the delay of a reader whose snapshot needs no gateway.
const refreshTimeout = 2 * time.Second

// preview is what a clean handle sees of the unsaved content of another handle on this host:
// appended bytes, or a file that was never saved.
type preview struct {
	// writer is nil once the preview no longer follows it. The content then stays as it is.
	writer     *Handle
	extents    model.Extents
	size       uint64
	modifyTime int64
	// isFromOpen means that the handle never showed the file without the writer's bytes.
	isFromOpen bool
}

// Refresh advances h over saves that only appended, and updates the result of GetStat. It fails
// only if h is fenced: without a gateway, h keeps its snapshot.
func (h *Handle) Refresh() error {
	h.file.mutex.Lock()
	held := h.getLease()
	isFresh := clock.Now()-h.file.checkTime < RefreshInterval && !h.canExtendTo(&h.file.newest) && !h.isBehindAppender()
	h.file.mutex.Unlock()
	if held != nil {
		if err := h.client.awaitTrust(h.client.getContext(), held); err != nil {
			return err
		}
	}
	if isFresh {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.client.ctx, refreshTimeout)
	defer cancel()
	if h.followAppends(ctx) != nil {
		h.file.mutex.Lock()
		defer h.file.mutex.Unlock()
		h.file.checkTime = clock.Now() + refreshTimeout
	}
	return nil
}

func (h *Handle) followAppends(ctx context.Context) error {
	h.saveOtherAppenders(ctx)
	snapshot, err := h.fetchSnapshot(ctx, false)
	if snapshot == nil {
		return err
	}
	if snapshot.Stat.Revision > h.GetStat().Revision {
		if err := h.client.awaitExport(ctx, h.GetFileRef()); err != nil {
			return err
		}
	}
	h.operation.Lock()
	defer h.operation.Unlock()
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.canExtendTo(&snapshot.Stat) {
		h.replaceDraft(newDraft(*snapshot))
		h.showWriter(h.file.findVisibleWriter(snapshot.Stat.Revision))
	}
	return nil
}

// fetchSnapshot returns the newest revision of h's save target, or nil if that has no name. Without
// needsExtents it may also return nil if that revision does not extend h.
func (h *Handle) fetchSnapshot(ctx context.Context, needsExtents bool) (*model.Snapshot, error) {
	file := h.file
	file.mutex.Lock()
	request := &protocol.GetFileRequest{File: h.getSaveTarget(), Content: needsExtents || h.canExtendTo(&file.newest)}
	file.mutex.Unlock()
	reply, err := call(ctx, h.client, mountrpc.GetFile, request)
	if err != nil && !isGone(err) {
		return nil, err
	}
	if h.recordReply(request, reply, err) && !reply.HasExtents && !request.Content {
		return h.fetchSnapshot(ctx, true)
	}
	if reply == nil || !reply.HasExtents {
		return nil, nil
	}
	return &reply.Snapshot, nil
}

// recordReply takes the result of request, where err says that the file has no name. It reports whether reply extends h.
func (h *Handle) recordReply(request *protocol.GetFileRequest, reply *protocol.FileReply, err error) bool {
	file := h.file
	file.mutex.Lock()
	defer file.mutex.Unlock()
	isOriginal := request.File.Inode == file.ref.Inode
	if err != nil {
		if status.GetDetail(err) == protocol.DetailUnlinked && request.File.Inode == h.getSaveTarget().Inode {
			h.isDiscarded = true
		}
		file.isUnlinked, file.checkTime = file.isUnlinked || isOriginal, clock.Now()
		return false
	}
	stat := &reply.Snapshot.Stat
	if isOriginal {
		file.recordStat(reply.Location, stat)
	}
	if reply.HasExtents && !h.isDiverged && stat.Inode == h.base.Stat.Inode && stat.Revision == h.base.Stat.Revision {
		h.replaceBaseExtents(reply.Snapshot.Extents) // after an export, this frees chunks and inline bytes
	}
	return h.canExtendTo(stat)
}

// canExtendTo reports whether newer has every byte that h has shown.
func (h *Handle) canExtendTo(newer *model.Stat) bool {
	revision := h.base.Stat.Revision
	return h.isUnchanged() && h.preview == nil && newer.Revision > revision && newer.AppendBase <= revision
}

// isUnchanged reports whether the draft equals a revision of the file.
func (h *Handle) isUnchanged() bool {
	return !h.hasWrites && h.size == h.base.Stat.Size && h.retained == h.size && !h.isDiverged && h.conflictCopy == nil
}

func (h *Handle) replaceDraft(replacement draft) {
	h.draft, h.preview, h.isDiverged = replacement, nil, false
	h.generation++
	h.detachPreviews()
	h.notifyChange()
}

// advanceTo moves h to newer, the newest revision when a lock was granted or a save was merged. It
// stays behind if its unsaved writes would hide bytes that were saved since. It requires h.operation.
func (h *Handle) advanceTo(newer *model.Snapshot, wasLocked bool) error {
	hidesChanges, err := h.overwritesChanges(newer)
	if err != nil {
		return err
	}
	h.isBehindMerge = false
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	base := &h.base.Stat
	switch {
	case h.conflictCopy != nil:
		if !wasLocked && !h.isDirty && newer.Stat.Inode == h.file.ref.Inode {
			h.conflictCopy, h.isDiscarded = nil, false
			h.replaceDraft(newDraft(*newer))
		}
	case newer.Stat.Revision == base.Revision && h.preview != nil && !h.preview.isCurrent():
		h.replaceDraft(h.draft)
	case newer.Stat.Revision <= base.Revision:
	case newer.Stat.ImportRevision > base.Revision && (wasLocked || h.isDirty && !h.isUnchanged()):
	case hidesChanges, h.hasWrites && h.retained < base.Size:
	default:
		h.replaceDraft(h.rebaseOnto(*newer))
	}
	return nil
}

// overwritesChanges reports whether newer differs from h's base in a byte that h has written.
func (h *Handle) overwritesChanges(newer *model.Snapshot) (bool, error) {
	h.file.mutex.Lock()
	overlaps, base := h.listOverlaps(newer), h.base
	reader := blockReader{client: h.client, file: h.getSaveTarget()}
	h.file.mutex.Unlock()
	for _, overlap := range overlaps {
		if overlap.End() > base.Stat.Size || newer.Stat.Inode != base.Stat.Inode {
			return true, nil
		}
		for offset := overlap.Offset; offset < overlap.End(); offset += smallBlockBytes {
			end := min(offset+smallBlockBytes, overlap.End())
			before, after := make([]byte, end-offset), make([]byte, end-offset)
			err := cmp.Or(reader.copyParts(before, offset, base.Extents.Clip(offset, end)), reader.copyParts(after, offset, newer.Extents.Clip(offset, end)))
			if err != nil || !bytes.Equal(before, after) {
				return true, err
			}
		}
	}
	return false, nil
}

func (p *preview) isCurrent() bool { return p.writer != nil && p.writer.isVisibleToHost() }

// isVisibleToHost reports whether other handles on this host see h's unsaved bytes.
func (h *Handle) isVisibleToHost() bool {
	return h.isDirty && h.size > h.base.Stat.Size && (h.isExtension || h.base.Stat.Revision == 0) &&
		!h.isDiverged && h.conflictCopy == nil && h.failure == nil && !h.writeLease.isFenced()
}

// isUnsavedAppender reports whether h has O_APPEND writes. Their offset is not final before they
// are saved, so another handle saves them instead of previewing them.
func (h *Handle) isUnsavedAppender() bool {
	return h.hasWrites && h.isAppendOnly && !h.isDiscarded && !h.isLocked()
}

func (h *Handle) isBehindAppender() bool {
	return slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other != h && other.isUnsavedAppender() })
}

// saveOtherAppenders must not be called under h.operation.
func (h *Handle) saveOtherAppenders(ctx context.Context) {
	for _, appender := range h.file.listHandles(func(other *Handle) bool { return other != h && other.isUnsavedAppender() }) {
		_ = appender.saveChanges(ctx) // the appender's own fsync or close reports the error
	}
}

// joinWriters shows a new handle the unsaved bytes that are visible on this host.
func (h *Handle) joinWriters(ctx context.Context) error {
	h.file.mutex.Lock()
	if h.showWriter(h.file.findVisibleWriter(h.base.Stat.Revision)); h.preview != nil {
		h.preview.isFromOpen = true
	}
	isBehind := h.isBehindAppender() || h.canExtendTo(&h.file.newest)
	h.file.mutex.Unlock()
	if isBehind {
		return h.followAppends(ctx)
	}
	return nil
}

// showWriter starts or updates h's preview of writer, which may be nil, if that mixes nothing.
func (h *Handle) showWriter(writer *Handle) {
	if writer == nil || writer == h || !h.isUnchanged() || h.base.Stat.Revision != writer.base.Stat.Revision {
		return
	}
	if h.preview == nil && !writer.isUnsavedAppender() {
		h.preview = &preview{writer: writer}
		h.generation++
	}
	if shown := h.preview; shown != nil && shown.writer == writer {
		shown.extents, shown.size, shown.modifyTime = h.file.resolveSegments(slices.Clone(writer.extents)), writer.size, writer.modifyTime
	}
	h.notifyChange()
}

// updatePreviews follows a change of h's draft.
func (h *Handle) updatePreviews() {
	if !h.isVisibleToHost() {
		h.detachPreviews()
		return
	}
	for _, other := range h.file.handles {
		other.showWriter(h)
	}
}

func (h *Handle) detachPreviews() {
	for _, other := range h.file.handles {
		if other.preview != nil && other.preview.writer == h {
			other.preview.writer = nil
		}
	}
}

// shareSave advances the handles whose content is subsumed by the revision that h has just saved.
func (h *Handle) shareSave(request *protocol.SaveRequest) {
	for _, other := range h.file.handles {
		isFollower := other.preview != nil && other.preview.writer == h
		// The shell's bare truncation in `cmd > f` must not undo a save of f by cmd itself.
		isSameTruncation := other != h && other.isDirty && len(other.writers) == 0 && other.conflictCopy == nil &&
			other.base.Stat.Revision == request.Base && other.retained < other.base.Stat.Size && request.Retained == 0
		switch {
		case isFollower && (other.preview.isFromOpen || other.writeLease == nil || other.readAhead.nextOffset > request.BaseSize):
			other.replaceDraft(newDraft(h.base))
		case isFollower:
			other.replaceDraft(other.draft) // a writer that has not read these bytes still races with them
		case isSameTruncation:
			other.isDirty = false
		case other != h:
			other.notifyChange()
		}
	}
}

// savePreviewedWriter makes the previewed bytes h's base if a change at offset builds on them.
// Otherwise h races with their writer from the same revision. It must not be called under h.operation.
func (h *Handle) savePreviewedWriter(ctx context.Context, offset uint64) error {
	var writer *Handle
	h.file.mutex.Lock()
	if shown := h.preview; shown != nil && shown.isCurrent() && (shown.isFromOpen || offset >= shown.size) {
		writer, shown.isFromOpen = shown.writer, true
	}
	h.file.mutex.Unlock()
	if writer == nil {
		return nil
	}
	return writer.saveChanges(ctx)
}
