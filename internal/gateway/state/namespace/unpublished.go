package namespace

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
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

// DraftSummary describes a draft that has bytes.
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

// ReadDraftPage returns the drafts that have bytes, from the row start on.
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
		if request := &draft.Command.Request; request.Size > 0 {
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
	kv.ScanPrefix(txn, []byte{tableDraft}, func(_, value []byte) bool {
		drafts = append(drafts, kv.DecodeRecord[StagedDraft](value))
		return len(drafts) < unpublishedBatchLength
	})
	raiseInodeCounter(txn, batch.InodeFloor)
	for _, draft := range drafts {
		endDraft(txn, draft, true)
	}
	if len(drafts) > 0 {
		return &UnpublishedBatch{HasMore: true}, nil
	}
	isSuspended := statemachine.GetSuspension(txn) != nil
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
