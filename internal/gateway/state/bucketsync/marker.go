package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// importMarker makes no conflict copy, because a marker has no content.
func importMarker(txn *statemachine.Txn, directory *namespace.Directory, request *keytable.Import, exists bool) {
	marker := namespace.GetOrCreateMarker(txn, directory.ID)
	isUnexported := marker.Change > 0 && !marker.Sync.HasExported(request.Key, marker.Change)
	if source := marker.Sync.Source; source != nil && source.Key != request.Key {
		namespace.ReleaseSource(txn, marker)
	}
	// a late delete of the gateway can have removed it
	if !request.Version.Exists() && request.IsRacing && marker.Change > 0 {
		marker.Sync.Source = nil
		namespace.CommitChange(txn, directory, marker, namespace.Author{})
		return
	}
	if !exists {
		namespace.DeleteEntry(txn, marker)
		namespace.QueueEmptyCheck(txn, directory.ID, namespace.ObjectSide)
		txn.Emit(namespace.MarkerDeleted{Directory: directory.ID})
		return
	}
	metadata := describeMarker(txn, directory, request)
	// The entry keeps the permissions that the import lacks, and the older versions of its key do not have them.
	metadata.NeedsExport = isUnexported && request.Missing&protocol.SetPermissions != 0
	marker.Change++
	// A marker without permissions is copied as it is when its directory moves.
	marker.Stat.Attributes = request.Attributes
	marker.NeedsMetadata = request.Mode == keytable.ImportListed || request.Missing&protocol.SetPermissions != 0 ||
		request.HasSkippedPermissions
	marker.Sync = namespace.EntrySync{
		Source: request.Version.MakeRef(request.Key), Change: marker.Change, HasUnreadPredecessor: request.MayHavePredecessor,
	}
	namespace.PutEntry(txn, marker)
	if request.Mode != keytable.ImportListed && (!request.NeedsMetadata || request.IsUnreadable) {
		namespace.DeliverMarker(txn, directory, marker, metadata)
	} else if request.Mode == keytable.ImportListed && txn.ClusterVersion >= 3 {
		markerListed.Send(txn, directory.Location.Directory.Home(), &metadata.File)
	}
}

// describeMarker returns the message that takes the attributes of request to the entry of directory.
func describeMarker(
	txn *statemachine.Txn, directory *namespace.Directory, request *keytable.Import,
) *namespace.Metadata {
	metadata := &namespace.Metadata{
		File: directory.GetRef(), Attributes: request.Attributes, Missing: request.Missing,
		IsUnreadable: request.IsUnreadable, Skipped: request.Skipped, Shadowed: request.Shadowed,
		HasDirectoryRecord: request.HasDirectoryRecord,
	}
	if txn.ClusterVersion != 1 { // version 1 sent no Correction
		metadata.WriteTime = request.WriteTime
	}
	if txn.ClusterVersion >= 5 && request.GatewayWriteTime != 0 { // A Correction compares it with times of commands.
		metadata.WriteTime = request.GatewayWriteTime
	}
	if txn.ClusterVersion >= 4 {
		age := request.StoreTime - request.WriteTime - int64(namespace.WriteTimeResolution)
		metadata.VisibleTime = txn.Time - max(0, age)
	}
	return metadata
}

// restoreMarker handles the marker of an object client that a delete of the gateway has removed unknowingly.
func restoreMarker(txn *statemachine.Txn, directory *namespace.Directory, request *keytable.Import) {
	metadata := describeMarker(txn, directory, request)
	if txn.ClusterVersion >= 4 && namespace.LoadMarker(txn, directory.ID) != nil { // A program has taken the name since.
		metadata.Shadowed = &keytable.ShadowedMarker{}
	} else {
		namespace.ChangeMarker(txn, &namespace.Metadata{File: directory.GetRef(), Attributes: request.Attributes})
	}
	if txn.ClusterVersion >= 4 {
		namespace.DeliverMarker(txn, directory, namespace.LoadMarker(txn, directory.ID), metadata)
	}
}

// mergeShadowedMarker leaves in marker what entry takes from it. Nothing orders it against a change that a program has
// made since their common base. So such an owner or group stays, and such a mode only loses bits.
func mergeShadowedMarker(entry *namespace.Entry, marker *namespace.Metadata) {
	current, contested := &entry.Stat.Attributes, protocol.SetPermissions
	if base := marker.Shadowed.Base; base != nil {
		changed := contested&^contested.SelectUnchanged(base, current) | marker.Shadowed.Changed
		contested = 0
		if change := entry.Sync.PermissionChange; change != nil { // Any other difference is that of an earlier merge.
			contested = change.Mask & changed
			change.Mask &= contested | marker.Missing
		}
	}
	if contested&protocol.SetMode != 0 {
		marker.Attributes.Mode = current.Mode & (marker.Attributes.Mode | ^uint32(0o777))
	}
	marker.Missing |= ^protocol.SetPermissions | contested&^protocol.SetMode
}

// requestMarkerAttributes makes the next lookup of a directory read its marker, if the last one found none.
// The listing has then overtaken the event of the marker, which no longer causes an import.
func requestMarkerAttributes(txn *statemachine.Txn, directory *model.FileRef) {
	entry := namespace.LoadReferencedEntry(txn, *directory)
	if entry != nil && entry.State == namespace.EntryLive && !entry.NeedsMetadata &&
		entry.Stat.PermissionSource == model.PermissionsInherited {
		entry.NeedsMetadata, entry.WasRead = true, txn.ClusterVersion >= 5
		namespace.PutEntry(txn, entry)
		txn.Emit(namespace.DirectoryChanged{Inode: entry.Stat.Inode})
	}
}

func applyMarkerAttributes(txn *statemachine.Txn, marker *namespace.Metadata) {
	entry := namespace.LoadReferencedEntry(txn, marker.File)
	if entry == nil || entry.State != namespace.EntryLive {
		return
	}
	for _, preceding := range marker.Preceding {
		if preceding.DeliveryTime > entry.Sync.DeliveryTime {
			applyMarkerDelivery(txn, entry, &preceding)
		}
	}
	applyMarkerDelivery(txn, entry, marker)
	namespace.PutEntry(txn, entry)
}

// applyMarkerDelivery changes the directory entry, which the caller stores, and answers marker.
func applyMarkerDelivery(txn *statemachine.Txn, entry *namespace.Entry, marker *namespace.Metadata) {
	previous, imported := entry.Stat.Attributes.GetPermissions(), marker.Attributes
	switch isRepeated := marker.DeliveryTime != 0 && marker.DeliveryTime == entry.Sync.DeliveryTime; {
	case isRepeated || marker.Shadowed != nil && entry.NeedsMetadata:
	case marker.IsUnreadable:
		entry.Sync.KeepsPermissions = !entry.NeedsMetadata || entry.Sync.KeepsPermissions
		markUnreadable(txn, entry)
	default:
		changeDirectoryAttributes(txn, entry, marker)
	}
	isMerged := marker.Shadowed != nil && entry.Stat.Attributes.GetPermissions() != previous
	isRestricted := marker.Skipped != nil && marker.Attributes.GetPermissions() != imported.GetPermissions() &&
		txn.ClusterVersion >= 4
	namespace.AnswerMarkerImport(txn, entry, marker, isMerged || isRestricted || marker.HasDirectoryRecord)
}

// changeDirectoryAttributes applies marker to the directory entry, which the caller stores.
func changeDirectoryAttributes(txn *statemachine.Txn, entry *namespace.Entry, marker *namespace.Metadata) {
	if marker.Shadowed != nil {
		mergeShadowedMarker(entry, marker)
	}
	endUnreadableState(entry)
	if !entry.NeedsMetadata { // a stored time must not hide later changes of the entries
		marker.Attributes.ModifyTime = max(marker.Attributes.ModifyTime, entry.Stat.Attributes.ModifyTime)
	}
	previous, wasRead := entry.Stat, !entry.NeedsMetadata
	entry.RestrictSkippedPermissions(txn, &marker.Attributes, marker.Skipped, true)
	entry.ApplyMetadata(marker)
	entry.ReportInheritanceChange(txn, previous.Attributes)
	if wasRead && marker.Missing&protocol.SetPermissions != 0 && previous.PermissionSource == model.PermissionsOwn {
		// Only an older marker has the permissions.
		txn.Emit(namespace.InheritanceChanged{Directory: previous.Inode})
	}
	// No key inherits from an entry that has never been read. A correction would replace its former permissions.
	current, wasKnown := entry.Stat.Attributes, wasRead ||
		previous.PermissionSource == model.PermissionsInherited && (entry.WasRead || txn.ClusterVersion < 5)
	if wasKnown && marker.WriteTime != 0 && current.GetPermissions() != previous.Attributes.GetPermissions() {
		permissionsCorrected.Send(txn, previous.Inode.Home(), &namespace.Correction{
			Directory: previous.Inode, Previous: previous.Attributes, Current: current, WriteTime: marker.WriteTime,
			VisibleTime: marker.VisibleTime,
		})
	}
	entry.Stat.ChangeTime = txn.Time
	txn.Emit(namespace.DirectoryChanged{Inode: entry.Stat.Inode})
}
