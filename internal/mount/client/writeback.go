package client

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// maxChangedRunCount bounds the extents that one write-back adds.
const maxChangedRunCount = 1024

// WriteBack takes whole pages of a shared mapping, and applies only the bytes that differ from previous,
// which the kernel was given for them. The other bytes can be older than h's content.
//
// A store of an equal byte is undetectable, so any byte of pages can belong to a record that must not merge with another
// handle's. The unchanged bytes therefore count as written, with h's current values, unless a record lock
// shows that the program shares pages with other holders. It overwrites previous.
func (h *Handle) WriteBack(pages, previous []byte, offset uint64) error {
	defer h.finishWriteBack()
	changed := listChangedRuns(previous, pages)
	if len(changed) == 0 && len(h.listWrittenRuns(nil, offset, len(pages))) == 0 {
		return h.getFailure()
	}
	var first, last int
	if len(changed) > 0 {
		first, last = changed[0][0], changed[len(changed)-1][1]
	}
	pages = slices.Clone(pages) // keepOverdueWriteBack can delay the change beyond the request that owns the buffer.
	return h.changeContent(Caller{}, offset+uint64(first), uint64(last-first), func(ctx context.Context) error {
		runs, content := h.listWrittenRuns(changed, offset, len(pages)), pages
		if !slices.Equal(runs, changed) && h.peekContent(previous, offset) == nil {
			for _, run := range changed {
				copy(previous[run[0]:], pages[run[0]:run[1]])
			}
			content = previous
		} else {
			runs = changed
		}
		for _, run := range runs {
			h.bufferBytes(ctx, content[run[0]:run[1]], offset+uint64(run[0]))
		}
		return h.compactExtents()
	})
}

// listWrittenRuns returns the runs that count as written in a write-back of length bytes at offset. They cover changed.
func (h *Handle) listWrittenRuns(changed [][2]int, offset uint64, length int) [][2]int {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	// Unchanged bytes must neither conflict with the records of other lock holders or the program's own writes, nor undo a truncation.
	if h.hasExclusiveFileLock() || slices.ContainsFunc(h.file.handles, h.isWritingRelative) || h.state.HasTruncatingSibling() {
		return joinRuns(changed, maxChangedRunCount)
	}
	if len(h.client.guards.listRecordLockFiles(h)) > 0 {
		h.storedPages.SetRange(model.Range[bool]{Start: offset, End: offset + uint64(length), Value: true}, nil)
		return joinRuns(changed, maxChangedRunCount)
	}
	getIndex := func(position uint64) int { return int(min(max(position, offset)-offset, uint64(length))) }
	start, end := 0, getIndex(h.state.Size())
	if len(changed) > 0 {
		if baseEnd := getIndex(h.state.Base().Stat.Size); changed[0][0] >= baseEnd { // Readers follow a save that only appends.
			start = baseEnd
		}
		end = max(end, changed[len(changed)-1][1])
	} else if end == 0 || !h.isLocked() && !h.client.guards.isGuarded(h) {
		return nil
	}
	return [][2]int{{start, end}}
}

// isWritingRelative reports whether h's opener or a descendant has opened other, and changes it without a mapping. It requires file.mutex.
func (h *Handle) isWritingRelative(other *Handle) bool {
	return other != h && other.state.HasWrites() && !other.hasMappedStores && other.opener.IsDescendantOf(h.opener)
}

// listStoredPageOverlaps returns the parts of newer that may have changed in h.storedPages, unless their writers
// share a record lock file with h, and so have other records. It requires file.mutex.
func (h *Handle) listStoredPageOverlaps(newer *model.Snapshot) (overlaps model.Extents) {
	base := h.state.Base().Stat.Revision
	if len(h.storedPages) == 0 || !h.state.HasWrites() || newer.Stat.SharesRecordLock(h.client.guards.listRecordLockFiles(h), base) {
		return nil
	}
	for _, pages := range h.storedPages {
		overlaps = append(overlaps, newer.Extents.Clip(pages.Start, pages.End)...)
	}
	return slices.DeleteFunc(overlaps, func(saved model.Extent) bool { return saved.Revision <= base })
}

// hasExclusiveFileLock reports whether an exclusive lock on h's file is held through h or by its opener. It requires file.mutex.
func (h *Handle) hasExclusiveFileLock() bool {
	return slices.ContainsFunc(h.file.holders, func(holder *lockHolder) bool {
		return (holder.handle == h || holder.process == h.opener) && holder.hasExclusiveLock()
	})
}

// peekContent fills buffer from offset, with zeros after the end of the file. Unlike ReadAt, it does not
// record that h's user has seen the content.
func (h *Handle) peekContent(buffer []byte, offset uint64) error {
	h.file.mutex.Lock()
	extents, _ := h.state.Content()
	parts := h.file.resolveSegments(extents.Clip(offset, offset+uint64(len(buffer))))
	reader := blockReader{client: h.client, file: h.state.Target()}
	h.file.mutex.Unlock()
	return reader.copyParts(buffer, offset, parts)
}

// listChangedRuns returns the bounds of each run of bytes that differ between two slices of one length.
func listChangedRuns(before, after []byte) (runs [][2]int) {
	for index := range after {
		if before[index] == after[index] {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1][1] < index {
			runs = append(runs, [2]int{index, index})
		}
		runs[len(runs)-1][1]++
	}
	return runs
}

// joinRuns closes the shortest gaps between runs until at most maxCount runs remain.
func joinRuns(runs [][2]int, maxCount int) [][2]int {
	for maxGap := 1; len(runs) > maxCount; maxGap *= 2 {
		joined := [][2]int{runs[0]}
		for _, run := range runs[1:] {
			if last := &joined[len(joined)-1]; run[0]-last[1] <= maxGap {
				last[1] = run[1]
			} else {
				joined = append(joined, run)
			}
		}
		runs = joined
	}
	return runs
}
