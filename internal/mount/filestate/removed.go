package filestate

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// The gateways keep no revision of a file without a name. Its handles advance to the newest revision that
// the host has. If the host has removed the file itself, it also makes the later revisions, by the usual rules.

// MarkLocal records that this host has removed the last name of f.
func (f *File) MarkLocal() { f.isLocal, f.IsUnlinked = true, true }

// MarkSeparated records that this host removes the file of h, which has lost the name that h opened.
func (h *Handle) MarkSeparated() { h.isSeparated = true }

// IsSeparated reports whether MarkSeparated was called.
func (h *Handle) IsSeparated() bool { return h.isSeparated }

// survivesRemoval reports whether the saves of h need a conflict copy after this host has removed their Target.
// They end on the host only if it has removed the file that h opened.
func (h *Handle) survivesRemoval() bool {
	return h.isSeparated || h.conflictCopy != nil && !h.file.isLocal
}

func (h *Handle) sharesLocalRevisions() bool {
	return h.file.isLocal && !h.isSeparated
}

// MarkUnlinked records that this host removed h's Target.
func (h *Handle) MarkUnlinked() {
	if h.conflictCopy == nil {
		h.file.MarkLocal()
	} else if !h.survivesRemoval() {
		h.lineage = Unlinked
	}
}

// IsLocal reports whether h is saved by SaveLocally.
func (h *Handle) IsLocal() bool {
	return h.lineage == Unlinked || h.sharesLocalRevisions() && h.conflictCopy == nil
}

// SaveProvisionallyIfLocal keeps a later kill from undoing the bare truncation of a removed file.
func (h *Handle) SaveProvisionallyIfLocal() {
	if h.IsLocal() && h.phase.IsBare() && h.condition == usable {
		h.phase = Durable
	}
}

// RecordLastRevision keeps snapshot for the time after a removal.
func (f *File) RecordLastRevision(snapshot *model.Snapshot) {
	if snapshot.Stat.Inode == f.Ref.Inode && (f.lastRevision == nil || snapshot.Stat.Revision > f.lastRevision.Stat.Revision) {
		f.lastRevision = snapshot
	}
}

// FindLastRevision returns a copy of the newest revision of the file that the host has. It returns nil if there is
// none, or if h could only make another conflict copy from it, or could not send it to a gateway.
func (h *Handle) FindLastRevision() *model.Snapshot {
	last := h.file.lastRevision
	for _, other := range h.file.handles {
		if other.isAttached() && (last == nil || other.base.Stat.Revision >= last.Stat.Revision) {
			last = &other.base
		}
	}
	if last == nil || (h.conflictCopy != nil || h.file.hasLocalRevisions) && !h.sharesLocalRevisions() {
		return nil
	}
	return new(*last)
}

// GetKeptExtents returns the extents that f needs besides those of its handles.
func (f *File) GetKeptExtents() model.Extents {
	if f.lastRevision == nil {
		return nil
	}
	return f.lastRevision.Extents
}

// SaveLocally publishes the changes of h to the other handles. A save that loses a race stays with h
// alone. relatives is as for FinishSave.
func (h *Handle) SaveLocally(isLocked bool, relatives []*Handle) {
	h.hasRetainedCopy = h.needsRetention()
	file, last := h.file, h.FindLastRevision()
	canPublish := last != nil && h.conflictCopy == nil && h.condition == usable
	if canPublish && !h.isTruncated() && (h.phase == Appended || isLocked && file.unlockedRevision <= h.base.Stat.Revision && len(h.ListOverlaps(last)) == 0) {
		h.Advance(last, AdvanceOptions{})
	}
	if canPublish && last.Stat.Revision > h.base.Stat.Revision {
		canPublish = h.HasWrites() && !hasWritesAfter(last.Extents, h.base.Stat.Revision)
	}
	if !h.IsDirty() {
		return
	}
	request, reply := h.describeChanges(false), &protocol.FileReply{Outcome: protocol.OutcomeApplied, Location: file.Ref.Location}
	stat := h.Stat()
	if stat.Revision, stat.AppendBase = file.Newest.Revision+1, h.base.Stat.AppendBase; !canPublish {
		stat.Inode = 0
		reply.HasLostToFileSave = last != nil && h.conflictCopy == nil && h.condition == usable && h.HasWrites() &&
			!last.Stat.HasImportedBytesAfter(h.base.Stat.Revision)
	} else if h.IsOverwriting() || last.Stat.Revision > h.base.Stat.Revision {
		stat.AppendBase = stat.Revision
	}
	if request.IsRewrite && !isLocked { // The host records no lock files, so any lock counts as the reader's.
		stat.RewriteRevision, stat.RewriteGuards = stat.Revision, ""
	}
	request.Locked, reply.Snapshot.Stat = isLocked, stat
	if h.FinishSave(request, reply, relatives); canPublish {
		h.replaceBaseExtents(coalesceExtents(h.base.Extents))
		file.lastRevision, file.hasLocalRevisions = new(h.base), true
	} else {
		h.conflictCopy, h.lineage = new(file.Ref), Unlinked
	}
}

// maxUncoalescedCount is the extent count up to which the revision of each byte stays exact.
const maxUncoalescedCount = 256

// coalesceExtents keeps a removed log from gaining an extent with each save.
func coalesceExtents(extents model.Extents) (coalesced model.Extents) {
	if len(extents) <= maxUncoalescedCount {
		return extents
	}
	for _, next := range extents {
		if last := len(coalesced) - 1; last >= 0 && coalesced[last].End() == next.Offset {
			previous := coalesced[last]
			if previous.Revision = max(previous.Revision, next.Revision); isContinuation(&previous, &next) {
				previous.Length += next.Length
				coalesced[last] = previous
				continue
			}
		}
		coalesced = append(coalesced, next)
	}
	return coalesced
}
