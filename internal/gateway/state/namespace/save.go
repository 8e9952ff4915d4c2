package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxEntryInlineBytes bounds the bytes that each save of a file rewrites.
	maxEntryInlineBytes = 2 * model.MaxInlineBytes
	maxWrittenRanges    = 512
)

func saveFile(txn *statemachine.Txn, command *SaveCommand) (*Result, error) {
	request := &command.Request
	file, err := resolveFile(txn, &command.Origin, request.File)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return redirect, err
	}
	if err := checkChunks(txn, request.Writes); err != nil {
		return nil, err
	}
	outcome := classifySave(&file, request)
	entry := file.entry
	switch {
	case request.Abandon:
		if entry != nil && entry.Provisional != nil && entry.Provisional.Epoch == request.ID.Epoch {
			applyProvisional(txn, entry, command.Origin.Host)
		}
		return newResult(protocol.OutcomeUnlinked, nil), nil
	case request.Provisional:
		recordProvisional(txn, entry, request)
		if entry == nil {
			outcome = protocol.OutcomeUnlinked
		} else {
			outcome = protocol.OutcomeApplied
		}
	case outcome == protocol.OutcomeConflict:
		entry, err = saveConflictCopy(txn, command, &file)
	case outcome == protocol.OutcomeApplied, outcome == protocol.OutcomeMerged && !isEmptySave(request):
		if err = publishWrites(txn, entry, request, outcome == protocol.OutcomeMerged); err == nil {
			commitChange(txn, file.directory, entry, command.Origin.Host)
		}
	}
	if err != nil {
		return nil, err
	}
	if request.Unlock != nil {
		weakenLock(txn, request.File.Inode, *request.Unlock)
	}
	return newResult(outcome, entry), nil
}

func isEmptySave(request *protocol.SaveRequest) bool {
	return len(request.Writes) == 0 && request.Retained == request.BaseSize && request.Size == request.BaseSize
}

// classifySave decides between the outcomes of a save.
func classifySave(file *resolution, request *protocol.SaveRequest) protocol.Outcome {
	entry := file.entry
	switch {
	case entry == nil && (file.forward.RemovalReason == RemovalUnlinked || isEmptySave(request)):
		return protocol.OutcomeUnlinked
	case entry == nil:
		return protocol.OutcomeConflict
	case request.Base == entry.Stat.Revision:
		return protocol.OutcomeApplied
	case isEmptySave(request):
		return protocol.OutcomeMerged
	case request.Base < entry.Stat.ImportRevision, request.Retained < request.BaseSize:
		return protocol.OutcomeConflict
	case request.BaseSize == 0 && entry.Stat.Size == 0 && entry.Stat.AppendBase <= request.Base:
		return protocol.OutcomeApplied // only another handle's bare create intervened
	case request.Append, request.Locked && isDisjointFromNewer(entry, request):
		return protocol.OutcomeMerged
	}
	return protocol.OutcomeConflict
}

func isDisjointFromNewer(entry *Entry, request *protocol.SaveRequest) bool {
	return request.Base >= entry.MergeFloor && !slices.ContainsFunc(entry.Written, func(written WrittenRange) bool {
		return written.Revision > request.Base && len(request.Writes.Clip(written.Start, written.End)) > 0
	})
}

func recordProvisional(txn *statemachine.Txn, entry *Entry, request *protocol.SaveRequest) {
	if entry != nil && entry.Stat.Kind == model.KindFile && entry.Stat.Revision == request.Base {
		entry.Provisional = &Provisional{Epoch: request.ID.Epoch, Publish: true, Retained: request.Retained, Size: request.Size, Time: txn.Time}
		putEntry(txn, entry)
	}
}

func publishWrites(txn *statemachine.Txn, entry *Entry, request *protocol.SaveRequest, isMerge bool) error {
	if entry.Stat.Kind != model.KindFile {
		return status.Errorf(status.InvalidArgument, "inode %d is not a regular file", entry.Stat.Inode)
	}
	retained, size, writes := request.Retained, request.Size, request.Writes
	if isMerge {
		retained, size = entry.Stat.Size, max(size, entry.Stat.Size)
		if request.Append {
			size = entry.Stat.Size + request.Size - request.BaseSize
			for index := range writes {
				writes[index].Offset += entry.Stat.Size - request.BaseSize
			}
		}
	}
	if added := writes.CountInlineBytes(); added > 0 && added+entry.Extents.CountInlineBytes() > maxEntryInlineBytes &&
		entry.Extents.Clip(0, retained).Overlay(writes).CountInlineBytes() > maxEntryInlineBytes {
		return status.Errorf(status.TooLarge, "the file would hold more than %d inline bytes", maxEntryInlineBytes)
	}

	floor, written := entry.MergeFloor, entry.Written
	isMergeable := request.Locked && retained == entry.Stat.Size && !getLocks(txn, entry.Stat.Inode).isLockedEntirely()
	addRevision(txn, entry, retained, writes, size)
	request.Mask.Copy(&entry.Stat.Attributes, &request.Attributes)
	entry.Stat.Attributes.ModifyTime = request.ModifyTime
	if isMergeable {
		for _, write := range writes {
			written = append(written, WrittenRange{write.Offset, write.End(), entry.Stat.Revision})
		}
		if excess := len(written) - maxWrittenRanges; excess > 0 {
			floor, written = written[excess-1].Revision, written[excess:]
		}
		entry.MergeFloor, entry.Written = floor, written
	}
	return nil
}

// findDisplacedBase returns the conflict copy to which an import moved the base of a save, if nothing
// has changed or renamed that copy since.
func findDisplacedBase(txn *statemachine.Txn, command *SaveCommand, file *resolution) (resolution, bool) {
	displaced := file.forward.Displaced
	if file.entry != nil {
		displaced = file.entry.Displaced
	}
	if displaced == nil || displaced.Revision != command.Request.Base {
		return resolution{}, false
	}
	found, err := resolveFile(txn, &command.Origin, displaced.Copy)
	return found, err == nil && found.entry != nil && found.entry.Stat.Revision == 1
}

// saveConflictCopy stores the base and the writes of a save under another name than that of file.
func saveConflictCopy(txn *statemachine.Txn, command *SaveCommand, file *resolution) (*Entry, error) {
	request, winner := &command.Request, file.entry
	if existing, found := findDisplacedBase(txn, command, file); found {
		if err := publishWrites(txn, existing.entry, request, false); err != nil {
			return nil, err
		}
		commitChange(txn, existing.directory, existing.entry, command.Origin.Host)
		return existing.entry, nil
	}
	base := request.BaseSnapshot
	if base == nil {
		return nil, status.Errorf(status.BaseRequired, "revision %d is no longer current", request.Base)
	}
	directory, err := openDirectory(txn, &command.Origin, request.File.Location.Directory)
	if err != nil {
		return nil, err
	}
	extents := base.Extents.Clip(0, request.Retained).Overlay(request.Writes)
	if err := checkChunks(txn, extents); err != nil {
		return nil, err
	}
	cause := CauseConcurrentSave
	if winner == nil {
		cause = CauseObjectDelete
	} else if request.Base < winner.Stat.ImportRevision {
		cause = CauseObjectWrite
	}
	content := model.Snapshot{Stat: model.Stat{Kind: model.KindFile, Attributes: base.Stat.Attributes, Size: request.Size}, Extents: extents}
	request.Mask.Copy(&content.Stat.Attributes, &request.Attributes)
	content.Stat.Attributes.ModifyTime = request.ModifyTime
	return createConflictCopy(txn, directory, request.File.Location.Name, &content, command.Origin.Host, cause), nil
}
