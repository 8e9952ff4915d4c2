package client

import (
	"context"
	"slices"
)

// maxChangedRunCount bounds the extents that one write-back adds.
const maxChangedRunCount = 1024

// WriteBack takes whole pages of a shared mapping, and applies only the bytes that differ from previous,
// which the kernel was given for them. The other bytes can be older than h's content.
//
// Under a lock each run of changed bytes is one write, so that the save merges with other holders' records in
// the same page. So it is beside another dirty handle, whose truncation the unchanged bytes must not undo.
// Otherwise, and above maxChangedRunCount, runs are joined with h's current bytes. It overwrites previous.
func (h *Handle) WriteBack(pages, previous []byte, offset uint64) error {
	defer h.finishWriteBack()
	changed := listChangedRuns(previous, pages)
	if len(changed) == 0 {
		return h.getFailure()
	}
	first, last := changed[0][0], changed[len(changed)-1][1]
	return h.changeContent(Caller{}, offset+uint64(first), uint64(last-first), func(ctx context.Context) error {
		runs, content := joinRuns(changed, h.getRunLimit()), pages
		if len(runs) < len(changed) && h.peekContent(previous[first:last], offset+uint64(first)) == nil {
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

func (h *Handle) getRunLimit() int {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if h.isLocked() || h.client.guards.isGuarded(h) ||
		slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other != h && other.state.IsDirty() }) {
		return maxChangedRunCount
	}
	return 1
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
