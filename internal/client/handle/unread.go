package handle

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// An advance can give a handle bytes that its program does not know of: a size query follows another writer's
// append, for example. A change that replaces such bytes races with their writer, however the requests were ordered,
// so its save becomes a conflict copy. A lock on the file ends the doubt: what its holder changes is deliberate.
//
// Where the requests do not show whether the program knows of such bytes, they are unproven instead of unread. A save
// that replaces one succeeds, and the revision that it replaces becomes a retained copy.

// Beyond maxUnreadRangeCount, the bytes between the unread ranges count as unread too.
const maxUnreadRangeCount = 1024

// origin says why the program of a handle takes the whole content for its own work. It then expects no advance.
type origin uint8

const (
	originOpen origin = iota // It does not.
	originCreation
	originTruncation
)

// strictness says which changes of unread bytes are a race.
type strictness uint8

const (
	// anyOverwrite: one that replaces a byte other than the one that the program expects there.
	anyOverwrite strictness = iota
	// partialOverwrite: the same, but only if the save would keep some of the unread bytes.
	partialOverwrite
	// anyChange: every one, as after an object write.
	anyChange
)

// unreadBytes describes the bytes that advances have added to a writable handle, and that it has not read.
type unreadBytes struct {
	ranges     model.Ranges[bool]
	strictness strictness
	// before is the draft before those advances. It is nil if the handle has been saved since.
	before *draft
	// isChanged means that a change has followed the advances. isOverwritten means that one has replaced some of the
	// bytes under partialOverwrite.
	isChanged, isOverwritten bool
	// isUnexpected means that the program takes before for the whole file. Its next save ends that.
	isUnexpected bool
	// isSuperseded means that an advance has dropped the writes of before. Any change continues those.
	isSuperseded bool
	// followsLock means that the advance for the current lock has decided ranges, so FinishLock keeps them.
	followsLock bool
}

func (u *unreadBytes) add(start, end uint64) { setRange(&u.ranges, start, end, true) }

func (u *unreadBytes) remove(start, end uint64) {
	setRange(&u.ranges, start, end, false)
	if len(u.ranges) == 0 && !u.isSuperseded {
		*u = unreadBytes{}
	}
}

func setRange(ranges *model.Ranges[bool], start, end uint64, isIncluded bool) {
	if start < end && (isIncluded || len(*ranges) > 0) {
		ranges.SetRange(model.Range[bool]{Start: start, End: end, Value: isIncluded}, nil)
	}
	if all := *ranges; len(all) > maxUnreadRangeCount {
		*ranges = model.Ranges[bool]{{Start: all[0].Start, End: all[len(all)-1].End, Value: true}}
	}
}

// recordReplacedRange follows a change of [start, end).
func (h *Handle) recordReplacedRange(start, end uint64) {
	h.unread.remove(start, end)
	if len(h.unproven.ListOverlaps(start, end)) > 0 { // One copy has all unproven bytes.
		h.unproven, h.replacesUnproven = nil, true
	}
}

// MarkUnprovenChange makes the revision that the next save of h replaces a retained copy, unless h is under a lock.
func (h *Handle) MarkUnprovenChange() { h.replacesUnproven = true }

// MarkUnreadAppends records that a merge has given h the bytes from start on, which were appended without a lock.
func (h *Handle) MarkUnreadAppends(start uint64) { h.unread.add(start, h.base.Stat.Size) }

// ForgetSupersededWrites records that the program of h has itself given up the writes that an advance has dropped.
func (h *Handle) ForgetSupersededWrites() {
	if h.unread.isSuperseded {
		h.unread = unreadBytes{}
	}
}

// recordUnreadBytes precedes the advance of h to next.
func (h *Handle) recordUnreadBytes(next *draft, cause Cause) {
	unread, suspect := &h.unread, h.suspectRead
	h.suspectRead = model.Range[bool]{}
	if !h.isWritable || unread.isSuperseded {
		return
	}
	before := unread.before
	if len(unread.ranges) == 0 {
		before = h.clone()
	}
	strictness, isUnexpected := h.classifyAdvance(cmp.Or(before, &h.draft), next, cause)
	switch {
	case cause.isOwn() && h.isTruncatedAway:
		before, *unread = h.clone(), unreadBytes{isSuperseded: true}
	case isUnexpected:
		if unread.strictness == partialOverwrite && strictness == anyOverwrite && cause.isOwn() {
			strictness = partialOverwrite // An earlier lock has decided that.
		}
		*unread = unreadBytes{strictness: strictness, isUnexpected: true}
		unread.add(0, endOfFile)
	case cause == ByAppend, cause == ByMerge, cause == ByOwnAppend && h.hasRead:
		h.addUnreadAppends(&unread.ranges, &next.base.Stat, cause)
	case cause == ByOwnAppend: // A program that has never read the file can still know its layout.
		h.addUnreadAppends(&h.unproven, &next.base.Stat, cause)
		for _, earlier := range unread.ranges {
			setRange(&h.unproven, earlier.Start, earlier.End, true)
		}
		*unread = unreadBytes{}
	case cause == ByOtherLock:
		before, *unread = h.clone(), unreadBytes{}
		unread.add(suspect.Start, min(suspect.End, next.size))
	default:
		*unread = unreadBytes{}
	}
	if len(unread.ranges) == 0 && !unread.isSuperseded {
		*unread = unreadBytes{}
		return
	}
	unread.before, unread.followsLock = before, cause == ByLock || cause == ByOtherLock
}

// classifyAdvance reports whether the advance to next surprises a program that takes before for the whole file.
func (h *Handle) classifyAdvance(before, next *draft, cause Cause) (_ strictness, isUnexpected bool) {
	base, newer := before.base.Stat.Revision, &next.base.Stat
	switch {
	case h.origin == originOpen, before.size == 0 && !h.expectsEmpty:
		return anyOverwrite, false
	case h.copy != nil, newer.Revision <= h.revisionReadElsewhere:
		return anyOverwrite, false
	case !next.hasBaseContent() && (!cause.isOwn() || !next.HasWrites()): // Its truncation has advanced with it.
		return anyOverwrite, false
	case newer.HasImportedBytesAfter(base):
		return anyChange, true
	case before.size == 0 && (cause == ByLock || cause == ByOtherLock):
		// The creator of a table writes its records beside those of others.
		return partialOverwrite, h.origin == originTruncation
	case before.size == 0:
		return anyOverwrite, cause != ByAppend && next.size > 0
	case cause == ByOtherLock:
		return anyOverwrite, h.origin == originTruncation && newer.UnmergeableRevision > base
	case cause == ByOwnAppend:
		return anyOverwrite, newer.AppendBase > base
	}
	return anyOverwrite, false
}

// addUnreadAppends adds to ranges what newer has beyond the content of h, other than the appends of its own program.
func (h *Handle) addUnreadAppends(ranges *model.Ranges[bool], newer *model.Stat, cause Cause) {
	start, own := h.base.Stat.Size, h.ownAppend
	if cause == ByMerge && own.end == 0 { // A lock holder's save has met other records.
		return
	}
	if cause == ByMerge {
		start -= own.end - own.start
	}
	if newer.AppendBase > h.base.Stat.Revision {
		start = 0
	}
	setRange(ranges, start, newer.Size, true)
	if cause != ByAppend {
		setRange(ranges, own.start, own.end, false)
	}
}

// Read is a range that a program has been given. It is empty at the end of the file.
type Read struct {
	Start, End uint64
	// IsCached means that the range has filled a cache, of which the program can have seen any part.
	IsCached bool
}

// RecordRead records a read by the user of h.
func (h *Handle) RecordRead(read Read) {
	h.hasRead = true
	h.ObservePreview(read.End)
	h.markRead(read)
}

func (h *Handle) markRead(read Read) {
	unread := &h.unread
	if read.Start >= read.End || unread.isOverwritten { // A read after the overwrite is too late.
		return
	}
	overlaps := unread.ranges.ListOverlaps(read.Start, read.End)
	if len(overlaps) > 0 && h.origin != originOpen { // The file is not the program's alone.
		h.origin, overlaps, read.Start, read.End = originOpen, unread.ranges, 0, endOfFile
	}
	if read.IsCached {
		for _, overlap := range overlaps {
			setRange(&h.unproven, max(read.Start, overlap.Start), min(read.End, overlap.End, h.size), true)
		}
	} else {
		setRange(&h.unproven, read.Start, read.End, false)
	}
	unread.remove(read.Start, read.End)
}

// ForgetTruncation records that the program of h has finished a change under a lock. From then on it expects the
// records of other holders, but still no object write.
func (h *Handle) ForgetTruncation() { h.origin, h.expectsEmpty = min(h.origin, originCreation), false }

// FinishEmptyRewrite is the save, at an unlock, of a truncation that has removed nothing and so needs no request.
func (h *Handle) FinishEmptyRewrite() {
	isEmpty := h.IsEmptied() && !h.IsTruncated()
	h.isRewriting = h.isRewriting && !isEmpty && h.state != Clean
	if isEmpty {
		h.ForgetTruncation()
	}
}

// DependsOnReads reports whether RecordReadElsewhere of revision can change the outcome of a save of h.
func (h *Handle) DependsOnReads(revision model.Revision) bool {
	return h.isWritable && h.copy == nil && !h.expectsEmpty &&
		(h.base.Stat.Revision < revision || len(h.unread.ranges)+len(h.unproven) > 0)
}

// RecordReadElsewhere records that the program of h has made read of seen through another handle. It reports whether h
// has advanced over the appends of seen.
func (h *Handle) RecordReadElsewhere(seen *model.Snapshot, read Read) (hasAdvanced bool) {
	hasAdvanced = read.End > h.size && h.AdvanceTo(seen, Advance{Cause: ByAppend})
	if seen.Stat.Revision >= h.base.Stat.Revision && read.Start < read.End {
		h.revisionReadElsewhere = max(h.revisionReadElsewhere, seen.Stat.Revision)
		h.markRead(read)
	}
	return hasAdvanced
}

// RecordSuspectRead records that a thread without a lock has read [start, end) while another of its process has a
// lock that has yet to advance h. A thread pool does that. The next ByOtherLock makes those bytes unread.
func (h *Handle) RecordSuspectRead(start, end uint64) {
	if suspect := h.suspectRead; suspect.Value {
		start, end = min(start, suspect.Start), max(end, suspect.End)
	}
	h.suspectRead = model.Range[bool]{Start: start, End: end, Value: true}
}

// FinishLock follows a lock, and the advance that it has caused if there was one.
func (h *Handle) FinishLock() {
	h.suspectRead, h.unproven = model.Range[bool]{}, nil
	switch unread := &h.unread; {
	case unread.isSuperseded, unread.followsLock, unread.strictness == anyChange:
		unread.followsLock = false
	case h.origin == originTruncation && h.expectsEmpty && unread.before != nil && unread.before.size == 0:
		unread.strictness = partialOverwrite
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
	// A logger empties a log that fstat shows as large, and a lock holder shortens a table.
	isEmptying := start == 0 && h.unread.strictness != anyChange
	isDeliberate := !h.hasRead && (h.origin == originOpen || isEmptying) || h.unread.strictness == partialOverwrite
	if end == endOfFile && isDeliberate {
		return nil
	}
	for _, overlap := range h.unread.ranges.ListOverlaps(start, min(end, h.size)) {
		doubt := Doubt{Start: max(start, overlap.Start), End: min(end, overlap.End, h.size)}
		doubt.Actual = h.listExtents(doubt.Start, doubt.End)
		if h.unread.before != nil {
			doubt.Expected = h.unread.before.listExtents(doubt.Start, doubt.End)
		}
		if doubt.Start < doubt.End {
			doubts = append(doubts, doubt)
		}
	}
	return doubts
}

// RecordRace records that the next change replaces bytes that the user of h does not know.
func (h *Handle) RecordRace() {
	if h.unread.strictness == partialOverwrite {
		h.unread.isOverwritten = true
	} else {
		h.loseRace()
	}
}

// LoseCertainRace precedes a change, and loses the race that any change would. Write and Resize call it themselves.
func (h *Handle) LoseCertainRace(isAppend bool) {
	if h.unread.isSuperseded || h.unread.strictness == anyChange && !isAppend {
		h.loseRace()
	}
}

// settleUnreadBytes precedes a save.
func (h *Handle) settleUnreadBytes() {
	isSaved := func(unread model.Range[bool]) bool { return len(h.base.Extents.Clip(unread.Start, unread.End)) > 0 }
	if h.unread.isOverwritten && slices.ContainsFunc(h.unread.ranges, isSaved) {
		h.loseRace()
	}
}

// loseRace makes the next save of h a conflict copy. h returns to the content that its program expects, unless that
// has been shown the size of the other, or has begun to change it.
func (h *Handle) loseRace() {
	unread := &h.unread
	isExpected := unread.isSuperseded || h.origin != originOpen
	switch {
	case !h.canChange() || h.copy != nil:
		return
	case unread.before != nil && isExpected && !unread.isChanged:
		h.replaceDraft(*unread.before, false)
	case unread.before != nil && isExpected && unread.before.size == 0:
		h.replaceDraft(h.rebaseOnto(*unread.before), false)
	case !h.isInexact && h.base.Stat.Revision > 0:
		h.base.Stat.Revision--
		h.isInexact = true
	}
	h.isRacing, h.unread = true, unreadBytes{}
}
