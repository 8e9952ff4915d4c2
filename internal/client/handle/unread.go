package handle

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// An advance can give a handle bytes that its program does not know of: a size query follows another writer's
// append, for example. A change that replaces such bytes races with their writer, however the requests were ordered.
// The handle then returns to the content that its program knows, and its save becomes a conflict copy.

// Beyond maxUnreadRangeCount, the bytes between the unread ranges count as unread too.
const maxUnreadRangeCount = 1024

// origin says why the program of a handle can take the content for its own work.
type origin uint8

const (
	originOpen origin = iota // It cannot.
	originCreation
	originTruncation
)

// unreadBytes describes the bytes that advances have added to a writable handle, and that it has not read.
type unreadBytes struct {
	ranges model.Ranges[bool]
	// before is the draft before those advances. It is nil if the handle has been saved since.
	before *draft
	// mayReplaceAll follows a lock. The program may then replace these bytes, but not only some of them.
	// isPartlyReplaced means that it has begun.
	mayReplaceAll, isPartlyReplaced bool
	// isSuperseded means that the advance has dropped the writes of before. Any change continues those.
	isSuperseded bool
	// followsLock means that the advance for the current lock has decided ranges, so FinishLock keeps them.
	followsLock bool
	// suspect covers what was read without the lock that should have advanced the handle. See RecordSuspectRead.
	suspect model.Range[bool]
}

func (u *unreadBytes) add(start, end uint64) {
	if start < end {
		u.ranges.SetRange(model.Range[bool]{Start: start, End: end, Value: true}, nil)
	}
	u.limitRanges()
}

func (u *unreadBytes) remove(start, end uint64) {
	if len(u.ranges) > 0 && start < end {
		u.ranges.SetRange(model.Range[bool]{Start: start, End: end}, nil)
		u.limitRanges()
	}
	if len(u.ranges) == 0 && !u.isSuperseded {
		*u = unreadBytes{suspect: u.suspect}
	}
}

func (u *unreadBytes) limitRanges() {
	if count := len(u.ranges); count > maxUnreadRangeCount {
		u.ranges = model.Ranges[bool]{{Start: u.ranges[0].Start, End: u.ranges[count-1].End, Value: true}}
	}
}

// recordUnreadBytes precedes the advance of h to next.
func (h *Handle) recordUnreadBytes(next *draft, cause Cause) {
	if !h.isWritable {
		return
	}
	unread, newer := &h.unread, &next.base
	// The program expects an empty file, or did before an earlier advance.
	expectsEmpty := h.origin != originOpen && h.copy == nil && next.hasBaseContent() &&
		(h.size == 0 || unread.before != nil && unread.before.size == 0 && h.hasBaseContent())
	before := unread.before
	if before == nil || !expectsEmpty && cause != ByAppend && cause != ByMerge {
		before = h.clone()
	}
	isImported := newer.Stat.HasImportedBytesAfter(before.base.Stat.Revision)
	switch {
	case cause == ByOwnSave && h.isTruncatedAway:
		*unread = unreadBytes{isSuperseded: true}
	case cause == ByAppend:
		unread.add(h.size, next.size)
	case cause == ByMerge, cause == ByOwnSave && unread.isSuperseded:
		return
	case expectsEmpty && (cause == ByOwnSave || isImported || h.origin == originTruncation):
		*unread = unreadBytes{mayReplaceAll: cause != ByOwnSave && !isImported}
		unread.add(0, next.size)
	case cause == ByOtherLock:
		suspect := unread.suspect
		*unread = unreadBytes{}
		unread.add(suspect.Start, min(suspect.End, next.size))
	default:
		*unread = unreadBytes{}
	}
	if len(unread.ranges) > 0 || unread.isSuperseded {
		unread.before, unread.followsLock = before, cause != ByAppend && cause != ByOwnSave
	}
}

// RecordRead records that the user of h has read [start, end), which is empty at the end of the file.
func (h *Handle) RecordRead(start, end uint64) {
	h.hasRead = true
	h.ObservePreview(end)
	if start < end && !h.unread.isPartlyReplaced && (h.unread.mayReplaceAll || h.origin != originOpen) &&
		len(h.unread.ranges.ListOverlaps(start, end)) > 0 {
		h.origin, h.unread.ranges = originOpen, nil // The program has seen that the file is not its own work.
	}
	h.unread.remove(start, end)
}

// HasRead reports whether RecordRead has been called.
func (h *Handle) HasRead() bool { return h.hasRead }

// RecordReadElsewhere records that the process of h has read [start, end) of revision through another handle.
func (h *Handle) RecordReadElsewhere(revision model.Revision, start, end uint64) {
	if revision >= h.base.Stat.Revision {
		h.unread.remove(start, end)
	}
}

// RecordSuspectRead records that a thread without a lock has read [start, end) while another of its process has a
// lock that has yet to advance h. A thread pool does that. The next ByOtherLock makes those bytes unread.
func (h *Handle) RecordSuspectRead(start, end uint64) {
	if suspect := h.unread.suspect; suspect.Value {
		start, end = min(start, suspect.Start), max(end, suspect.End)
	}
	h.unread.suspect = model.Range[bool]{Start: start, End: end, Value: true}
}

// FinishLock follows a lock that has found h at the newest revision. What its holder changes next is deliberate.
func (h *Handle) FinishLock() {
	switch unread := &h.unread; {
	case unread.isSuperseded, unread.followsLock:
		unread.followsLock = false
	case h.origin == originTruncation && unread.before != nil && unread.before.size == 0:
		unread.mayReplaceAll = !h.base.Stat.HasImportedBytesAfter(unread.before.base.Stat.Revision)
	default:
		*unread = unreadBytes{}
	}
}

// Doubt is a range that a change is about to replace, and that the handle's user has not read.
type Doubt struct {
	Start, End uint64
	// Expected is the content that the user knows, and Actual what the handle has. Both read as zeros in their gaps.
	Expected, Actual model.Extents
}

// ListDoubts precedes a change of [start, end). If Expected and Actual differ in any result, the caller calls
// RecordRace before the change.
func (h *Handle) ListDoubts(start, end uint64) (doubts []Doubt) {
	if end == endOfFile && !h.hasRead && h.origin == originOpen { // A logger empties a log that fstat shows as large.
		return nil
	}
	for _, overlap := range h.unread.ranges.ListOverlaps(start, end) {
		doubt := Doubt{Start: max(start, overlap.Start), End: min(end, overlap.End)}
		doubt.Actual = h.listExtents(doubt.Start, doubt.End)
		if h.unread.before != nil {
			doubt.Expected = h.unread.before.listExtents(doubt.Start, doubt.End)
		}
		doubts = append(doubts, doubt)
	}
	return doubts
}

// RecordRace records that the next change replaces bytes that the user of h does not know.
func (h *Handle) RecordRace() {
	if h.unread.mayReplaceAll {
		h.unread.isPartlyReplaced = true
	} else {
		h.Rewind()
	}
}

// settleUnreadBytes precedes a save.
func (h *Handle) settleUnreadBytes() {
	isSaved := func(unread model.Range[bool]) bool { return len(h.base.Extents.Clip(unread.Start, unread.End)) > 0 }
	if h.unread.isPartlyReplaced && slices.ContainsFunc(h.unread.ranges, isSaved) {
		h.Rewind()
	}
}

// Rewind makes the next save of h a conflict copy. If possible, that copy has none of the unread bytes.
func (h *Handle) Rewind() {
	switch before := h.unread.before; {
	case !h.canChange() || h.copy != nil:
		return
	case before != nil:
		h.replaceDraft(h.rebaseOnto(*before), false)
	case !h.isInexact && h.base.Stat.Revision > 0:
		h.base.Stat.Revision--
		h.isInexact = true
	}
	h.isRacing, h.unread = true, unreadBytes{}
}
