package session

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxChangedRunCount bounds the writes that one write-back adds.
	maxChangedRunCount = 1024
	// maxDelayedBytes bounds the write-backs of one handle that wait for the outcome of a save.
	maxDelayedBytes = 256 << 20
)

// mappingState is the part of a handle that describes the stores to its shared mappings.
type mappingState struct {
	// hasStores means that the unsaved changes include some.
	hasStores bool
	// storedPages lists the pages that were written back under a record lock on another file. Only their changed bytes
	// count as written.
	storedPages model.Ranges[bool]
	// delayedStores lists the write-backs that have timed out, because no front end can repeat one.
	delayedStores []writeBack
	delayedBytes  int
	// hasUnfinishedStores means that MarkUnfinished covers delayedStores.
	hasUnfinishedStores bool
}

// writeBack is a run of pages at offset. previous is what the front end had been given for them.
type writeBack struct {
	pages, previous []byte
	offset          uint64
}

// run is a range of indexes.
type run struct{ start, end int }

// WriteBack takes whole pages of a shared mapping, and applies the bytes that differ from previous. The other bytes
// can be older than the content of f. It may overwrite previous.
func (f *File) WriteBack(pages, previous []byte, offset uint64) error {
	s, h := f.session, f.handle
	stores := writeBack{pages, previous, offset}
	changed := stores.listChangedRuns()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.reading.hasHadStores = true
	if len(h.listWrittenRuns(changed, &stores)) == 0 {
		return h.Failure()
	}
	ctx := s.remote.NewCallContext()
	var err error
	if len(changed) > 0 {
		err = h.savePreviewedWriter(ctx, offset+uint64(changed[0].start))
	}
	if err == nil {
		err = h.awaitBufferSpace(ctx, uint64(len(pages)))
	}
	if err == nil {
		err = h.beginTurn(ctx)
	}
	if remote.IsOutcomeUnknown(err) {
		return h.delayStores(stores)
	}
	if err != nil {
		h.failWrite(err)
		return err
	}
	defer h.turn.release()
	return h.applyStores(&stores, changed)
}

// HasWritesOf reports whether f has unsaved writes of actor, which may be 0. With isMapper, any unsaved store counts.
func (f *File) HasWritesOf(actor ActorID, isMapper bool) bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	hasStores := h.writing.hasStores || len(h.writing.delayedStores) > 0
	return isMapper && hasStores || actor != 0 && h.HasWrites() && h.authors.includes(Caller{Actor: actor})
}

// MarkUnfinished records that an actor that has stored to a mapping of f was killed.
func (f *File) MarkUnfinished() {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.markUnfinished()
}

func (h *openHandle) markUnfinished() {
	if h.IsIncomplete() {
		h.freezePreviews()
	}
	h.MarkUnfinished()
	h.writing.hasUnfinishedStores = len(h.writing.delayedStores) > 0
}

func (h *openHandle) delayStores(stores writeBack) error {
	w := &h.writing
	w.delayedBytes += len(stores.pages) + len(stores.previous)
	if w.delayedBytes > maxDelayedBytes {
		h.fail(status.Errorf(status.DataLoss, "over %d bytes of mapped pages have timed out", maxDelayedBytes))
	}
	if h.Failure() == nil {
		stores.pages, stores.previous = slices.Clone(stores.pages), slices.Clone(stores.previous)
		w.delayedStores = append(w.delayedStores, stores)
		h.session.dirty.add(h)
	}
	return h.Failure()
}

// applyDelayedStores requires the turn. An error fails h.
func (h *openHandle) applyDelayedStores() {
	w := &h.writing
	for ; len(w.delayedStores) > 0; w.delayedStores = w.delayedStores[1:] {
		_ = h.applyStores(&w.delayedStores[0], w.delayedStores[0].listChangedRuns())
	}
	if w.hasUnfinishedStores {
		h.markUnfinished()
	}
	w.delayedStores, w.delayedBytes = nil, 0
}

// applyStores requires the turn.
func (h *openHandle) applyStores(stores *writeBack, changed []run) error {
	if h.Failure() != nil {
		return h.Failure()
	}
	return h.applyChange(Caller{Task: h.lockedTask}, func() error {
		for _, stored := range changed {
			h.checkUnreadBytes(stores.offset+uint64(stored.start), stores.offset+uint64(stored.end))
		}
		h.LoseCertainRace(false) // The unchanged bytes of the pages must come from the content that results.
		written, content := h.listWrittenRuns(changed, stores), stores.pages
		var padding model.Ranges[bool]
		if !slices.Equal(written, changed) && h.copyContent(stores.previous, stores.offset) == nil {
			content, padding = stores.previous, h.listPadding(stores, changed)
			for _, stored := range changed {
				copy(content[stored.start:], stores.pages[stored.start:stored.end])
			}
		} else {
			written = changed
		}
		for _, part := range written {
			h.bufferBytes(content[part.start:part.end], stores.offset+uint64(part.start))
		}
		h.MarkPadding(padding)
		h.writing.hasStores = true
		return h.compactWrites()
	})
}

// listPadding returns the bytes of stores that neither changed nor an earlier write has replaced, if h can merge.
func (h *openHandle) listPadding(stores *writeBack, changed []run) model.Ranges[bool] {
	if len(changed) == 0 || len(changed) > maxChangedRunCount || !h.isUnderLock() {
		return nil
	}
	offset := stores.offset
	padding := h.ListUnchangedRanges(offset, offset+uint64(len(stores.pages)))
	for _, stored := range changed {
		padding.SetRange(model.Range[bool]{Start: offset + uint64(stored.start), End: offset + uint64(stored.end)}, nil)
	}
	return padding
}

// withdrawSiblingPadding precedes a write call through h. The result of listWrittenRuns must not depend on whether a
// page was written back before that.
func (h *openHandle) withdrawSiblingPadding() {
	for _, other := range h.inode.writers {
		if other != h && other.opener == h.opener && !other.turn.isTaken {
			other.WithdrawPadding()
		}
	}
}

// listWrittenRuns returns the runs of stores that count as written, which cover changed.
//
// A store of an equal byte is undetectable, so any byte of the pages can belong to a record that must not merge with
// that of another handle. The unchanged bytes therefore count too, with their current values, unless locks show that
// the program shares pages with other holders, or they would undo a change of its other handles.
func (h *openHandle) listWrittenRuns(changed []run, stores *writeBack) []run {
	offset, length := stores.offset, uint64(len(stores.pages))
	hasChangingSibling := slices.ContainsFunc(h.inode.writers, func(other *openHandle) bool {
		hasOwnWrites := other.HasWrites() && !other.writing.hasStores && other.opener == h.opener
		return other != h && (other.IsTruncated() || hasOwnWrites)
	})
	if hasChangingSibling || h.isLockedExclusively() {
		return joinRuns(changed)
	}
	if len(h.listRecordLockFiles()) > 0 {
		h.writing.storedPages.SetRange(model.Range[bool]{Start: offset, End: offset + length, Value: true}, nil)
		return joinRuns(changed)
	}
	getIndex := func(position uint64) int { return int(min(max(position, offset)-offset, length)) }
	written := run{0, getIndex(h.Size())}
	if len(changed) == 0 {
		if written.end == 0 || !h.isLocked() && h.session.findNewestGrant(h.lockedTask) == nil {
			return nil
		}
		return []run{written}
	}
	baseEnd := getIndex(h.Base().Stat.Size)
	if changed[0].start >= baseEnd { // Readers follow a save that only appends.
		written.start = baseEnd
	}
	written.end = max(written.end, changed[len(changed)-1].end)
	return []run{written}
}

// listRecordLockFiles returns the files on which the last locked user of h holds an exclusive lock on a part.
func (h *openHandle) listRecordLockFiles() (files []model.InodeID) {
	const maxInspectedCount = 256
	user := h.session.tasks[h.lockedTask]
	if user == nil {
		return nil
	}
	for _, held := range slices.Backward(user.grants[max(0, len(user.grants)-maxInspectedCount):]) {
		if id := held.holder.inode.Ref.Inode; held.isRecordLock && !slices.Contains(files, id) {
			files = append(files, id)
		}
	}
	return files
}

// listStoredPageOverlaps returns the parts of newer that may have changed in the storedPages of h, unless their
// writers share a record lock file with h, and so have other records.
func (h *openHandle) listStoredPageOverlaps(newer *model.Snapshot) (overlaps model.Extents) {
	base := h.Base().Stat.Revision
	if h.Kind() < handle.Extended || newer.Stat.SharesRecordLock(h.listRecordLockFiles(), base) {
		return nil
	}
	for _, pages := range h.writing.storedPages {
		overlaps = append(overlaps, newer.Extents.Clip(pages.Start, pages.End)...)
	}
	return slices.DeleteFunc(overlaps, func(saved model.Extent) bool { return saved.Revision <= base })
}

func (w *writeBack) listChangedRuns() (runs []run) {
	for index := range w.pages {
		if w.previous[index] == w.pages[index] {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].end < index {
			runs = append(runs, run{index, index})
		}
		runs[len(runs)-1].end++
	}
	return runs
}

// joinRuns closes the shortest gaps between runs until at most maxChangedRunCount remain.
func joinRuns(runs []run) []run {
	for maxGap := 1; len(runs) > maxChangedRunCount; maxGap *= 2 {
		joined := []run{runs[0]}
		for _, next := range runs[1:] {
			if last := &joined[len(joined)-1]; next.start-last.end <= maxGap {
				last.end = next.end
			} else {
				joined = append(joined, next)
			}
		}
		runs = joined
	}
	return runs
}
