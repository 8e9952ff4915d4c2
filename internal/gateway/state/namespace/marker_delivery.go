package namespace

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The entry of a directory is on the shard of its parent, and its marker on its own. The attributes of an imported
// marker can thus miss an entry that is being renamed, or cross a change that the entry has sent. So the marker keeps
// them until the entry has answered, and ignores changes meanwhile. The answer has the entry's resulting attributes.

// deliveryTimeout ends the wait for an answer that a recovery has discarded.
const deliveryTimeout = time.Minute

// maxPrecedingDeliveryCount bounds the length of Metadata.Preceding.
const maxPrecedingDeliveryCount = 8

// MarkerImported takes the attributes of a marker to the entry of its directory. Its handler calls AnswerMarkerImport.
var MarkerImported = statemachine.NewMessage[Metadata](362, "namespace.marker_imported")

var (
	markerAnswered       = statemachine.NewMessage[Metadata](1400, "namespace.marker_answered")
	markerRequestedAgain = statemachine.NewMessage[model.FileRef](1401, "namespace.marker_requested_again")
)

func registerMarkerDelivery(registry *statemachine.Registry) {
	markerAnswered.Handle(registry, finishMarkerDelivery)
	markerRequestedAgain.Handle(registry, func(txn *statemachine.Txn, directory *model.FileRef) {
		repeatMarkerDelivery(txn, *directory)
	})
}

// DeliverMarker sends metadata, which an import has read, to the entry of directory. marker may be nil.
func DeliverMarker(txn *statemachine.Txn, directory *Directory, marker *Entry, metadata *Metadata) {
	if marker != nil && txn.ClusterVersion >= 4 {
		metadata.DeliveryTime = txn.Time
		pending := *metadata
		if previous := marker.PendingDelivery; previous != nil { // The answer to that one no longer counts.
			metadata.DeliveryTime = max(txn.Time, previous.DeliveryTime+1)
			pending.DeliveryTime = metadata.DeliveryTime
			pending.NeedsExport = metadata.NeedsExport || previous.NeedsExport
			metadata.Preceding = listUnansweredDeliveries(txn, previous)
			pending.Preceding = metadata.Preceding
		}
		marker.PendingDelivery = &pending
		PutEntry(txn, marker)
	}
	MarkerImported.Send(txn, directory.Location.Directory.Home(), metadata)
}

// listUnansweredDeliveries returns the Preceding of the delivery that replaces previous. That one can lack permissions
// which previous has failed to deliver.
func listUnansweredDeliveries(txn *statemachine.Txn, previous *Metadata) []Metadata {
	if txn.ClusterVersion < 5 || time.Duration(txn.Time-previous.DeliveryTime) > deliveryTimeout {
		return nil
	}
	deliveries, last := previous.Preceding, *previous
	if last.Preceding = nil; ^last.Missing&protocol.SetPermissions != 0 && !last.IsUnreadable {
		deliveries = append(slices.Clip(deliveries), last)
	}
	return deliveries[max(0, len(deliveries)-maxPrecedingDeliveryCount):]
}

// repeatMarkerDelivery runs on the home of directory, once its entry can be used again at the location that it names.
func repeatMarkerDelivery(txn *statemachine.Txn, directory model.FileRef) {
	if txn.ClusterVersion < 4 {
		return
	}
	marker := LoadMarker(txn, directory.Inode)
	if marker != nil && marker.PendingDelivery != nil {
		metadata := *marker.PendingDelivery
		metadata.File = directory
		MarkerImported.Send(txn, directory.Location.Directory.Home(), &metadata)
	}
}

// AnswerMarkerImport follows the application of imported to the directory entry, which the caller stores. needsExport
// says that the current marker lacks the result.
func AnswerMarkerImport(txn *statemachine.Txn, entry *Entry, imported *Metadata, needsExport bool) {
	if imported.DeliveryTime != 0 {
		entry.Sync.DeliveryTime = imported.DeliveryTime
		markerAnswered.Send(txn, entry.Stat.Inode.Home(), &Metadata{
			File: entry.GetRef(), Attributes: entry.Stat.Attributes, DeliveryTime: imported.DeliveryTime,
			IsUnreadable: entry.NeedsMetadata,
		})
	}
	if needsExport {
		SendMarkerChange(txn, entry, imported.HasDirectoryRecord)
	}
}

// deferChange reports whether change must wait for the answer to a delivery of the marker e. The caller stores e.
func (e *Entry) deferChange(txn *statemachine.Txn, change *Metadata) bool {
	pending := e.PendingDelivery
	if pending == nil || time.Duration(txn.Time-pending.DeliveryTime) > deliveryTimeout {
		e.PendingDelivery = nil
		return false
	}
	pending.NeedsExport = true
	pending.HasDirectoryRecord = pending.HasDirectoryRecord || change.HasDirectoryRecord
	return true
}

func finishMarkerDelivery(txn *statemachine.Txn, answer *Metadata) {
	marker := LoadMarker(txn, answer.File.Inode)
	if marker == nil || marker.PendingDelivery == nil || marker.PendingDelivery.DeliveryTime != answer.DeliveryTime {
		return
	}
	pending := marker.PendingDelivery
	marker.PendingDelivery = nil
	PutEntry(txn, marker)
	if pending.NeedsExport && !answer.IsUnreadable {
		answer.HasDirectoryRecord = pending.HasDirectoryRecord
		ChangeMarker(txn, answer)
	}
}
