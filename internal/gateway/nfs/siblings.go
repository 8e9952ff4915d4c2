package nfs

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A host cannot be told that a file which it writes has become shorter or has other bytes. So the writers of a view go
// on at their own offsets after a sibling, another view of the same host, has published. What they write then becomes:
//
//	their change  the sibling's change                result
//	an append     an append or an edit in place       appended to the newest revision
//	an append     a truncation or a rewrite           the same, if the view is write-only or the file is empty
//	an append     a rewrite that is still unfinished  a conflict copy
//	any other     a truncation or a rewrite           a conflict copy
//
// The truncations, rewrites and edits of other hosts count alike for an append, and under a lock so do their appends.

// minPageBytes is the smallest page of a client, which reads back no more than its last page before an append.
const minPageBytes = 4096

// lag describes what a view has missed. A lock that advances the view ends it. Changes require the mutex of the
// openFile.
type lag struct {
	// isOutdated means that a sibling has published, so that no open joins the view.
	isOutdated atomic.Bool
	// mergesAppends makes its appends those of the newest revision. The cluster then has its end: see storeEnd.
	mergesAppends atomic.Bool
	// readableOffset is the start of the bytes that the view still has.
	readableOffset atomic.Uint64
	// isTruncated means that any other change would restore removed bytes.
	isTruncated bool
	// movedOffset, unless 0, is the start of the appends that the file has at another offset.
	movedOffset uint64
	// truncatedBytes is the content that the host can still have cached: see truncated_holders.go.
	truncatedBytes []byte
}

// endLag follows an attempt to advance v.
func (v *view) endLag() {
	if v.file.GetStat().Revision < v.file.GetNewestStat().Revision {
		return
	}
	v.lag.isOutdated.Store(false)
	v.lag.mergesAppends.Store(false)
	v.lag.readableOffset.Store(0)
	v.lag.isTruncated, v.lag.movedOffset, v.lag.truncatedBytes = false, 0, nil
}

// listSiblings returns the other views of the file of v that have writers. It requires the mutex of the openFile.
func (c *client) listSiblings(v *view) (siblings []*view) {
	for _, other := range c.listViews(v.handle.inode) {
		if other != v && other.getContent() != nil && other.getMode().hasWrite() && !other.file.HasCopy() {
			siblings = append(siblings, other)
		}
	}
	return siblings
}

func (v *view) isAppending() bool {
	return v.draft.isPureAppend() && !v.draft.hasTruncation && v.file.GetStatus().IsDirty
}

func (v *view) isTruncating() bool { return v.draft.hasTruncation && v.file.GetStatus().IsDirty }

// canAppendAfterTruncation is false if v can have read content that the file, which then has size, lacks in part.
func (v *view) canAppendAfterTruncation(size uint64) bool {
	return size == 0 || v.getMode() == writeMode
}

// mustAwaitTruncation reports whether the append of v follows a sibling's truncation that can yet prove to be bare.
func (c *client) mustAwaitTruncation(v *view) bool {
	truncators := slices.DeleteFunc(c.listSiblings(v), func(other *view) bool { return !other.isTruncating() })
	return len(truncators) > 0 && !v.file.HasCopy() &&
		!slices.ContainsFunc(truncators, func(other *view) bool { return other.file.GetStatus().HasWrites })
}

// awaitSiblingClose precedes the commit of the view of the current file handle. A sibling's rewrite that is committed
// can be closed too, with its CLOSE still to come. An append would then lose a race that it has not entered.
func (c *compound) awaitSiblingClose() {
	handle := c.current.handle
	if len(c.client.listViews(handle.inode)) < 2 {
		return
	}
	file := c.client.lockFile(handle.inode)
	v := findView(file.views, handle)
	mayRace := v != nil && v.getContent() != nil && !v.isEditing() &&
		slices.ContainsFunc(c.client.listSiblings(v), func(other *view) bool {
			return other.draft.isCommitted && other.isEditing()
		})
	c.client.unlockFile(file)
	if mayRace { // This waits as an open does. The commit reports an error.
		_, _, _ = c.client.lookupHandle(handle, remote.LookupOptions{NeedsContent: true})
	}
}

// publishEarlierAppends precedes a truncation through v, which must remove what the host has appended before it.
func (c *compound) publishEarlierAppends(v *view) {
	for _, other := range c.client.listSiblings(v) {
		if other.isAppending() && !other.draft.isAwaitingTruncation {
			c.convertError(c.publishOpenView(other)) // Its own commit or close reports the error.
		}
	}
}

// saveView publishes the draft of v in the way that the table above gives.
func (c *compound) saveView(v *view) error {
	caller, state, d := c.user.getCaller(), v.file.GetStatus(), &v.draft
	if !state.IsDirty || v.file.HasCopy() {
		return v.file.PublishDraft(caller)
	}
	siblings, isAppend := c.client.listSiblings(v), v.isAppending()
	isNeverSaved := v.file.GetStat().Revision == 0
	switch {
	case d.isMixed:
		return v.file.PublishCopy(caller, true)
	case isAppend && (d.hasLostRace || slices.ContainsFunc(siblings, (*view).isTruncating)):
		return v.file.PublishCopy(caller, false)
	case v.lag.isTruncated && state.HasWrites && !d.isRewrite && (!isAppend || !v.lag.mergesAppends.Load()):
		return v.file.PublishCopy(caller, (!isAppend || v.hasExclusiveLock()) && !isNeverSaved)
	}
	size, hasTruncation := v.file.GetStat().Size, d.hasTruncation
	for _, other := range siblings {
		// The O_TRUNC of an empty file removes no bytes, and leaves no trace in an open without O_CREAT. So v must have
		// had O_CREAT to be a proven rewrite, and the append of other can be a second rewrite only without it.
		mayBeSecondRewrite := d.isOpenRewrite && !v.usage.lacksCreate && other.usage.lacksCreate
		if !hasTruncation && !mayBeSecondRewrite || other.canAppendAfterTruncation(size) {
			c.client.beginMerging(other)
		}
	}
	err := c.publishContent(v, isAppend)
	if err == nil && !v.file.HasCopy() {
		for _, other := range siblings {
			other.recordPublication(hasTruncation, state.HasWrites, size)
		}
	}
	return err
}

func (c *compound) publishContent(v *view, isAppend bool) error {
	caller := c.user.getCaller()
	if isAppend && v.lag.mergesAppends.Load() {
		return c.mergeAppend(v)
	}
	// A holder that keeps a lock can edit again without a grant, for which its view must follow the merge.
	isEditOfLog := !isAppend && (v.isSharedWithWriteOnlyOpen() || v.usage.hasLogger && (c.endsLastLock || !v.hasLock()))
	v.file.SetAppender(isEditOfLog)
	publish := v.file.PublishDraft
	// A lock on another file orders the appends of several hosts, but gives none of them the new end. In cluster
	// version 4, no record tells a takeover that a view merges its appends.
	if isAppend && v.getMode() == writeMode && (v.usage.isReclaimed || c.client.hasLockOf(c.user.uid)) {
		publish = v.file.PublishExtension
	}
	err := publish(caller)
	if err == nil && isEditOfLog {
		c.client.recordMerge(v)
	}
	if !errors.Is(err, session.ErrBaseReplaced) && !errors.Is(err, session.ErrBaseExtended) {
		return err
	}
	if !isAppend || !v.canAppendAfterTruncation(v.file.GetNewestStat().Size) {
		return v.file.PublishCopy(caller, true)
	}
	v.lag.mergesAppends.Store(true)
	return c.mergeAppend(v)
}

// recordPublication follows that of a sibling of v, after which the file has size.
func (v *view) recordPublication(hasTruncation, hasWrites bool, size uint64) {
	if hasTruncation && size == 0 {
		v.recordTruncatedBytes()
	}
	v.lag.isOutdated.Store(true)
	if !hasTruncation {
		return
	}
	// A view without content has nothing to restore.
	v.lag.isTruncated = v.lag.isTruncated || v.file.GetStat().Size > 0
	if !v.canAppendAfterTruncation(size) {
		v.lag.mergesAppends.Store(false)
	}
	v.draft.hasLostRace = v.draft.hasLostRace || v.draft.isAwaitingTruncation && hasWrites
}

// beginMerging precedes the publication of a sibling of v. A takeover would otherwise attribute that to v.
func (c *client) beginMerging(v *view) {
	if v.lag.mergesAppends.Load() || v.file.GetStat().Revision == 0 {
		return
	}
	v.lag.mergesAppends.Store(true)
	_ = c.storeEnd(v, v.file.GetSavedSnapshot()) // The publication fails for the same reason.
}

// mergeAppend appends the draft of v to the newest revision. Until its save deletes the staged draft, a takeover
// continues from that, and afterwards from the stored end. So the append is neither lost nor repeated.
func (c *compound) mergeAppend(v *view) error {
	caller := c.user.getCaller()
	isOverwrite, err := c.isLosingOverwrite(v)
	if err != nil {
		return err
	}
	if isOverwrite {
		return v.file.PublishCopy(caller, true)
	}
	offset := max(v.lag.readableOffset.Load(), min(v.draft.firstOffset, v.draft.savedSize/minPageBytes*minPageBytes))
	if newest, base := v.file.GetNewestStat(), v.file.GetStat().Revision; newest.Revision > base {
		v.lag.isOutdated.Store(true)
		v.lag.movedOffset = cmp.Or(v.lag.movedOffset, v.draft.savedSize)
		v.lag.isTruncated = v.lag.isTruncated || newest.AppendBase > base || v.lag.movedOffset == 0 || !v.mayHaveLogger()
		// Nothing else shortens the description of content that is no revision. A reader keeps it while it is short.
		if v.getMode() == writeMode && version.GetActive() >= 5 || v.hasLongContent() {
			v.lag.isTruncated = true
			v.lag.readableOffset.Store(offset)
			v.file.DropBytesBelow(offset)
		}
	}
	err = v.file.StageDraft(caller)
	if err == nil {
		err = c.client.storeEnd(v, v.file.DescribeContent())
	}
	if err != nil {
		return err
	}
	return v.file.PublishAppend(caller)
}

// isLosingOverwrite reports whether the append of v can be the rest of an overwrite whose start has equalled the saved
// bytes, which the file no longer has. Within the last page, only the writer's earlier appends tell the two apart.
func (c *compound) isLosingOverwrite(v *view) (bool, error) {
	d := &v.draft
	if !d.mayBeOverwrite && (d.firstOffset >= d.savedSize || v.usage.hasAppended) {
		return false, nil
	}
	newest, err := c.client.core.GetStat(v.file.GetFileRef())
	if err != nil {
		return false, remote.IgnoreGone(err)
	}
	base := v.file.GetStat().Revision
	isReplaced := newest.RewriteRevision > base || newest.AppendBase > base && newest.Size < d.savedSize
	return isReplaced && (d.mayBeOverwrite || newest.Size > 0), nil
}

// hasLostEdit reports whether v has written an edit in place that can only become a conflict copy. It follows a
// staging, whose reply has the newest revision.
func (c *client) hasLostEdit(v *view, uid uint32) bool {
	d, base, newest := &v.draft, v.file.GetSavedSnapshot().Stat, v.file.GetNewestStat()
	isEdit := d.isEdit || v.lag.isTruncated && v.hasExclusiveLock() // A pure append is not staged.
	if !isEdit || d.isOpenRewrite || !v.file.GetStatus().HasWrites || v.file.HasCopy() || base.Revision == 0 ||
		newest.Revision <= base.Revision || newest.ImportRevision > base.Revision {
		return false
	}
	// Written bytes beat a mere resize.
	hasWrites := newest.AppendBase > base.Revision && newest.Size >= base.Size ||
		newest.Size > 0 && newest.RewriteRevision > base.Revision
	if !v.hasLock() && !c.hasLockOf(uid) {
		return !d.isRewrite && (v.lag.isTruncated || hasWrites)
	}
	// The edit of a holder can merge, but not if it truncates, or if a writer has ignored its lock on the whole file.
	isIgnored := newest.UnmergeableRevision > base.Revision &&
		v.hasLockState(func(l *lockState) bool { return l.flockMode == model.LockExclusive })
	removesBytes := d.hasTruncation && base.Size > 0
	return v.lag.isTruncated && !d.isRewrite || hasWrites && isIgnored ||
		removesBytes && (hasWrites || newest.Size > base.Size)
}

// resumeAppends follows the end of a draft of v. It commits the appends that have waited for that again.
func (c *compound) resumeAppends(v *view) {
	for _, other := range c.client.listSiblings(v) {
		if other.draft.isAwaitingTruncation && other.isAppending() && other.draft.isCommitted {
			c.convertError(c.commitView(other)) // Its own commit or close reports the error.
		}
	}
}
