package namespace

import (
	"math"

	"duplexfs.dev/duplexfs/internal/keymap"
	"duplexfs.dev/duplexfs/internal/kv"
	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/protocol"
	"duplexfs.dev/duplexfs/internal/status"
	"duplexfs.dev/duplexfs/internal/wire"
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
func addSubdirectories(txn *machine.Txn, batch *SubdirectoryBatch) (*DirectoryList, error) {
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

func addSubdirectory(txn *machine.Txn, batch *SubdirectoryBatch, subdirectory Subdirectory) (model.InodeID, error) {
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
		relocateEntry(txn, existing, keymap.EncodeAlias(component))
	}
	attributes := batch.Attributes
	attributes.ModifyTime, attributes.AccessTime = txn.Time, txn.Time
	entry := newDirectoryEntry(txn, parent, location.Name, attributes, isKnownAbsent)
	entry.NeedsMetadata = !isKnownAbsent
	putEntry(txn, entry)
	if isKnownAbsent {
		touchDirectory(txn, parent, entry)
		pruneDeferred.Send(txn, entry.Stat.Inode.Home(), new(entry.getRef())) // the key can be deleted before its import
	} else {
		propagateTouch(txn, parent, 0, measureSuffix(parent, entry))
	}
	return entry.Stat.Inode, nil
}

func extendCoverage(txn *machine.Txn, change *CoverageChange) (*wire.Empty, error) {
	for _, id := range change.Directories {
		directory, err := getDirectory(txn, id)
		if status.Is(err, status.Pending) {
			return nil, err
		}
		if err != nil || directory.Covers(change.Coverage) && (directory.Listed || !change.Listed) {
			continue
		}
		directory.Sync.Coverage |= change.Coverage
		if change.Listed {
			setListed(txn, directory)
		}
		if change.IsEmpty && txn.Get(kv.MakeKey(tableEmptyCheck, uint64(id))) == nil {
			queueEmptyCheck(txn, id, objectSide)
		}
		putDirectory(txn, directory)
	}
	return nil, nil
}

func setListed(txn *machine.Txn, directory *Directory) {
	if directory.Sync.HasVacatedNames {
		kv.DeletePrefix(txn, kv.MakeKey(tableVacatedName, uint64(directory.ID)), math.MaxInt)
	}
	directory.Listed, directory.Sync.HasVacatedNames = true, false
}

// recordVacatedName keeps a listing from restoring a subdirectory whose keys are not yet deleted.
func recordVacatedName(txn *machine.Txn, directory *Directory, location model.Location) {
	txn.Set(makeLocationKey(tableVacatedName, location), []byte{1})
	directory.Sync.HasVacatedNames = true
	putDirectory(txn, directory)
}

func setMetadata(txn *machine.Txn, batch *MetadataBatch) (*wire.Empty, error) {
	for _, metadata := range batch.Entries {
		entry := getReferencedEntry(txn, metadata.File)
		if entry == nil || !entry.NeedsMetadata || entry.Stat.Revision != metadata.Revision {
			continue
		}
		entry.NeedsMetadata = false
		if metadata.Kind != 0 {
			entry.Stat.Kind, entry.Stat.Attributes = metadata.Kind, metadata.Attributes
		}
		putEntry(txn, entry)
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

func getSummary(view *machine.View, location *model.Location) (*EntrySummaries, error) {
	summaries := &EntrySummaries{}
	summaries.addEntry(getEntry(view, *location))
	return summaries, nil
}

func listSummaries(view *machine.View, request *protocol.ReadDirectoryRequest) (*EntrySummaries, error) {
	summaries := &EntrySummaries{}
	scanEntries(view, request.Directory, request.After, func(location model.Location, value []byte) bool {
		summaries.addEntry(decodeEntry(location, value))
		return len(summaries.Entries) < int(request.Limit)
	})
	return summaries, nil
}
