package namespace

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Drafts and provisional changes are durable, but no entry has them until their lease ends. The operator's tools list
// them here. A suspended shard and a former owner end no lease, so they store them with KeepUnpublished.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple DraftSummary DraftPage UnpublishedBatch

const (
	draftPageLength        = 1024
	unpublishedBatchLength = 64
)

// DraftSummary describes a draft that has bytes, or that empties its file.
type DraftSummary struct {
	Epoch   model.LeaseEpoch
	DraftID uint64
	// File has the location at the last staging.
	File model.FileRef
	Host string
	// StageTime is that of the StagedDraft.
	StageTime int64
}

// DraftPage is the request and the response of ListDrafts.
type DraftPage struct {
	Drafts []DraftSummary
	// Next is the first row of the next page. It is empty in the first request and in the last response.
	Next []byte
}

// UnpublishedBatch is the request and the response of KeepUnpublished.
type UnpublishedBatch struct {
	// InodeFloor exceeds every inode number that the shard has allocated, also in commands that it has lost.
	InodeFloor uint64
	HasMore    bool
}

// These operations need cluster version 5.
var (
	// ListDrafts runs ReadDraftPage.
	ListDrafts = statemachine.NewQuery[DraftPage, DraftPage](1760, "namespace.list_drafts")
	// KeepUnpublished makes conflict copies of a batch of drafts, and abandons the overwrites for which permissions wait.
	// On a suspended shard it also publishes bare creates.
	KeepUnpublished = statemachine.NewCommand[UnpublishedBatch, UnpublishedBatch](1761, "namespace.keep_unpublished")
)

func registerUnpublished(registry *statemachine.Registry) {
	ListDrafts.Handle(registry, func(view *statemachine.View, page *DraftPage) (*DraftPage, error) {
		return ReadDraftPage(view, page.Next), nil
	})
	KeepUnpublished.Handle(registry, keepUnpublished)
}

// ReadDraftPage returns the summaries of the drafts, from the row start on.
func ReadDraftPage(reader kv.Reader, start []byte) *DraftPage {
	page := &DraftPage{}
	if len(start) == 0 || start[0] != tableDraft {
		start = []byte{tableDraft}
	}
	reader.Scan(start, []byte{tableDraft + 1}, func(key, value []byte) bool {
		if len(page.Drafts) >= draftPageLength {
			page.Next = slices.Clone(key)
			return false
		}
		draft := kv.DecodeRecord[StagedDraft](slices.Clone(value))
		if request := &draft.Command.Request; request.Size > 0 || draft.isBareTruncation() {
			page.Drafts = append(page.Drafts, DraftSummary{
				request.ID.Epoch, request.DraftID, request.File, draft.Command.Origin.Host, draft.StageTime,
			})
		}
		return true
	})
	return page
}

func keepUnpublished(txn *statemachine.Txn, batch *UnpublishedBatch) (*UnpublishedBatch, error) {
	var drafts []*StagedDraft
	isSuspended := statemachine.GetSuspension(txn) != nil
	kv.ScanPrefix(txn, []byte{tableDraft}, func(_, value []byte) bool {
		draft := kv.DecodeRecord[StagedDraft](value)
		if !isSuspended || !draft.isBareTruncation() { // The report of a recovery names it.
			drafts = append(drafts, draft)
		}
		return len(drafts) < unpublishedBatchLength
	})
	raiseInodeCounter(txn, batch.InodeFloor)
	for _, draft := range drafts {
		endDraft(txn, draft, true)
		request := &draft.Command.Request
		entry := LoadReferencedEntry(txn, request.File)
		if isSuspended && entry != nil && entry.isEmptyCreate() {
			entry.Provisional.Size = request.Size
			PutEntry(txn, entry)
		}
	}
	if len(drafts) > 0 {
		return &UnpublishedBatch{HasMore: true}, nil
	}
	// A name that was created with O_EXCL is a lock of its host, and so ends with the lease.
	created := slices.DeleteFunc(listDurableProvisionals(txn), func(entry *Entry) bool {
		return !isSuspended || !entry.Unsaved || entry.Provisional.HasExclusiveName
	})
	for _, entry := range created[:min(len(created), unpublishedBatchLength)] {
		applyProvisional(txn, entry, findLeaseHost(txn, entry.Provisional.Epoch))
	}
	overwritten := listLeaseDependentEntries(txn, (*Entry).hasActivePermissions)
	for _, entry := range overwritten[:min(len(overwritten), unpublishedBatchLength)] {
		entry.abandonPendingPermissions(txn, findLeaseHost(txn, entry.PendingPermissions.Epoch))
	}
	return &UnpublishedBatch{HasMore: max(len(created), len(overwritten)) > unpublishedBatchLength}, nil
}

// listDurableProvisionals returns the live entries whose create, truncation or extension a close has acknowledged.
func listDurableProvisionals(reader kv.Reader) (entries []*Entry) {
	return listLeaseDependentEntries(reader, func(entry *Entry) bool {
		return entry.Provisional != nil && entry.Provisional.Publish
	})
}

// listLeaseDependentEntries returns the live entries at listLeaseDependentLocations that isSelected accepts.
func listLeaseDependentEntries(reader kv.Reader, isSelected func(*Entry) bool) (entries []*Entry) {
	for _, location := range listLeaseDependentLocations(reader) {
		entry := LoadEntry(reader, location)
		if entry != nil && entry.State == EntryLive && isSelected(entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// findLeaseHost returns "" if the shard has forgotten epoch.
func findLeaseHost(reader kv.Reader, epoch model.LeaseEpoch) string {
	return cmp.Or(findLease(reader, epoch), &LeaseRecord{}).Host
}

// raiseInodeCounter keeps a shard that is behind from allocating a number that another shard has for another file.
func raiseInodeCounter(txn *statemachine.Txn, floor uint64) {
	if key := []byte{tableInodeCounter}; kv.GetUint64(txn, key) < floor {
		kv.SetUint64(txn, key, floor)
	}
}

// newDraftResult has the prefix of file for the audit log, unless a cluster of version 4 stores it with the reply.
func newDraftResult(txn *statemachine.Txn, file *resolution) *Result {
	if txn.ClusterVersion < 5 {
		return newResult(protocol.OutcomeApplied, file.entry)
	}
	return newChangeResult(protocol.OutcomeApplied, file.directory, file.entry)
}

// isBareTruncation reports whether d empties a file that has bytes. No conflict copy can keep that.
func (d *StagedDraft) isBareTruncation() bool {
	request := &d.Command.Request
	return request.Size == 0 && request.BaseSize > 0
}

// listUnappliedChanges follows KeepUnpublished on a suspended shard. It returns the files that an NFS host has emptied,
// and those that one has created and left empty.
func listUnappliedChanges(reader kv.Reader) (emptied, created []model.Location) {
	kv.ScanPrefix(reader, []byte{tableDraft}, func(_, value []byte) bool {
		draft := kv.DecodeRecord[StagedDraft](slices.Clone(value))
		if draft.isBareTruncation() {
			emptied = append(emptied, draft.Command.Request.File.Location)
		}
		return true
	})
	for _, entry := range listLeaseDependentEntries(reader, (*Entry).isEmptyCreate) {
		lease := findLease(reader, entry.Provisional.Epoch)
		if lease != nil && lease.IsClaimed {
			created = append(created, entry.location)
		}
	}
	return emptied, created
}

// isEmptyCreate is false once keepUnpublished has copied a draft of e.
func (e *Entry) isEmptyCreate() bool {
	return e.Unsaved && e.Provisional != nil && !e.Provisional.Publish && e.Provisional.Size == 0
}
