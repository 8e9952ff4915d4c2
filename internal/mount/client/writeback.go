package client

import "slices"

const (
	// A write-back counts as one write if it exceeds maxComparedBytes or changes more than maxChangedRunCount runs.
	maxComparedBytes   = 64 << 10
	maxChangedRunCount = 256
)

// WriteBack takes whole pages of a shared mapping. Under a lock it writes only the bytes that differ,
// so that the save merges with other holders' records in the same page. It does the same beside another dirty
// handle, whose truncation the unchanged bytes must not undo.
func (h *Handle) WriteBack(pages []byte, offset uint64) error {
	defer h.finishWriteBack()
	h.file.mutex.Lock()
	isCompared := h.isLocked() || h.client.guards.isGuarded(h) ||
		slices.ContainsFunc(h.file.handles, func(other *Handle) bool { return other != h && other.state.IsDirty() })
	h.file.mutex.Unlock()
	runs := [][2]int{{0, len(pages)}}
	if isCompared && len(pages) <= maxComparedBytes {
		current := make([]byte, len(pages))
		if byteCount, _ := h.ReadAt(current, offset); byteCount == len(pages) {
			if changed := listChangedRuns(current, pages); len(changed) <= maxChangedRunCount {
				runs = changed
			}
		}
	}
	for _, run := range runs {
		if err := h.WriteAt(Caller{}, pages[run[0]:run[1]], offset+uint64(run[0])); err != nil {
			return err
		}
	}
	return nil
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
