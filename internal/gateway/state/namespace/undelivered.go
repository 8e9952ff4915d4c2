package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A shard acknowledges a mkdir, a change of a directory's attributes and an unlink before their messages reach the
// marker or the key's record. A recovery cannot deliver messages, because the shards can be from different times. It
// takes from them only which directories, keys and drafts it must look at.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Undelivered MarkerRepair MarkerRepairs OrphanedDraft

// Undelivered is what a range of the stored messages of a suspended shard has and their targets lack.
type Undelivered struct {
	// Directories have attributes that their markers lack.
	Directories []model.InodeID
	Notices     []keytable.Notice
	// Drafts have lost their directories.
	Drafts []StagedDraft
	// Resized has the saved files with a durable truncation or extension that is not published.
	Resized []model.Location
	// Next starts the next range, and is empty after the last one.
	Next []byte
	// Moved has the directories that lack their PrefixUpdate.
	Moved []model.InodeID
	// Created has the empty files that NFS hosts have not published.
	Created []model.Location
}

// MarkerRepair has the state of a directory according to its entry.
type MarkerRepair struct {
	// Directory is stored if the home lacks the record, and has not removed it.
	Directory  Directory
	Attributes model.Attributes
	// IsSuspected means that the home may have lost a change. Only a marker with other permissions is then changed.
	IsSuspected bool
}

// MarkerRepairs is the request of RepairMarkers. InodeFloor is that of an UnpublishedBatch.
type MarkerRepairs struct {
	Repairs    []MarkerRepair
	InodeFloor uint64
}

// OrphanedDraft is the request of KeepOrphanedDraft. InodeFloor is that of an UnpublishedBatch.
type OrphanedDraft struct {
	Draft      StagedDraft
	InodeFloor uint64
}

// These commands of `duplexfs recover` need cluster version 5.
var (
	// RepairMarkers makes the markers of directories on their home lack an export.
	RepairMarkers = statemachine.NewCommand[MarkerRepairs, wire.Empty](1762, "namespace.repair_markers")
	// KeepOrphanedDraft makes a conflict copy in the root. It fails with status.DataLoss if that is impossible.
	KeepOrphanedDraft = statemachine.NewCommand[OrphanedDraft, wire.Empty](1763, "namespace.keep_orphaned_draft")
)

func registerUndelivered(registry *statemachine.Registry) {
	RepairMarkers.Handle(registry, repairMarkers)
	KeepOrphanedDraft.Handle(registry, func(txn *statemachine.Txn, request *OrphanedDraft) (*wire.Empty, error) {
		_, err := LoadDirectory(txn, model.RootDirectory)
		if err == nil {
			err = checkChunks(txn, request.Draft.Command.Request.Writes)
		}
		if err != nil {
			return nil, status.Errorf(status.DataLoss, "store a copy in the root: %v", err)
		}
		raiseInodeCounter(txn, request.InodeFloor)
		copyOrphanedDraft(txn, &request.Draft)
		return nil, nil
	})
}

// ScanUndelivered takes the arguments of statemachine.ScanStoredMessages.
func ScanUndelivered(reader kv.Reader, start []byte, applied []uint64) *Undelivered {
	found := &Undelivered{}
	found.Next = statemachine.ScanStoredMessages(reader, start, applied,
		func(envelope *statemachine.Envelope, isApplied bool) {
			// KeepUnpublished on a shard that is behind reuses sequences that the root's shard has applied.
			if draft := draftOrphaned.DecodeEnvelope(envelope); draft != nil {
				found.Drafts = append(found.Drafts, *draft)
			}
			if isApplied {
				return
			}
			if change := markerChanged.DecodeEnvelope(envelope); change != nil {
				found.Directories = append(found.Directories, change.File.Inode)
			}
			if update := PrefixUpdated.DecodeEnvelope(envelope); update != nil {
				found.Moved = append(found.Moved, update.Directory)
			}
			found.Notices = append(found.Notices, keytable.DecodeNotices(envelope)...)
		})
	if len(start) == 0 {
		found.Resized, found.Created = listUnappliedChanges(reader)
		for _, entry := range listDurableProvisionals(reader) {
			if size := entry.Stat.Size; !entry.Unsaved && (entry.Provisional.Retained < size || entry.Provisional.Size != size) {
				found.Resized = append(found.Resized, entry.location)
			}
		}
	}
	return found
}

func repairMarkers(txn *statemachine.Txn, request *MarkerRepairs) (*wire.Empty, error) {
	if statemachine.GetSuspension(txn) == nil {
		return nil, status.Errorf(status.Stale, "shard %d is not suspended", txn.Shard)
	}
	raiseInodeCounter(txn, request.InodeFloor)
	for _, repair := range request.Repairs {
		_, err := LoadDirectory(txn, repair.Directory.ID)
		if status.Is(err, status.Pending) {
			PutDirectory(txn, &repair.Directory)
		}
		marker := LoadMarker(txn, repair.Directory.ID)
		switch {
		case marker == nil:
		case repair.IsSuspected && (marker.NeedsMetadata || marker.PendingDelivery != nil ||
			marker.Stat.Attributes.GetPermissions() == repair.Attributes.GetPermissions()):
			continue
		case marker.PendingDelivery != nil: // ChangeMarker would wait for an answer that never comes.
			marker.PendingDelivery = nil
			PutEntry(txn, marker)
		}
		ChangeMarker(txn, &Metadata{File: repair.Directory.GetRef(), Attributes: repair.Attributes})
	}
	return nil, nil
}
