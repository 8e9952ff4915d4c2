package nfs

import (
	"bytes"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A logger appends without a lock, at the end that its host has cached. It can share its view with a lock holder, whose
// grant or merged edit gives the file another end. Its append must then overwrite nothing:
//
//   - An edit under a lock leaves the view a log, so that the host's other appenders go on joining it.
//   - The view does not advance when its edit is merged. Its appends move to the end of the file instead.
//   - A grant advances the view. Linux flushes the appends that were made during the LOCK only afterwards, so the
//     server recognizes them by the formerEnd.

// formerEnd is the end that a view had before a grant, until a request shows that the host has dropped its pages.
type formerEnd struct {
	size uint64
	// lastBytes precede size. A WRITE can repeat them.
	lastBytes []byte
	// readTime is the view.readTime of the grant.
	readTime int64
	// isGranted is false while the host repeats its LOCK, and so keeps its pages.
	isGranted bool
	// hasAppend means that an append has already been moved from it.
	hasAppend bool
}

// mayHaveLogger requires the mutex of the openFile, as does all of this file.
func (v *view) mayHaveLogger() bool { return v.usage.hasLogger || v.isSharedWithWriteOnlyOpen() }

func (v *view) isSharedWithWriteOnlyOpen() bool {
	return v.usage.hasWriteOnlyOpen && v.countWriters() > 1
}

// isLastLock reports whether the view of l has no lock but the bytes of l that released covers.
func (l *lockState) isLastLock(released model.Lock) bool {
	return released.Mode == model.LockNone && !l.open.view.hasLockState(func(other *lockState) bool {
		return slices.ContainsFunc(other.ranges, func(held model.Range[model.LockMode]) bool {
			return other != l || held.Start < released.Start || held.End > released.End
		})
	})
}

// countWriters includes the descriptors whose close Linux has not reported.
func (v *view) countWriters() (writerCount int) {
	for _, open := range v.opens {
		writerCount += open.writers.count
	}
	return writerCount
}

// recordAppend follows a write at the end of v through open.
func (c *compound) recordAppend(v *view, open *openState) {
	if v.usage.hasLogger || v.usage.hasOverwritten || c.hasLockStateID || open == nil || v.file.GetStat().Revision == 0 {
		return
	}
	v.usage.hasLogger = !open.hasReadWriteOpen || !c.client.hasLockOf(open.uid)
}

// isLockedEditOfLog reports whether an overwrite by editor leaves v a log.
func (c *client) isLockedEditOfLog(v *view, editor *openState) bool {
	return v.mayHaveLogger() && !v.usage.hasOverwritten && editor != nil &&
		(v.hasExclusiveLock() || c.hasLockOf(editor.uid))
}

// recordMerge follows the publication of an edit of v, which has a logger.
func (c *client) recordMerge(v *view) {
	if v.file.HasCopy() || v.file.GetStat().Revision >= v.file.GetNewestStat().Revision {
		return
	}
	v.lag.isOutdated.Store(true)
	v.lag.mergesAppends.Store(true)
	v.lag.isTruncated = true
	_ = c.storeEnd(v, v.file.GetSavedSnapshot()) // Without a record a takeover is still safe.
}

// trimMovedBytes removes the end of an overwrite that only repeats the appends which v has moved, since a client sends
// whole pages. An overwrite that changes them cannot be published.
func (v *view) trimMovedBytes(data []byte, offset uint64) []byte {
	start, end := max(v.lag.movedOffset, offset), offset+uint64(len(data))
	if v.lag.movedOffset == 0 || v.lag.isTruncated || start >= min(end, v.file.GetSavedSnapshot().Stat.Size) {
		return data
	}
	moved := make([]byte, end-start)
	byteCount, err := v.file.PeekAt(moved, start)
	if err == nil && bytes.Equal(moved[:byteCount], data[start-offset:]) {
		return data[:start-offset]
	}
	v.lag.isTruncated = true
	return data
}

// prepareAdvance precedes the advance of v for a grant. It returns nil unless a logger can be appending meanwhile.
func (c *compound) prepareAdvance(v *view) *formerEnd {
	isCurrent := v.file.GetStat().Revision >= v.file.GetNewestStat().Revision
	if isCurrent || v.getContent() == nil || !v.mayHaveLogger() && !v.isLog() {
		return nil
	}
	if v.isAppending() && !v.draft.isAwaitingTruncation { // It would keep v from advancing.
		c.convertError(c.publishOpenView(v)) // Its own commit or close reports the error.
	}
	size := v.file.GetStat().Size
	end := &formerEnd{size: size, lastBytes: make([]byte, size%minPageBytes), readTime: v.readTime.Load()}
	_, err := v.file.PeekAt(end.lastBytes, size-uint64(len(end.lastBytes)))
	if err != nil { // Only a WRITE that repeats no byte can then be recognized.
		end.lastBytes = nil
	}
	return end
}

// takeFormerAppend returns the bytes that a write adds to the formerEnd of v, or nil if it is no such append.
func (c *compound) takeFormerAppend(v *view, data []byte, offset uint64) []byte {
	end := v.formerEnd
	v.formerEnd = nil
	if end == nil || c.hasLockStateID || end.readTime != v.readTime.Load() || offset > end.size ||
		offset+uint64(len(data)) <= end.size || !bytes.HasSuffix(end.lastBytes, data[:end.size-offset]) {
		return nil
	}
	size := v.file.GetStat().Size
	trimmed, trimmedOffset := v.trimSavedBytes(data, offset)
	if size != end.size && trimmedOffset == size && len(trimmed) > 0 {
		return nil // It appends to the new end.
	}
	added := data[end.size-offset:]
	// A reply can give the host the new size before it drops its last page, which is padded with zeros.
	paddingBytes := size - min(size, end.size)
	if offset == end.size || paddingBytes >= uint64(len(added)) || len(bytes.Trim(added[:paddingBytes], "\x00")) > 0 {
		paddingBytes = 0
	}
	// Without that padding, it can also be an overwrite by a descriptor or a child of the holder.
	if paddingBytes == 0 && !end.hasAppend && (!v.usage.hasLogger || v.usage.hasOverwritten || end.size == 0) {
		return nil
	}
	end.size, end.hasAppend = end.size+uint64(len(added)), true
	end.lastBytes = slices.Concat(end.lastBytes, added)
	end.lastBytes, v.formerEnd = end.lastBytes[max(len(end.lastBytes)-minPageBytes, 0):], end
	return added[paddingBytes:]
}
