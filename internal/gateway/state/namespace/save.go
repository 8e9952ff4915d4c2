package namespace

import (
	"math"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxEntryInlineBytes bounds the bytes that each save of a file rewrites.
	maxEntryInlineBytes = 2 * model.MaxInlineBytes
	maxWrittenRanges    = 512
	// maxExclusiveWrittenRanges applies under a lock on the whole file, whose holders seldom need a merge.
	maxExclusiveWrittenRanges = 16
)

// CauseFileRemoval is the Conflict.Cause of bytes whose file another host unlinked or replaced.
const CauseFileRemoval = "file-removal"

// CauseKilledWriter is the Conflict.Cause of the content that a killed process left unfinished.
const CauseKilledWriter = "killed-writer"

func saveFile(txn *statemachine.Txn, command *SaveCommand) (*Result, error) {
	request := &command.Request
	if request.Handover != nil { // A waiter relies on this very command.
		command.Origin.CanRefreshPrefix = false
	}
	if request.OnlyRetains {
		return retainRemovedSave(txn, command)
	}
	file, err := resolveFile(txn, &command.Origin, request.File)
	if request.IgnoresForwarding && file.getRedirect() != nil {
		file.forward = Forward{RemovalReason: RemovalDeleted}
	}
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return redirect, err
	}
	if err := checkChunks(txn, request.Writes); err != nil {
		return nil, err
	}
	if request.DraftID != 0 {
		err := changeDraft(txn, command, file.entry)
		if err != nil || request.IsDraftOnly() {
			return newDraftResult(txn, &file), err
		}
	}
	if request.Withdraw {
		withdrawProvisional(txn, file.entry, request)
		withdrawOverwrite(txn, file.entry, command)
		return newResult(protocol.OutcomeUnlinked, nil), nil
	}
	if file.entry == nil && !request.Abandon {
		if resumed, isResumed := resumeEntry(txn, request.File, request.ID.Epoch); isResumed {
			file = resumed
		}
	}
	if err := restrictSquashedSave(command, file.entry); err != nil {
		return nil, err
	}
	if isOpenNameSeparated(txn, file.entry, request) {
		withdrawProvisional(txn, file.entry, request)
		file = redirectToOpenName(request)
	}
	outcome := classifySave(txn, &file, request)
	if len(request.Writes) > 0 &&
		(outcome == protocol.OutcomeMerged || outcome == protocol.OutcomeApplied && request.Retained > 0) {
		if err := checkExtentLimit(txn, &command.Origin, file.entry, len(request.Writes), 0); err != nil {
			return nil, err
		}
	}
	entry := file.entry
	if entry == nil && outcome == protocol.OutcomeConflict && !request.Provisional && !request.Abandon {
		refusal, err := retainUnprovenCopy(txn, command)
		if refusal != nil || err != nil {
			return refusal, err
		}
	}
	mayLoseToFileSave := entry != nil && !request.Unfinished && !entry.Stat.HasImportedBytesAfter(request.Base)
	// A save that beats a truncation also replaces the unproven bytes that this has kept.
	replacesUnproven := txn.ClusterVersion >= 5 && request.LastRead.IsUnproven && !request.Unfinished &&
		outcome == protocol.OutcomeConflict && entry != nil && entry.isOnlyTruncatedSince(request.Base)
	if outcome == protocol.OutcomeApplied || outcome == protocol.OutcomeMerged || replacesUnproven {
		if txn.ClusterVersion < 4 {
			replaySaveRace(txn, file.directory, entry, request)
		} else {
			preserveBeforeSave(txn, file.directory, entry, request)
		}
	}
	switch {
	case request.Abandon:
		if entry != nil && entry.Provisional != nil && entry.Provisional.Epoch == request.ID.Epoch {
			applyProvisional(txn, entry, command.Origin.Host)
		}
		return newResult(protocol.OutcomeUnlinked, nil), nil
	case request.Resume != 0:
		// The fence has not arrived yet.
		if entry != nil && entry.Provisional != nil && entry.Provisional.Epoch == request.Resume {
			entry.Provisional.Epoch = request.ID.Epoch
			PutEntry(txn, entry)
		}
		return newResult(protocol.OutcomeApplied, entry), nil
	case request.Provisional && entry == nil:
		outcome = protocol.OutcomeUnlinked
	case request.Provisional:
		recordProvisional(txn, entry, request)
		outcome = protocol.OutcomeApplied
	case request.Unfinished && entry != nil:
		withdrawProvisional(txn, entry, request) // The copy has the truncation.
		entry, err = saveConflictCopy(txn, command, &file)
	case outcome == protocol.OutcomeConflict && entry != nil && entry.isOnlyTruncatedSince(request.Base):
		if outcome, err = protocol.OutcomeApplied, includeBase(txn, request); err == nil {
			err = publishSave(txn, command, &file, false)
		}
	case outcome == protocol.OutcomeConflict:
		entry, err = saveConflictCopy(txn, command, &file)
	case outcome == protocol.OutcomeApplied, outcome == protocol.OutcomeMerged && !isEmptySave(request):
		err = publishSave(txn, command, &file, outcome == protocol.OutcomeMerged)
	}
	if err != nil {
		return nil, err
	}
	if winner := file.entry; outcome == protocol.OutcomeConflict && winner != nil && winner.hasActivePermissions() &&
		winner.PendingPermissions.isSavedBy(txn, request) {
		winner.abandonPendingPermissions(txn, command.Origin.Host)
	}
	if request.Unlock != nil {
		weakenLock(txn, request.File.Inode, *request.Unlock, request.GrantedWaiterID)
	} else if request.Handover != nil {
		completeHandover(txn, request)
	}
	if outcome == protocol.OutcomeConflict {
		file.directory = LoadParent(txn, entry)
	}
	result := newChangeResult(outcome, file.directory, entry)
	result.Reply.HasLostToFileSave = outcome == protocol.OutcomeConflict && mayLoseToFileSave
	return result, nil
}

// withdrawProvisional keeps the end of the lease of request from truncating entry, which may be nil.
func withdrawProvisional(txn *statemachine.Txn, entry *Entry, request *protocol.SaveRequest) {
	if entry != nil && entry.Unsaved && txn.ClusterVersion >= 3 { // The name would stay without an object.
		return
	}
	if entry != nil && entry.Provisional != nil && entry.Provisional.Epoch == request.ID.Epoch &&
		(!request.Withdraw || entry.Stat.Revision == request.Base) {
		entry.Provisional = nil
		PutEntry(txn, entry)
	}
}

func isEmptySave(request *protocol.SaveRequest) bool {
	return len(request.Writes) == 0 && request.Retained == request.BaseSize && request.Size == request.BaseSize
}

// classifySave decides between the outcomes of a save.
func classifySave(txn *statemachine.Txn, file *resolution, request *protocol.SaveRequest) protocol.Outcome {
	entry := file.entry
	switch {
	case entry == nil && isEmptySave(request), file.forward.RemovalReason == RemovalUnlinked &&
		(file.forward.Remover == request.ID.Epoch && !request.SurvivesRemoval || len(request.Writes) == 0 ||
			txn.ClusterVersion == 1):
		return protocol.OutcomeUnlinked
	case entry == nil, request.Unfinished:
		return protocol.OutcomeConflict
	case request.Base == entry.Stat.Revision && (request.Retained == 0 || request.BaseSize == entry.Stat.Size):
		// The sizes differ for the conflict copy of an append, which is shorter than its handle.
		return protocol.OutcomeApplied
	case isEmptySave(request):
		return protocol.OutcomeMerged
	case txn.ClusterVersion >= 3 && !request.HasInexactBase && entry.isOnlyCopiedSince(request.Base, request.BaseSize):
		return protocol.OutcomeApplied
	case entry.Stat.HasImportedBytesAfter(request.Base), request.Retained < request.BaseSize:
		return protocol.OutcomeConflict
	case request.BaseSize == 0 && entry.Stat.Size == 0 && entry.Stat.AppendBase <= request.Base:
		return protocol.OutcomeApplied // only another handle's bare create intervened
	case request.Append, request.Locked && isDisjointFromNewer(entry, request):
		return protocol.OutcomeMerged
	}
	return protocol.OutcomeConflict
}

func isDisjointFromNewer(entry *Entry, request *protocol.SaveRequest) bool {
	if request.OmitsEqualStores && !entry.Stat.SharesRecordLock(request.RecordLockFiles, request.Base) {
		return false // The host compares the pages, and repeats the save if nobody has changed them.
	}
	if request.Size > request.BaseSize && entry.hasLockedTruncationAfter(request.Base) {
		return false
	}
	return request.Base >= entry.MergeFloor && !slices.ContainsFunc(entry.Written, func(written WrittenRange) bool {
		return written.Revision > request.Base && len(request.Writes.Clip(written.Start, written.End)) > 0
	})
}

// isOnlyTruncatedSince reports whether the revisions after base exist and wrote no byte.
func (e *Entry) isOnlyTruncatedSince(base model.Revision) bool {
	return e.TruncationRevision == e.Stat.Revision && e.TruncationBase <= base && base < e.Stat.Revision
}

// isOnlyCopiedSince reports whether an import follows base, which had baseSize bytes, and e still has exactly those
// bytes.
func (e *Entry) isOnlyCopiedSince(base model.Revision, baseSize uint64) bool {
	return base < e.Stat.ImportRevision && !e.Stat.HasImportedBytesAfter(base) && e.Stat.AppendBase <= base &&
		e.Stat.Size == baseSize
}

// recordTruncation follows the addition of a revision without writes.
func recordTruncation(txn *statemachine.Txn, e *Entry) {
	if txn.ClusterVersion == 1 { // A replayed save must make the conflict copy that it made then.
		return
	}
	if previous := e.Stat.Revision - 1; e.TruncationRevision != previous {
		e.TruncationBase = previous
	}
	e.TruncationRevision = e.Stat.Revision
}

// includeBase makes request independent of the stored content: the bytes that it retains become writes.
func includeBase(txn *statemachine.Txn, request *protocol.SaveRequest) error {
	if request.Retained == 0 {
		return nil
	}
	if request.BaseSnapshot == nil {
		return newBaseRequiredError(request)
	}
	request.Writes, request.Retained = request.BaseSnapshot.Extents.Clip(0, request.Retained).Overlay(request.Writes), 0
	return checkChunks(txn, request.Writes)
}

func newBaseRequiredError(request *protocol.SaveRequest) error {
	return status.Errorf(status.BaseRequired, "revision %d is no longer current", request.Base)
}

// rebaseAppend makes request append to content of baseSize bytes.
func rebaseAppend(request *protocol.SaveRequest, baseSize uint64) {
	for index := range request.Writes {
		request.Writes[index].Offset += baseSize - request.BaseSize
	}
	request.Size += baseSize - request.BaseSize
	request.BaseSize, request.Retained = baseSize, baseSize
}

func publishSave(txn *statemachine.Txn, command *SaveCommand, file *resolution, isMerge bool) error {
	request, entry := &command.Request, file.entry
	if entry.Stat.Kind != model.KindFile {
		return status.Errorf(status.InvalidArgument, "inode %d is not a regular file", entry.Stat.Inode)
	}
	if isMerge && request.Append {
		rebaseAppend(request, entry.Stat.Size)
	}
	retained, size, writes := request.Retained, request.Size, request.Writes
	if isMerge {
		retained, size = entry.Stat.Size, max(size, entry.Stat.Size)
		if !request.Append && entry.hasLockedTruncationAfter(request.Base) {
			size = entry.Stat.Size
		}
	}
	if added := writes.CountInlineBytes(); added > 0 && added+entry.Extents.CountInlineBytes() > maxEntryInlineBytes &&
		entry.Extents.Clip(0, retained).Overlay(writes).CountInlineBytes() > maxEntryInlineBytes {
		return status.Errorf(status.TooLarge, "the file would hold more than %d inline bytes", maxEntryInlineBytes)
	}

	modifyTime := request.ModifyTime
	if request.AdvancesTime && (size > 0 || !entry.Unsaved) {
		modifyTime = max(modifyTime, getNextModifyTime(txn, &entry.Stat))
	}
	floor, written, unmergeable := entry.MergeFloor, entry.Written, entry.Stat.UnmergeableRevision
	isMergeable := request.Locked && retained == entry.Stat.Size
	previous := entry.Stat
	addRevision(txn, entry, retained, writes, size)
	recordLockFiles(&entry.Stat, &previous, request.RecordLockFiles)
	recordGuards(&entry.Stat, &previous, request)
	stampEdit(txn, entry, request.OpenTime)
	if len(writes) == 0 {
		recordTruncation(txn, entry)
	} else if opened := request.OpenLocation; txn.ClusterVersion < 4 && opened != nil && *opened != entry.location {
		entry.FormerNameRevision = entry.Stat.Revision
	}
	restrictSquashedMask(command, entry)
	if !entry.excludesWriter(&command.Origin) {
		entry.applyExtendedChanges(txn, request)
	}
	isOwnSave := entry.PendingPermissions.isSavedBy(txn, request)
	entry.settlePendingPermissions(txn, retained, isOwnSave, func(pending *PendingPermissions) bool {
		return pending.Overwrite.ID == request.OverwriteID
	})
	entry.preparePostponedChanges(txn, request)
	request.Mask.Copy(&entry.Stat.Attributes, &request.Attributes)
	if request.ClearsPrivileges {
		entry.Stat.Attributes.Mode = model.ClearPrivileges(entry.Stat.Attributes.Mode)
	}
	entry.Stat.Attributes.ModifyTime = modifyTime
	if isMergeable {
		entry.MergeFloor, entry.Written, entry.Stat.UnmergeableRevision = floor, written, unmergeable
		recordWrittenRanges(txn, entry, writes)
	} else if truncated := listTruncatedRanges(txn, request); truncated != nil {
		entry.MergeFloor, entry.Written = floor, written
		recordWrittenRanges(txn, entry, truncated)
	}
	CommitChange(txn, file.directory, entry, Author{command.Origin.Host, request.User})
	extendSquashedBase(txn, &command.Origin, entry)
	return nil
}

// getNextModifyTime returns the earliest modification time of the save that follows stat. One that lies in the future
// advances with the clock, so that a program which compares seconds notices the save. The limit lets the clock catch up
// with it.
func getNextModifyTime(txn *statemachine.Txn, stat *model.Stat) int64 {
	const maxStep = int64(2 * time.Second)
	previous := stat.Attributes.ModifyTime
	if txn.ClusterVersion < 3 || previous <= txn.Time+maxStep || previous > math.MaxInt64-maxStep {
		return previous + 1
	}
	return previous + min(max(txn.Time-stat.ChangeTime, 1), maxStep)
}

// recordLockFiles sets the RecordLockFiles of stat, the revision after previous, whose writer has lockFiles.
func recordLockFiles(stat, previous *model.Stat, lockFiles []model.InodeID) {
	if previous.SharesRecordLock(lockFiles, previous.Revision) {
		stat.RecordLockBase = previous.RecordLockBase
		for index, file := range previous.RecordLockFiles {
			if slices.Contains(lockFiles, file) {
				stat.RecordLockFiles[index] = file
			}
		}
	} else if copy(stat.RecordLockFiles[:], lockFiles) > 0 {
		stat.RecordLockBase = previous.Revision
	}
}

// recordWrittenRanges lets saves from older revisions merge with the newest one, which made writes.
func recordWrittenRanges(txn *statemachine.Txn, entry *Entry, writes model.Extents) {
	// A replayed save must make the conflict copy that it made then.
	limit, isReplay := maxWrittenRanges, txn.ClusterVersion == 1
	if locks.Load(txn, entry.Stat.Inode).IsLockedEntirely() {
		if limit = maxExclusiveWrittenRanges; isReplay {
			entry.MergeFloor, entry.Written = entry.Stat.Revision, nil
			return
		}
	}
	written := slices.DeleteFunc(entry.Written, func(older WrittenRange) bool {
		overlaps := writes.Clip(older.Start, older.End)
		return !isReplay && len(overlaps) == 1 && overlaps[0].Length == older.End-older.Start
	})
	for _, write := range writes {
		written = append(written, WrittenRange{write.Offset, write.End(), entry.Stat.Revision})
	}
	if excess := len(written) - limit; excess > 0 {
		entry.MergeFloor, written = written[excess-1].Revision, written[excess:]
	}
	entry.Written = written
}

// findDisplacedBase returns the conflict copy to which an import moved the base of a save, if nothing
// has changed or renamed that copy since.
func findDisplacedBase(txn *statemachine.Txn, command *SaveCommand, file *resolution) (resolution, bool) {
	displaced := file.getDisplacement()
	// Unfinished content must not replace the confirmed save in that copy.
	if displaced == nil || displaced.Revision != command.Request.Base || command.Request.HasInexactBase ||
		command.Request.Unfinished && txn.ClusterVersion >= 3 {
		return resolution{}, false
	}
	found, err := resolveFile(txn, &command.Origin, displaced.Copy)
	return found, err == nil && found.entry != nil && found.entry.Stat.Revision == 1
}

// restrictCopyMode returns the mode of a copy with attributes without setuid and setgid, and without the access of its
// group and of other users that winner, which may be nil, denies to them.
func restrictCopyMode(txn *statemachine.Txn, attributes model.Attributes, winner *Entry) uint32 {
	const privilegeBits, sharingBits = 0o6000, 0o077
	switch {
	case txn.ClusterVersion < 3:
		return attributes.Mode
	case winner == nil:
	case txn.ClusterVersion < 5:
		attributes.Mode &^= sharingBits &^ winner.Stat.Attributes.Mode
	default:
		attributes.RestrictMode(winner.Stat.Attributes)
		attributes.RestrictMode(winner.Stat.GetShownAttributes())
	}
	return attributes.Mode &^ privilegeBits
}

// saveConflictCopy stores the base and the writes of a save under another name than that of file.
func saveConflictCopy(txn *statemachine.Txn, command *SaveCommand, file *resolution) (*Entry, error) {
	request, winner := &command.Request, file.entry
	if existing, found := findDisplacedBase(txn, command, file); found {
		preserveDisplacedBase(txn, existing, file.getDisplacement(), request)
		attributes := existing.entry.Stat.Attributes
		request.Mask.Copy(&attributes, &request.Attributes)
		request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode, restrictCopyMode(txn, attributes, winner)
		return existing.entry, publishSave(txn, command, &existing, false)
	}
	base := request.BaseSnapshot
	if base == nil {
		return nil, newBaseRequiredError(request)
	}
	directory, err := openDirectory(txn, &command.Origin, request.File.Location.Directory)
	if err != nil {
		return nil, err
	}
	cause := CauseConcurrentSave
	switch {
	case request.LacksBase:
		cause = CauseDeletedBase
	case request.Stage:
		cause = CauseUnpublishedDraft
	case request.Unfinished:
		cause = CauseKilledWriter
	case winner == nil && file.forward.RemovalReason == RemovalUnlinked:
		cause = CauseFileRemoval
	case winner == nil && isSeparatedByWrite(txn, request):
		cause = CauseObjectWrite
	case winner == nil && txn.ClusterVersion >= 5 && precedesRecovery(txn, request.File.Inode):
		cause = CauseRecovery
	case winner == nil:
		cause = CauseObjectDelete
	case request.Base < winner.Stat.ImportRevision:
		cause = CauseObjectWrite
	}
	if cause == CauseFileRemoval && request.Append && request.Retained == request.BaseSize {
		rebaseAppend(request, 0) // The remover has dealt with the earlier lines of the log.
	}
	if request.LacksDirectory {
		cause = CauseLostDirectory
	}
	if err := includeBase(txn, request); err != nil {
		return nil, err
	}
	content := model.Snapshot{
		Stat: model.Stat{Kind: model.KindFile, Attributes: base.Stat.Attributes, Size: request.Size}, Extents: request.Writes,
	}
	request.Mask.Copy(&content.Stat.Attributes, &request.Attributes)
	content.Stat.Attributes.ModifyTime = request.ModifyTime
	restrictSavedCopy(txn, &content.Stat.Attributes, request, winner)
	duplicate := createConflictCopy(txn, directory, request.File.Location.Name, &content,
		Author{command.Origin.Host, request.User}, cause)
	if !request.LacksDirectory {
		duplicate.inheritFromOriginal(directory, request.File.Location.Name)
		duplicate.inheritFromBase(txn, request, winner, cause)
		duplicate.inheritExtendedAttributes(txn, winner)
	}
	if duplicate.applyExtendedChanges(txn, request); !request.LacksDirectory || len(request.ExtendedChanges) > 0 {
		PutEntry(txn, duplicate)
	}
	extendSquashedBase(txn, &command.Origin, duplicate)
	return duplicate, nil
}
