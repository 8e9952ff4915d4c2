package handle

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// Cause is a reason for a handle to advance to a newer revision.
type Cause uint8

// The causes.
const (
	// ByAppend is a read or a size query, which follows the revisions that only append.
	ByAppend Cause = iota
	// ByLock is a lock on the handle's file, or the end of its open.
	ByLock
	// ByOtherLock is the first use of the handle after a lock on another file.
	ByOtherLock
	// ByOwnSave is a save through another handle by the handle's process or a descendant.
	ByOwnSave
	// ByOwnAppend is ByOwnSave for O_APPEND writes, which show the process nothing of the file.
	ByOwnAppend
	// ByMerge is a save of the handle that is, or is about to be, merged with newer revisions.
	ByMerge
	// BySharedLock is the first use of a shared open after any lock of its host.
	BySharedLock
)

func (c Cause) isOwn() bool { return c == ByOwnSave || c == ByOwnAppend }

// Advance describes the circumstances of an advance.
type Advance struct {
	Cause Cause
	// HoldsLock means that the handle's owner already held a lock on the file.
	HoldsLock bool
	// LockFiles lists the locked files for ByOtherLock.
	LockFiles []model.InodeID
	// HasSameTail means that the bytes which the handle has truncated are known to be equal in the newer revision.
	HasSameTail bool
	// isFollowing means that FollowSave checks that the writes of earlier saves are kept.
	isFollowing bool
}

// CanAdvanceTo reports whether the rules let h move to newer, a revision of its file. The caller must also check that
// the bytes of ListOverlaps are equal in both revisions.
func (h *Handle) CanAdvanceTo(newer *model.Stat, advance Advance) bool {
	base := h.base.Stat.Revision
	switch {
	case h.state == Saving, h.state == Failed, newer.Inode != h.inode, newer.CreationRevision != h.creationRevision:
		return false
	case h.copy != nil:
		return advance.Cause == ByLock && !advance.HoldsLock && h.state != Dirty
	case newer.Revision == base && advance.Cause == ByLock:
		return h.preview != nil && h.preview.writer == nil
	case newer.Revision <= base, h.isRacing:
		return false
	case newer.HasImportedBytesAfter(base) && (advance.HoldsLock || !h.hasBaseContent()):
		return false
	}
	switch advance.Cause {
	case ByAppend:
		return h.hasBaseContent() && !h.isInexact && h.preview == nil && newer.AppendBase <= base
	case ByOwnSave, ByOwnAppend:
		return h.isWritable && (!h.HasWrites() || h.hasOnlySavedWrites && advance.isFollowing || h.isTruncatedAway)
	case ByOtherLock:
		isGuard := func(file model.InodeID) bool { return h.isGuardedBy(file, newer) }
		if !slices.ContainsFunc(advance.LockFiles, isGuard) {
			return false
		}
	case BySharedLock, ByMerge:
		if newer.HasImportedBytesAfter(base) {
			return false
		}
	}
	return h.canMergeWith(newer)
}

// isGuardedBy reports whether a lock on lockFile shows that h may move to newer without tearing a read or a rewrite.
func (h *Handle) isGuardedBy(lockFile model.InodeID, newer *model.Stat) bool {
	base := h.base.Stat.Revision
	if newer.AppendBase <= base && !h.isRewriting {
		return true
	}
	if !h.isWritable {
		return newer.HasOnlyGuardedEditsAfter(base, lockFile)
	}
	return !h.isRewriting && (!h.hasRead || !newer.HasUnguardedRewriteAfter(base, lockFile))
}

// MayBeGuardedBy reports whether advance, which has not moved h to newer, may be due: a save has had more locks than
// newer lists. Both the old and the new revision can then be the wrong answer.
func (h *Handle) MayBeGuardedBy(newer *model.Stat, advance Advance) bool {
	base := h.base.Stat.Revision
	if advance.Cause != ByOtherLock || !h.IsAttached() || h.isRewriting || newer.AppendBase <= base {
		return false
	}
	if h.isWritable {
		return !h.HasWrites() && newer.RewriteGuards.OmitsLocksAfter(base)
	}
	return newer.RewriteRevision <= base && newer.Guards.OmitsLocksAfter(base)
}

// canMergeWith reports whether the writes of h would merge with the saves up to newer, if their ranges are disjoint.
func (h *Handle) canMergeWith(newer *model.Stat) bool {
	base := h.base.Stat.Revision
	return h.kind <= Appended || !h.IsTruncated() && min(newer.UnmergeableRevision, newer.AppendBase) <= base
}

// ListOverlaps returns the parts of newer that h has written, and that may have changed since its base. An export
// makes every byte look changed.
func (h *Handle) ListOverlaps(newer *model.Snapshot) (overlaps model.Extents) {
	if h.kind == Appended {
		return nil
	}
	for _, write := range h.writes {
		overlaps = append(overlaps, h.listChanges(newer, write.Start, write.End)...)
	}
	return overlaps
}

// ListChanges is listChanges for all of newer.
func (h *Handle) ListChanges(newer *model.Snapshot) model.Extents {
	return h.listChanges(newer, 0, endOfFile)
}

// listChanges returns the parts of newer in [start, end) that may have changed since the base of h.
func (h *Handle) listChanges(newer *model.Snapshot, start, end uint64) model.Extents {
	return slices.DeleteFunc(newer.Extents.Clip(start, end), func(saved model.Extent) bool {
		return saved.Revision <= h.base.Stat.Revision
	})
}

// AdvanceTo moves h and its changes to newer if CanAdvanceTo permits that, and reports whether it did.
func (h *Handle) AdvanceTo(newer *model.Snapshot, advance Advance) bool {
	if !h.CanAdvanceTo(&newer.Stat, advance) {
		return false
	}
	next := newDraft(*newer)
	if !advance.Cause.isOwn() || !h.isTruncatedAway {
		next = h.rebaseOnto(next)
		hasNewTail := !advance.HasSameTail && len(h.listChanges(newer, h.retained, endOfFile)) > 0
		next.isOvertaken = h.IsTruncated() && (h.isOvertaken || hasNewTail)
	}
	h.moveTo(next, advance.Cause)
	return true
}

// Following relates a handle to a save of its process through another handle.
type Following struct {
	// HoldsLock is that of Advance.
	HoldsLock bool
	// IsLater means that the last change of the handle has followed that of the saver. LaterSize is then the least
	// size to which the file has been set since. An earlier truncation removes none of the saver's writes.
	IsLater   bool
	LaterSize uint64
}

// FollowSave is AdvanceTo the revision that saved describes, with ByOwnSave or ByOwnAppend.
func (h *Handle) FollowSave(saved *Saved, following Following) bool {
	advance, newer := Advance{Cause: ByOwnSave, HoldsLock: following.HoldsLock, isFollowing: true}, &saved.Snapshot
	if saved.appended.end > 0 {
		advance.Cause = ByOwnAppend
	}
	if !h.CanAdvanceTo(&newer.Stat, advance) || h.couldLoseSavedWrites(saved, following) {
		return false
	}
	h.ownAppend = saved.appended
	if newer.Stat.Size == 0 && h.IsTruncated() { // The save has published the truncation of h.
		h.expectsEmpty = false
	}
	if h.kind != Resized && (!h.hasOnlySavedWrites || h.isTruncatedAway) || h.hasBaseContent() {
		return h.AdvanceTo(newer, advance)
	}
	next := newDraft(*newer)
	if !h.isOvertaken && !h.isResizeObsolete(saved) {
		next = h.rebaseOnto(next)
		if h.IsTruncated() {
			next.addWritesOf(saved.changes)
			next.hasOnlySavedWrites = next.HasWrites()
		}
		if h.IsTruncated() && saved.changes.IsTruncated() && !following.IsLater { // The later one decides the size.
			next.setSize(newer.Stat.Size)
		}
	}
	if !h.isOvertaken && following.IsLater {
		if saved.appended.end == 0 { // A resize first saves the earlier appends, so these were concurrent with it.
			next.setSize(min(next.size, following.LaterSize))
		}
		next.setSize(max(next.size, h.size))
		h.copyAttributesTo(&next)
	}
	h.moveTo(next, advance.Cause)
	return true
}

// couldLoseSavedWrites reports whether h has the writes of earlier saves, whose order with saved is unknown. Only an
// append keeps them, and only a later rewrite is known to replace them.
func (h *Handle) couldLoseSavedWrites(saved *Saved, following Following) bool {
	isRewrite := saved.changes != nil && saved.changes.retained == 0 && saved.changes.HasWrites() && !following.IsLater
	return h.hasOnlySavedWrites && !h.isTruncatedAway && saved.appended.end == 0 && !isRewrite
}

// isResizeObsolete reports whether the resize of h, which precedes the changes of saved, has no effect that they lack.
func (h *Handle) isResizeObsolete(saved *Saved) bool {
	stat := &saved.Snapshot.Stat
	if saved.changes == nil || saved.changes.base.Stat.Revision > h.base.Stat.Revision {
		return true
	}
	if saved.appended.end > 0 && h.IsTruncated() { // Even a truncated hole decides where the appended bytes are.
		return false
	}
	hasTruncatedBytes := slices.ContainsFunc(saved.Snapshot.Extents.Clip(h.retained, stat.Size),
		func(extent model.Extent) bool { return extent.Revision < stat.Revision })
	return !hasTruncatedBytes && (saved.changes.IsTruncated() || h.size <= stat.Size)
}

// MarkTruncatedAway records that the process of h has truncated the file to size through truncator. If that removes
// all writes of h, the save of truncator replaces them, even if it changes no saved byte.
func (h *Handle) MarkTruncatedAway(truncator *Handle, size uint64) {
	if h.state == Dirty && len(h.writes) > 0 && size <= h.writes[0].Start {
		h.isTruncatedAway = true
		truncator.kind = max(truncator.kind, Resized)
		truncator.updateState()
	}
}

// RecordExtents takes another description of the base. After an export, that frees chunks and inline bytes.
func (h *Handle) RecordExtents(snapshot *model.Snapshot) {
	base := &h.base
	if !h.isInexact && snapshot.Stat.Inode == base.Stat.Inode && snapshot.Stat.Revision == base.Stat.Revision {
		base.Extents = snapshot.Extents.Clip(0, base.Stat.Size)
	}
}

// moveTo gives h the content next, which has a newer base.
func (h *Handle) moveTo(next draft, cause Cause) {
	h.recordUnreadBytes(&next, cause)
	h.copy, h.ownStart = nil, next.base.Stat.Size
	h.replaceDraft(next, cause == ByAppend)
}

func (h *Handle) replaceDraft(next draft, isExtension bool) {
	h.draft, h.preview = next, nil
	h.updateState()
	if isExtension {
		h.advances.Extensions++
	} else {
		h.advances.Replacements++
	}
}
