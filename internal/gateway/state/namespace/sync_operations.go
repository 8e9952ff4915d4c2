package namespace

import (
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableWalk         = 0x50 // directory: WalkInfo
	tableEmptyCheck   = 0x51 // directory: side that removed an entry last
	tableVacatedName  = 0x52 // directory, name of a subdirectory that left an unlisted directory
	tableCheckpoint   = 0x53 // directory: ImportCheckpoint
	tableScanPosition = 0x54 // DirectoryPage
)

// Operations of the reconcile workers.
var (
	// GetExportSource fails with status.Stale if the directory is gone or has another prefix.
	GetExportSource = statemachine.NewQuery[KeyLocation, ExportSource](330, "namespace.get_export_source")
	// GetExportSources is GetExportSource for many keys. It omits large entries, and never waits.
	GetExportSources = statemachine.NewQuery[KeyLocations, ExportSources](348, "namespace.get_export_sources")
	// MarkEntry marks the key that an entry has now.
	MarkEntry = statemachine.NewCommand[model.Location, wire.Empty](331, "namespace.mark_entry")
	// AddSubdirectories creates the implicit directories that are missing. It returns the id of each
	// directory, or 0 where the parent is stale or is known not to have that subdirectory.
	AddSubdirectories = statemachine.NewCommand[SubdirectoryBatch, DirectoryList](332, "namespace.add_subdirectories")
	// ApplyListings records the start, the objects and the end of listings.
	ApplyListings = statemachine.NewCommand[ListingBatch, wire.Empty](333, "namespace.apply_listings")
	// SaveCheckpoint stores a checkpoint, or deletes it if it has no ranges. GetCheckpoint reads it.
	SaveCheckpoint = statemachine.NewCommand[ImportCheckpoint, wire.Empty](344, "namespace.save_checkpoint")
	GetCheckpoint  = statemachine.NewQuery[ImportCheckpoint, ImportCheckpoint](345, "namespace.get_checkpoint")
	// SetMetadata completes the entries that still have NeedsMetadata.
	SetMetadata = statemachine.NewCommand[MetadataBatch, wire.Empty](334, "namespace.set_metadata")
	// GetSummary returns the visible entry at a location, if there is one. The empty name is the
	// directory's marker.
	GetSummary = statemachine.NewQuery[model.Location, EntrySummaries](335, "namespace.get_summary")
	// ListSummaries returns a page of visible entries, even of an unlisted directory.
	ListSummaries = statemachine.NewQuery[SummaryQuery, EntrySummaries](336, "namespace.list_summaries")
	// GetPrefixUpdate goes to the shard of a directory's entry, and UpdatePrefix to its home. Together
	// they update a prefix before the parent's walk does.
	GetPrefixUpdate = statemachine.NewQuery[model.FileRef, PrefixUpdate](337, "namespace.get_prefix_update")
	UpdatePrefix    = statemachine.NewCommand[PrefixUpdate, wire.Empty](338, "namespace.update_prefix")
	// AdvanceWalks marks the next batch of entries in moved directories.
	AdvanceWalks = statemachine.NewCommand[WalkPosition, WalkPosition](339, "namespace.advance_walks")
	// ListWalks returns unfinished walks.
	ListWalks = statemachine.NewQuery[DirectoryPage, WalkList](340, "namespace.list_walks")
	// ListEmptyChecks returns directories that may have become empty, for CheckEmptyDirectories.
	ListEmptyChecks = statemachine.NewQuery[DirectoryPage, DirectoryList](341, "namespace.list_empty_checks")
	// CheckEmptyDirectories gives each empty directory a marker, or removes it.
	CheckEmptyDirectories = statemachine.NewCommand[DirectoryList, wire.Empty](342, "namespace.check_empty_directories")
	// ListDirectories returns the directories whose home is the shard.
	ListDirectories = statemachine.NewQuery[DirectoryPage, DirectoryRecords](343, "namespace.list_directories")
	// SaveScanPosition and GetScanPosition let a new leader continue the repair scan.
	SaveScanPosition = statemachine.NewCommand[DirectoryPage, wire.Empty](346, "namespace.save_scan_position")
	GetScanPosition  = statemachine.NewQuery[wire.Empty, DirectoryPage](347, "namespace.get_scan_position")
)

var (
	prefixUpdated   = statemachine.NewMessage[PrefixUpdate](360, "namespace.prefix_updated")
	markerChanged   = statemachine.NewMessage[Metadata](361, "namespace.marker_changed")
	markerImported  = statemachine.NewMessage[Metadata](362, "namespace.marker_imported")
	pruneRequested  = statemachine.NewMessage[model.FileRef](363, "namespace.prune_requested")
	pruneDeferred   = statemachine.NewMessage[model.FileRef](365, "namespace.prune_deferred")
	markerRequested = statemachine.NewMessage[model.FileRef](366, "namespace.marker_requested")
	nameVacated     = statemachine.NewMessage[model.Location](364, "namespace.name_vacated")
)

// keyTablePeer implements keytable.Namespace.
type keyTablePeer struct{}

func registerSync(registry *statemachine.Registry) {
	keytable.Register(registry, keyTablePeer{})

	GetExportSource.Handle(registry, getExportSource)
	GetExportSources.Handle(registry, getExportSources)
	SalvageFile.Handle(registry, salvageFile)
	MarkEntry.Handle(registry, markLocation)
	AddSubdirectories.Handle(registry, addSubdirectories)
	ApplyListings.Handle(registry, applyListings)
	SaveCheckpoint.Handle(registry, saveCheckpoint)
	GetCheckpoint.Handle(registry, getCheckpoint)
	SetMetadata.Handle(registry, setMetadata)
	GetSummary.Handle(registry, getSummary)
	ListSummaries.Handle(registry, listSummaries)
	GetPrefixUpdate.Handle(registry, getPrefixUpdate)
	UpdatePrefix.Handle(registry, func(txn *statemachine.Txn, update *PrefixUpdate) (*wire.Empty, error) {
		updatePrefix(txn, update)
		return nil, nil
	})
	AdvanceWalks.Handle(registry, advanceWalks)
	ListWalks.Handle(registry, listWalks)
	ListEmptyChecks.Handle(registry, listEmptyChecks)
	CheckEmptyDirectories.Handle(registry, checkEmptyDirectories)
	ListDirectories.Handle(registry, listDirectories)
	SaveScanPosition.Handle(registry, func(txn *statemachine.Txn, page *DirectoryPage) (*wire.Empty, error) {
		kv.SetRecord(txn, []byte{tableScanPosition}, page)
		return nil, nil
	})
	GetScanPosition.Handle(registry, func(view *statemachine.View, _ *wire.Empty) (*DirectoryPage, error) {
		return kv.GetRecord[DirectoryPage](view, []byte{tableScanPosition}), nil
	})

	prefixUpdated.Handle(registry, updatePrefix)
	markerChanged.Handle(registry, changeMarker)
	markerImported.Handle(registry, applyMarkerAttributes)
	pruneRequested.Handle(registry, beginPrune)
	pruneDeferred.Handle(registry, queuePrune)
	markerRequested.Handle(registry, requestMarker)
	nameVacated.Handle(registry, restoreAliasName)
}

// scanDirectoryTable visits one page of a table that is keyed by directory id.
func scanDirectoryTable(reader kv.Reader, table byte, page *DirectoryPage, visit func(model.InodeID, []byte)) {
	rowCount := 0
	reader.Scan(kv.MakeKey(table, uint64(page.After)+1), []byte{table + 1}, func(key, value []byte) bool {
		visit(model.InodeID(binary.BigEndian.Uint64(key[1:])), value)
		rowCount++
		return rowCount < page.Limit
	})
}

func listDirectories(view *statemachine.View, page *DirectoryPage) (*DirectoryRecords, error) {
	records := &DirectoryRecords{}
	scanDirectoryTable(view, tableDirectory, page, func(_ model.InodeID, value []byte) {
		records.Directories = append(records.Directories, *kv.DecodeRecord[Directory](value))
	})
	return records, nil
}
