package nfs

import (
	"duplexfs.dev/duplexfs/internal/client/session"
)

// The holder of a lock can empty its file by name and then write through its descriptor, as with a PID file. The
// truncation has a view of its own, so the host keeps the size and any cached page of the holder's view, and can pad a
// WRITE with their bytes. The view advances at a WRITE that cannot have such padding.

// recordTruncatedBytes follows the publication of a sibling of v that has emptied the file. It requires the mutex of
// the openFile, as does followTruncation.
func (v *view) recordTruncatedBytes() {
	size := v.file.GetStat().Size
	if size == 0 || size > minPageBytes || !v.hasExclusiveLock() || v.file.GetStatus().IsDirty ||
		v.lag.isOutdated.Load() {
		return
	}
	content := make([]byte, size)
	_, err := v.file.PeekAt(content, 0)
	if err == nil && len(content) >= len(v.lag.truncatedBytes) {
		v.lag.truncatedBytes = content
	}
}

// followTruncation precedes a write to v. It fails if that can restore a truncated byte of a view that has advanced.
func (c *compound) followTruncation(v *view, data []byte, offset uint64) error {
	truncated, hasAdvanced := v.lag.truncatedBytes, !v.lag.isOutdated.Load()
	mayHavePage := v.hasWrittenUnderLock || v.readTime.Load() > v.grantTime
	v.hasWrittenUnderLock = true
	if len(truncated) == 0 || len(data) == 0 {
		return nil
	}
	// Linux extends a write to the start of a cached page, and to the size that it has cached.
	mayBePadded, last := mayHavePage && offset == 0 && len(data) >= len(truncated), len(truncated)-1
	hasOldEnd := mayBePadded && len(data) == len(truncated) && data[last] == truncated[last]
	if hasAdvanced {
		if hasOldEnd && v.file.GetStat().Size < uint64(len(data)) {
			return errIO
		}
		return nil
	}
	if offset > 0 || hasOldEnd || mayBePadded && data[0] == truncated[0] || v.file.GetStatus().IsDirty ||
		v.file.GetNewestStat().Size > 0 || !v.hasExclusiveLock() {
		return nil // It is an append, or becomes a conflict copy.
	}
	err := v.file.AdvanceForLock(c.user.getCaller(), &session.DeferredAdvance{}, true)
	if err == nil {
		v.endLag()
		v.lag.truncatedBytes = truncated
	}
	return err
}
