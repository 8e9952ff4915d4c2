package handle

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// Restore returns a writable handle that has staged request, the Request of a protocol.Draft.
func Restore(request *protocol.SaveRequest) *Handle {
	h := Open(*request.BaseSnapshot, true)
	if h.IsNeverSaved() {
		h = Create(*request.BaseSnapshot)
		h.MakeWritable()
	}
	h.setSize(request.Retained)
	inline := &Segment{}
	for _, write := range request.Writes {
		written := source{&Segment{Chunk: write.Chunk}, write.Offset - write.SourceOffset}
		if write.Chunk == nil {
			written = source{inline, write.Offset - uint64(len(inline.Data))}
			inline.Data = append(inline.Data, write.Data...)
		}
		h.addWrite(write.Offset, write.End(), written, false)
	}
	h.setSize(request.Size)
	h.kind, h.state, h.isStaged, h.isRewriting = max(h.kind, Resized), Dirty, true, request.IsRewrite
	h.isInexact, h.isUnfinished = request.HasInexactBase, request.Unfinished
	h.isRacing = request.HasInexactBase && !request.Locked // The request of a racing handle is never Locked.
	h.modifyTime, h.isTimeExplicit = request.ModifyTime, !request.AdvancesTime
	h.deferred = deferredAttributes{mask: request.Mask, values: request.Attributes, changes: request.ExtendedChanges}
	if request.OwnsOverwrite {
		h.deferred.overwriteID = request.OverwriteID
	}
	return h
}

// RestoreCreation returns the writable handle of a file that has been created, and has had no other change.
func RestoreCreation(base model.Snapshot) *Handle {
	h := Create(base)
	h.MakeWritable()
	return h
}
