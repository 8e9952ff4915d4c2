package namespace

import (
	"cmp"
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A staged draft is a handle's unsaved content, made durable without being published. It stays on the shard that had
// its file at the time, also if the file is renamed. The handle's next save deletes it, and the end of its lease makes
// it a conflict copy. It never takes the file's name, so it cannot publish half a write.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple StagedDraft DraftEnd
//msgp:ignore DraftRef

const (
	tableDraft      = 0x6a // epoch, draft id: StagedDraft
	tableDraftCount = 0x6b // epoch: the number of its drafts
	// maxDraftCount bounds the drafts of one lease on one shard, and so the work of the command that retires the lease.
	maxDraftCount = 1024
)

// CauseUnpublishedDraft is the Conflict.Cause of durable writes that their host did not save before its lease ended.
const CauseUnpublishedDraft = "unpublished-writes"

// StagedDraft holds one reference to each chunk of its writes.
type StagedDraft struct {
	// Command has the whole content as its writes.
	Command SaveCommand
	// RenameCount is that of the file when the draft was staged. It orders a handle's drafts on different shards.
	RenameCount uint64
	// These describe the request as it was sent. WriteBounds has the start and the end of each of its writes.
	Retained      uint64
	WriteBounds   []uint64
	WasUnfinished bool
	// StageTime is when the draft was first staged on this shard, in Unix nanoseconds. It is 0 in cluster version 4.
	StageTime int64
}

// DraftEnd ends a draft on the shards that its file had left before it reached RenameCount.
type DraftEnd struct {
	Epoch       model.LeaseEpoch
	DraftID     uint64
	RenameCount uint64
	KeepsCopy   bool
}

var (
	draftEnded = statemachine.NewMessage[DraftEnd](1080, "namespace.draft_ended")
	// draftOrphaned takes a draft whose directory is gone, with its chunk references, to the root's shard.
	draftOrphaned = statemachine.NewMessage[StagedDraft](1081, "namespace.draft_orphaned")
)

func registerDrafts(registry *statemachine.Registry) {
	draftEnded.Handle(registry, endEarlierDraft)
	draftOrphaned.Handle(registry, keepOrphanedDraft)
	registerUnpublished(registry)
}

// changeDraft applies a request that has a DraftID to that draft. entry is nil if the file has no name.
func changeDraft(txn *statemachine.Txn, command *SaveCommand, entry *Entry) (err error) {
	request := &command.Request
	end := &DraftEnd{request.ID.Epoch, request.DraftID, math.MaxUint64, request.Abandon}
	if entry != nil {
		end.RenameCount = entry.RenameCount
	}
	previous := loadDraft(txn, end)
	if request.Stage {
		err = stageDraft(txn, command, entry, end, previous)
	} else if previous != nil {
		endDraft(txn, previous, end.KeepsCopy)
	}
	if previous == nil && end.RenameCount > 0 {
		draftEnded.Broadcast(txn, end)
	}
	return err
}

func makeDraftKey(epoch model.LeaseEpoch, draftID uint64) []byte {
	return kv.MakeKey(tableDraft, uint64(epoch), draftID)
}

func loadDraft(reader kv.Reader, end *DraftEnd) *StagedDraft {
	return kv.GetRecord[StagedDraft](reader, makeDraftKey(end.Epoch, end.DraftID))
}

// stageDraft stores the content of command in place of previous, which may be nil.
func stageDraft(txn *statemachine.Txn, command *SaveCommand, entry *Entry, end *DraftEnd, previous *StagedDraft) error {
	draft := &StagedDraft{Command: *command, RenameCount: end.RenameCount}
	request := &draft.Command.Request
	draft.Retained, draft.WasUnfinished = request.Retained, request.Unfinished
	for _, write := range request.Writes {
		draft.WriteBounds = append(draft.WriteBounds, write.Offset, write.End())
	}
	err := cmp.Or(restrictSquashedSave(command, entry), includeBase(txn, request))
	switch {
	case err != nil:
		return err
	case request.BaseSnapshot != nil:
		request.BaseSnapshot = &model.Snapshot{Stat: request.BaseSnapshot.Stat}
	case entry != nil:
		request.BaseSnapshot = &model.Snapshot{Stat: entry.Stat}
	default:
		return newBaseRequiredError(request)
	}
	// The host's access has been checked, and a later rename of the directory must not discard the copy.
	draft.Command.Origin.Prefix, request.Unfinished = "", true
	for _, ref := range subtractChunks(request.Writes, nil) {
		chunkref.Retain(txn, ref)
	}
	if previous != nil {
		releaseDraftChunks(txn, previous)
	} else if kv.Increment(txn, kv.MakeKey(tableDraftCount, uint64(end.Epoch))) > maxDraftCount {
		return status.Errorf(status.NoSpace, "the host has %d staged drafts on shard %d", maxDraftCount, txn.Shard)
	}
	if txn.ClusterVersion >= 5 {
		draft.StageTime = txn.Time
		if previous != nil {
			draft.StageTime = previous.StageTime
		}
	}
	kv.SetRecord(txn, makeDraftKey(end.Epoch, end.DraftID), draft)
	// No page may answer an open in place of the leader.
	if entry != nil && draft.mayPrecedeClose(txn) && (len(draft.WriteBounds) > 0 || txn.ClusterVersion >= 5) {
		recordEntryChange(txn, entry)
	}
	return nil
}

// mayPrecedeClose reports whether d has content of an NFS host that held no lock. Its close can then have returned.
func (d *StagedDraft) mayPrecedeClose(reader kv.Reader) bool {
	request := &d.Command.Request
	lease := GetLease(reader, request.ID.Epoch)
	return lease != nil && lease.IsClaimed && (request.Size > 0 || request.MayStayOpen) && !request.Locked
}

// DraftRef names a staged draft.
type DraftRef struct {
	Epoch   model.LeaseEpoch
	DraftID uint64
}

// HasLiveDraft reports whether the shard has the draft ref, and its host can still publish that.
func HasLiveDraft(reader kv.Reader, ref DraftRef) bool {
	lease := GetLease(reader, ref.Epoch)
	return lease != nil && !lease.Fenced && reader.Get(makeDraftKey(ref.Epoch, ref.DraftID)) != nil
}

// VisitExpectedCloses visits the request of each draft that can precede a close.
func VisitExpectedCloses(reader kv.Reader, visit func(host string, request *protocol.SaveRequest)) {
	kv.ScanPrefix(reader, []byte{tableDraft}, func(_, value []byte) bool {
		draft := kv.DecodeRecord[StagedDraft](slices.Clone(value))
		if draft.mayPrecedeClose(reader) {
			visit(draft.Command.Origin.Host, &draft.Command.Request)
		}
		return true
	})
}

func releaseDraftChunks(txn *statemachine.Txn, draft *StagedDraft) {
	for _, ref := range subtractChunks(draft.Command.Request.Writes, nil) {
		chunkref.Release(txn, ref)
	}
}

func endEarlierDraft(txn *statemachine.Txn, end *DraftEnd) {
	draft := loadDraft(txn, end)
	if draft != nil && draft.RenameCount < end.RenameCount {
		endDraft(txn, draft, end.KeepsCopy)
	}
}

func endDraft(txn *statemachine.Txn, draft *StagedDraft, keepsCopy bool) {
	request := &draft.Command.Request
	txn.Delete(makeDraftKey(request.ID.Epoch, request.DraftID))
	countKey := kv.MakeKey(tableDraftCount, uint64(request.ID.Epoch))
	remainingCount := kv.GetUint64(txn, countKey) - 1
	if remainingCount == 0 {
		txn.Delete(countKey)
	} else {
		kv.SetUint64(txn, countKey, remainingCount)
	}
	if keepsCopy && request.Size > 0 && copyDraft(txn, *draft) != nil {
		draftOrphaned.Send(txn, model.RootDirectory.Home(), draft)
		return
	}
	releaseDraftChunks(txn, draft)
}

// keepDrafts makes a conflict copy of each draft of epoch, which no shard accepts a save from any more.
func keepDrafts(txn *statemachine.Txn, epoch model.LeaseEpoch) {
	var drafts []*StagedDraft
	kv.ScanPrefix(txn, kv.MakeKey(tableDraft, uint64(epoch)), func(_, value []byte) bool {
		drafts = append(drafts, kv.DecodeRecord[StagedDraft](value))
		return true
	})
	for _, draft := range drafts {
		endDraft(txn, draft, true)
	}
}

// copyDraft makes the conflict copy beside the name that the file had when draft was staged. It fails if that
// directory is gone.
func copyDraft(txn *statemachine.Txn, draft StagedDraft) error {
	// A file that is in the middle of a rename resolves to no entry, which makes the copy private.
	file, _ := resolveFile(txn, &draft.Command.Origin, draft.Command.Request.File)
	_, err := saveConflictCopy(txn, &draft.Command, &file)
	return err
}

func keepOrphanedDraft(txn *statemachine.Txn, draft *StagedDraft) {
	copyOrphanedDraft(txn, draft)
	releaseDraftChunks(txn, draft)
}

func copyOrphanedDraft(txn *statemachine.Txn, draft *StagedDraft) {
	request := &draft.Command.Request
	request.File.Location.Directory, request.LacksDirectory = model.RootDirectory, true
	// The directory that protected the file is gone, so only its owner may read the copy.
	request.BaseSnapshot.Stat.Attributes.Mode &= 0o700
	request.Mask &^= protocol.SetMode
	err := copyDraft(txn, *draft)
	if err != nil {
		panic(err) // The root cannot be removed, and the draft needs no base.
	}
}
