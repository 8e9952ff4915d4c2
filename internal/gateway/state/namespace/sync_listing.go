package namespace

import (
	"cmp"
	"math"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Covers reports whether the directory has every bit of coverage.
func (d *Directory) Covers(coverage Coverage) bool { return d.Sync.Coverage&coverage == coverage }

// makeDirectorySync returns the state of a new subdirectory of parent.
func makeDirectorySync(parent *Directory, listed bool) DirectorySync {
	state := DirectorySync{Order: PrefixOrder{ParentWalkCount: parent.Sync.WalkCount}}
	if listed {
		state.Coverage = CoverageAll
	} else if parent.Covers(CoverageSubtreeEvents) {
		state.Coverage = CoverageEvents | CoverageSubtreeEvents
	}
	return state
}

// addSubdirectories can fail with status.Pending after some writes, which a repetition skips.
func addSubdirectories(txn *statemachine.Txn, batch *SubdirectoryBatch) (*DirectoryList, error) {
	list := &DirectoryList{Directories: make([]model.InodeID, len(batch.Subdirectories))}
	for index, subdirectory := range batch.Subdirectories {
		id, err := addSubdirectory(txn, batch, subdirectory)
		if status.Is(err, status.Pending) {
			return nil, err
		}
		list.Directories[index] = id
	}
	return list, nil
}

func addSubdirectory(txn *statemachine.Txn, batch *SubdirectoryBatch, subdirectory Subdirectory) (model.InodeID, error) {
	prefix, component := keymap.SplitKey(subdirectory.Prefix[:len(subdirectory.Prefix)-1])
	parent, err := getPrefixDirectory(txn, subdirectory.Parent, prefix)
	if err != nil {
		return 0, err
	}
	location := model.Location{Directory: parent.ID, Name: keymap.EncodeName(component)}
	existing := getEntry(txn, location)
	switch {
	case existing == nil:
	case existing.State == EntryBusy:
		return 0, newBusyError(existing.Stat.Inode)
	case existing.isDirectory():
		return existing.Stat.Inode, nil
	}
	// If the subdirectory is known to be absent, each of its keys is new and has its own event.
	isKnownAbsent := parent.Listed || txn.Get(makeLocationKey(tableVacatedName, location)) != nil
	if isKnownAbsent && batch.FromListing {
		return 0, nil
	}
	if existing != nil {
		if err := moveToAlias(txn, existing, component); err != nil {
			return 0, err
		}
	}
	if !parent.Covers(CoverageEvents) { // events must restore the subdirectory if the file side removes it
		parent.Sync.Coverage |= CoverageEvents
		putDirectory(txn, parent)
	}
	attributes := *cmp.Or(subdirectory.Attributes, &batch.Attributes)
	parent.correctNewEntry(txn, model.KindDirectory, &attributes)
	attributes.ModifyTime, attributes.AccessTime = txn.Time, txn.Time
	entry := newDirectoryEntry(txn, parent, location.Name, attributes, isKnownAbsent)
	entry.NeedsMetadata, entry.Stat.PermissionSource = !isKnownAbsent || subdirectory.NeedsMetadata, model.PermissionsInherited
	putEntry(txn, entry)
	if isKnownAbsent {
		touchDirectory(txn, parent, entry)
		pruneDeferred.Send(txn, entry.Stat.Inode.Home(), new(entry.getRef())) // the key can be deleted before its import
	} else {
		recordDescendant(txn, parent, measureSuffix(parent, entry))
	}
	return entry.Stat.Inode, nil
}

// applyListings can fail with status.Pending after some writes, which a repetition skips.
func applyListings(txn *statemachine.Txn, batch *ListingBatch) (*wire.Empty, error) {
	for index := range batch.Listings {
		listing := &batch.Listings[index]
		directory, err := getDirectory(txn, listing.Directory)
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
			setListed(txn, directory)
			if !hasAdopted && txn.Get(kv.MakeKey(tableEmptyCheck, uint64(directory.ID))) == nil {
				queueEmptyCheck(txn, directory.ID, objectSide)
			}
		}
		if becomesListed || !directory.Covers(listing.Coverage) {
			directory.Sync.Coverage |= listing.Coverage
			putDirectory(txn, directory)
		}
	}
	return nil, nil
}

// adoptObjects imports those of objects whose keys are new to the key table. They are in key order.
func adoptObjects(txn *statemachine.Txn, directory *Directory, batch *ListingBatch, objects []ListedObject) (hasAdopted bool, err error) {
	first, last := objects[0].Component, objects[len(objects)-1].Component
	keys, err := keytable.ReadListedRange(txn, directory.Prefix+first, directory.Prefix+last, batch.Generation)
	if err != nil {
		return false, err
	}
	areNamesFree := !directory.Sync.HasHadEntry || !hasEntryBetween(txn, directory.ID, first, last)
	request := keytable.Import{Directory: directory.ID, Mode: keytable.ImportListed, StoreTime: batch.StoreTime, Kind: model.KindFile, Attributes: batch.Attributes}
	for _, object := range objects {
		request.Key, request.Version, request.WriteTime = directory.Prefix+object.Component, object.Version, object.WriteTime
		request.Attributes.ModifyTime, request.Attributes.AccessTime = object.WriteTime, object.WriteTime
		request.MayHavePredecessor = object.MayHavePredecessor
		hasAdopted = keys.AdoptKey(txn, &request, func() bool {
			location := model.Location{Directory: directory.ID, Name: keymap.EncodeFileName(object.Component)}
			var entry *Entry
			if !areNamesFree || location.Name != object.Component {
				location, entry = findComponentEntry(txn, directory.ID, object.Component)
			}
			return importVersion(txn, directory, location, entry, &request)
		}) || hasAdopted
	}
	return hasAdopted, nil
}

func hasEntryBetween(reader kv.Reader, directory model.InodeID, first, last string) (found bool) {
	start := makeLocationKey(tableEntry, model.Location{Directory: directory, Name: first})
	end := makeLocationKey(tableEntry, model.Location{Directory: directory, Name: last + "\x00"})
	reader.Scan(start, end, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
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

func setListed(txn *statemachine.Txn, directory *Directory) {
	if directory.Sync.HasVacatedNames {
		kv.DeletePrefix(txn, kv.MakeKey(tableVacatedName, uint64(directory.ID)), math.MaxInt)
	}
	if remover := directory.Sync.LastRemover; remover != 0 && txn.Get(kv.MakeKey(tableEmptyCheck, uint64(directory.ID))) == nil {
		queueEmptyCheck(txn, directory.ID, side(remover))
	}
	directory.Listed, directory.Sync.HasVacatedNames, directory.Sync.LastRemover = true, false, 0
}

// recordVacatedName keeps a listing from restoring a subdirectory whose keys are not yet deleted.
func recordVacatedName(txn *statemachine.Txn, directory *Directory, location model.Location) {
	txn.Set(makeLocationKey(tableVacatedName, location), []byte{1})
	directory.Sync.HasVacatedNames = true
	putDirectory(txn, directory)
}

func setMetadata(txn *statemachine.Txn, batch *MetadataBatch) (*wire.Empty, error) {
	for _, metadata := range batch.Entries {
		entry := getReferencedEntry(txn, metadata.File)
		if entry == nil || !entry.NeedsMetadata || entry.Stat.Revision != metadata.Revision {
			continue
		}
		if metadata.Kind != 0 {
			entry.Stat.Kind = metadata.Kind
			entry.applyMetadata(&metadata)
		}
		entry.NeedsMetadata = false
		putEntry(txn, entry)
		if entry.isDirectory() {
			txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode})
		}
	}
	return nil, nil
}

func (s *EntrySummaries) addEntry(entry *Entry) {
	if entry.isVisible() {
		s.Entries = append(s.Entries, EntrySummary{
			Location: entry.location, Stat: entry.Stat, Change: entry.Change, Sync: entry.Sync, Unsaved: entry.Unsaved, NeedsMetadata: entry.NeedsMetadata,
		})
	}
}

func getSummary(view *statemachine.View, location *model.Location) (*EntrySummaries, error) {
	summaries := &EntrySummaries{}
	summaries.addEntry(getEntry(view, *location))
	return summaries, nil
}

func listSummaries(view *statemachine.View, query *SummaryQuery) (*EntrySummaries, error) {
	summaries, visitCount := &EntrySummaries{}, 0
	scanEntries(view, query.Directory, query.After, func(location model.Location, value []byte) bool {
		if !query.OnlyDirectories || kv.DecodeRecord[EntryHeader](value).Stat.Kind == model.KindDirectory {
			summaries.addEntry(decodeEntry(location, value))
		}
		if visitCount++; visitCount == query.Limit {
			summaries.Next = location.Name
		}
		return visitCount < query.Limit
	})
	return summaries, nil
}
