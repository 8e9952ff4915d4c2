package bucketsync

import (
	"cmp"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// addSubdirectories can fail with status.Pending after some writes, which a repetition skips.
func addSubdirectories(txn *statemachine.Txn, batch *SubdirectoryBatch) (*namespace.DirectoryList, error) {
	list := &namespace.DirectoryList{Directories: make([]model.InodeID, len(batch.Subdirectories))}
	for index, subdirectory := range batch.Subdirectories {
		id, err := addSubdirectory(txn, batch, subdirectory)
		if status.Is(err, status.Pending) {
			return nil, err
		}
		list.Directories[index] = id
	}
	return list, nil
}

func addSubdirectory(
	txn *statemachine.Txn, batch *SubdirectoryBatch, subdirectory Subdirectory,
) (model.InodeID, error) {
	prefix, component := keymap.SplitKey(subdirectory.Prefix[:len(subdirectory.Prefix)-1])
	parent, err := getPrefixDirectory(txn, subdirectory.Parent, prefix)
	if err != nil {
		return 0, err
	}
	location := model.Location{Directory: parent.ID, Name: keymap.EncodeName(component)}
	existing := namespace.LoadEntry(txn, location)
	switch {
	case existing == nil:
	case existing.State == namespace.EntryBusy:
		return 0, namespace.NewBusyError(existing.Stat.Inode)
	case existing.IsDirectory() && subdirectory.StartsListing:
		return 0, nil
	case existing.IsDirectory():
		return existing.Stat.Inode, nil
	}
	// If the subdirectory is known to be absent, each of its keys is new and has its own event.
	isKnownAbsent := parent.Listed || namespace.IsNameVacated(txn, location)
	if isKnownAbsent && batch.FromListing {
		return 0, nil
	}
	if existing != nil {
		if err := namespace.RenameToAlias(txn, existing, component); err != nil {
			return 0, err
		}
	}
	if !isKnownAbsent {
		addedName := location.Name
		if existing != nil {
			addedName = existing.GetRef().Location.Name
		}
		namespace.RecordImportedName(txn, parent, addedName, subdirectory.Prefix)
	}
	if !parent.Covers(namespace.CoverageEvents) { // events must restore the subdirectory if the file side removes it
		parent.Sync.Coverage |= namespace.CoverageEvents
		namespace.PutDirectory(txn, parent)
	}
	attributes := *cmp.Or(subdirectory.Attributes, &batch.Attributes)
	source := model.PermissionsOwn
	if !subdirectory.HasOwnPermissions {
		source = model.PermissionsInherited
		parent.CorrectNewEntry(txn, model.KindDirectory, &attributes)
	}
	// A cluster that served only the parent's prefix has left its retained copies there.
	isFormerlyReserved := component+"/" == keymap.ReservedPrefix && !subdirectory.HasOwnPermissions &&
		txn.ClusterVersion >= 4
	if isFormerlyReserved {
		attributes, source = model.Attributes{Mode: 0o700}, model.PermissionsOwn
	}
	attributes.ModifyTime, attributes.AccessTime = txn.Time, txn.Time
	var coverage namespace.Coverage
	if subdirectory.StartsListing {
		coverage = namespace.CoverageEvents
	}
	entry := namespace.NewCoveredDirectoryEntry(txn, parent, location.Name, attributes, isKnownAbsent, coverage)
	entry.NeedsMetadata = !isFormerlyReserved && (!isKnownAbsent || subdirectory.NeedsMetadata)
	entry.Stat.PermissionSource = source
	entry.RecordInheritance(txn)
	namespace.PutEntry(txn, entry)
	if isKnownAbsent {
		namespace.TouchDirectory(txn, parent, entry)
		// the key can be deleted before its import
		namespace.PruneDeferred.Send(txn, entry.Stat.Inode.Home(), new(entry.GetRef()))
	} else {
		namespace.RecordListedEntry(txn, parent, entry)
	}
	return entry.Stat.Inode, nil
}

// applyListings can fail with status.Pending after some writes, which a repetition skips.
func applyListings(txn *statemachine.Txn, batch *ListingBatch) (*wire.Empty, error) {
	for index := range batch.Listings {
		listing := &batch.Listings[index]
		directory, err := namespace.LoadDirectory(txn, listing.Directory)
		if status.Is(err, status.Stale) {
			continue
		}
		// A listed directory can have been renamed since the listing began. Events cover it.
		hasAdopted := false
		if err == nil && !directory.Listed && len(listing.Objects) > 0 {
			hasAdopted, err = adoptObjects(txn, directory, batch, listing.Objects)
		}
		if err != nil {
			return nil, err
		}
		becomesListed := listing.IsLast && !directory.Listed
		if becomesListed {
			namespace.SetListed(txn, directory)
			if !hasAdopted && !namespace.HasEmptyCheck(txn, directory.ID) {
				namespace.QueueEmptyCheck(txn, directory.ID, namespace.ObjectSide)
			}
		}
		hasAdvanced := !directory.Listed && listing.Marker != ""
		if hasAdvanced {
			directory.ListingMarker = listing.Marker
			directory.Sync.NameBound = max(directory.Sync.NameBound, listing.NameBound)
		}
		if listing.MaxKeyLength > 0 {
			namespace.RecordListedKey(txn, directory, listing.MaxKeyLength)
		}
		addsDeletedMarker := listing.HasDeletedMarker && !directory.HasDeletedMarker && txn.ClusterVersion >= 5
		if addsDeletedMarker {
			directory.HasDeletedMarker = true
		}
		if becomesListed || hasAdvanced || addsDeletedMarker || !directory.Covers(listing.Coverage) {
			directory.Sync.Coverage |= listing.Coverage
			namespace.PutDirectory(txn, directory)
		}
	}
	return nil, nil
}

// adoptObjects imports those of objects whose keys are new to the key table. They are in key order.
func adoptObjects(
	txn *statemachine.Txn, directory *namespace.Directory, batch *ListingBatch, objects []ListedObject,
) (hasAdopted bool, err error) {
	first, last := objects[0].Component, objects[len(objects)-1].Component
	keys, err := keytable.ReadListedRange(txn, directory.Prefix+first, directory.Prefix+last, batch.Generation)
	if err != nil {
		return false, err
	}
	areNamesFree := !directory.Sync.HasHadEntry || !namespace.HasEntryBetween(txn, directory.ID, first, last)
	request := keytable.Import{
		Directory: directory.ID, Mode: keytable.ImportListed, StoreTime: batch.StoreTime, Kind: model.KindFile,
		Attributes: batch.Attributes,
	}
	for _, object := range objects {
		request.Key, request.Version, request.WriteTime = directory.Prefix+object.Component, object.Version, object.WriteTime
		request.Attributes.ModifyTime, request.Attributes.AccessTime = object.WriteTime, object.WriteTime
		request.MayHavePredecessor = object.MayHavePredecessor
		hasAdopted = keys.AdoptKey(txn, &request, func() bool {
			location := model.Location{Directory: directory.ID, Name: keymap.EncodeFileName(object.Component)}
			var entry *namespace.Entry
			if !areNamesFree || location.Name != object.Component {
				location, entry = findComponentEntry(txn, directory.ID, object.Component)
			}
			return importVersion(txn, directory, location, entry, &request)
		}) || hasAdopted
	}
	return hasAdopted, nil
}

func saveCheckpoint(txn *statemachine.Txn, checkpoint *ImportCheckpoint) (*wire.Empty, error) {
	if key := kv.MakeKey(tableCheckpoint, uint64(checkpoint.Directory)); len(checkpoint.Ranges) == 0 {
		txn.Delete(key)
	} else {
		kv.SetRecord(txn, key, checkpoint)
	}
	return nil, nil
}

func getCheckpoint(view *statemachine.View, query *ImportCheckpoint) (*ImportCheckpoint, error) {
	return kv.GetRecord[ImportCheckpoint](view, kv.MakeKey(tableCheckpoint, uint64(query.Directory))), nil
}

func setMetadata(txn *statemachine.Txn, batch *MetadataBatch) (*wire.Empty, error) {
	for _, metadata := range batch.Entries {
		entry := namespace.LoadReferencedEntry(txn, metadata.File)
		if entry == nil || !entry.NeedsMetadata ||
			uint64(entry.Stat.Revision-metadata.Revision) > entry.Sync.InheritingImportCount {
			continue
		}
		if entry.IsUnverified() && !metadata.IsUnreadable {
			verifyEntry(txn, entry, &metadata)
			continue
		}
		if metadata.IsFirstVersion {
			continue
		}
		if entry.Stat.Revision != metadata.Revision {
			if metadata.Missing |= ^protocol.SetPermissions; metadata.Kind != entry.Stat.Kind {
				continue
			}
		}
		if entry.Stat.Revision == metadata.Revision {
			entry.Writer = metadata.Writer
		}
		if metadata.IsUnreadable {
			markUnreadable(txn, entry)
			continue
		}
		if entry.Sync.KeepsPermissions || entry.IsUnreadable() && entry.Sync.Revision != entry.Stat.Revision {
			metadata.Missing |= ^protocol.SetPermissions // its times are newer than the stored ones
		}
		if entry.IsUnreadable() && metadata.Kind != entry.Stat.Kind && entry.Sync.Revision == entry.Stat.Revision {
			entry.ChangeUnreadableKind(txn, metadata.Kind)
		} else if entry.IsUnreadable() {
			metadata.Kind = entry.Stat.Kind
		}
		if entry.IsDirectory() {
			endUnreadableState(entry)
		}
		if metadata.IsReplica && entry.Imported != nil {
			entry.Imported.Age = 0
		}
		if metadata.Kind != 0 {
			entry.Stat.Kind = metadata.Kind
			entry.ApplyMetadata(&metadata)
		}
		entry.NeedsMetadata, entry.Sync.IsUnreadable, entry.Sync.KeepsPermissions = false, false, false
		entry.Sync.IsFromEvent = false
		if metadata.HasDirectoryRecord {
			namespace.SendMarkerChange(txn, entry, true)
		}
		namespace.PutEntry(txn, entry)
		if entry.IsDirectory() {
			txn.Emit(namespace.DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}

// Validate implements statemachine.Validator.
func (b *SubdirectoryBatch) Validate(int) error {
	for _, subdirectory := range b.Subdirectories {
		if !strings.HasSuffix(subdirectory.Prefix, "/") {
			return status.Errorf(status.InvalidArgument, "prefix %q does not end with a slash", subdirectory.Prefix)
		}
	}
	return nil
}
