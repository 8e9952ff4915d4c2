// Package bucketsync applies the bucket's side to the namespace, as a pure state machine: imports, finished
// exports, first listings and the walks of moved directories. It joins keytable to namespace.
package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableWalk         = 0x50 // directory: WalkInfo
	tableCheckpoint   = 0x53 // directory: ImportCheckpoint
	tableScanPosition = 0x54 // DirectoryPage
)

// Operations of the reconcile workers.
var (
	// GetExportSource fails with status.Stale if the directory is gone or has another prefix.
	GetExportSource = statemachine.NewQuery[KeyLocation, namespace.ExportSource](330, "namespace.get_export_source")
	// GetExportSources is GetExportSource for many keys. It omits large entries, and never waits.
	GetExportSources = statemachine.NewQuery[KeyLocations, ExportSources](348, "namespace.get_export_sources")
	// MarkEntry marks the key that an entry has now.
	MarkEntry = statemachine.NewCommand[model.Location, wire.Empty](331, "namespace.mark_entry")
	// AddSubdirectories creates the implicit directories that are missing. It returns the id of each
	// directory, or 0 where the parent is stale or is known not to have that subdirectory.
	AddSubdirectories = statemachine.NewCommand[SubdirectoryBatch, namespace.DirectoryList](332,
		"namespace.add_subdirectories")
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
	GetPrefixUpdate = statemachine.NewQuery[model.FileRef, namespace.PrefixUpdate](337, "namespace.get_prefix_update")
	UpdatePrefix    = statemachine.NewCommand[namespace.PrefixUpdate, wire.Empty](338, "namespace.update_prefix")
	// AdvanceWalks marks the next batch of entries in moved directories.
	AdvanceWalks = statemachine.NewCommand[WalkPosition, WalkPosition](339, "namespace.advance_walks")
	// ListWalks returns unfinished walks.
	ListWalks = statemachine.NewQuery[namespace.DirectoryPage, WalkList](340, "namespace.list_walks")
	// SaveScanPosition and GetScanPosition let a new leader continue the repair scan.
	SaveScanPosition = statemachine.NewCommand[namespace.DirectoryPage, wire.Empty](346, "namespace.save_scan_position")
	GetScanPosition  = statemachine.NewQuery[wire.Empty, namespace.DirectoryPage](347, "namespace.get_scan_position")
)

var (
	permissionsCorrected = statemachine.NewMessage[namespace.Correction](483, "namespace.permissions_corrected")
	markerListed         = statemachine.NewMessage[model.FileRef](369, "namespace.marker_listed")
)

// keyTablePeer implements keytable.Namespace.
type keyTablePeer struct{}

// Register adds the operations of this package and of the key table to registry. Their names
// start with "namespace" in logs and errors.
func Register(registry *statemachine.Registry) {
	keytable.Register(registry, keyTablePeer{})

	registerRenameChecks(registry)
	StoreUsedNames.Handle(registry, storeUsedNames)
	GetNextUsedNames.Handle(registry, getNextUsedNames)
	RaiseDeleteBound.Handle(registry, raiseDeleteBound)
	SelectNewKeys.Handle(registry, selectNewKeys)
	ImportNewKeys.Handle(registry, importNewKeys)
	GetUnstoredPermissions.Handle(registry, getUnstoredPermissions)
	GetExportSource.Handle(registry, getExportSource)
	GetExportSources.Handle(registry, getExportSources)
	AddUncheckedPrefixes.Handle(registry, addUncheckedPrefixes)
	DropMovedFile.Handle(registry, dropMovedFile)
	DropDeletedFile.Handle(registry, dropUnmovedFile)
	MarkEntry.Handle(registry, markLocation)
	AddSubdirectories.Handle(registry, addSubdirectories)
	ApplyListings.Handle(registry, applyListings)
	SaveCheckpoint.Handle(registry, saveCheckpoint)
	GetCheckpoint.Handle(registry, getCheckpoint)
	SetMetadata.Handle(registry, setMetadata)
	GetSummary.Handle(registry, getSummary)
	ListSummaries.Handle(registry, listSummaries)
	GetPrefixUpdate.Handle(registry, getPrefixUpdate)
	UpdatePrefix.Handle(registry, func(txn *statemachine.Txn, update *namespace.PrefixUpdate) (*wire.Empty, error) {
		updatePrefix(txn, update)
		return nil, nil
	})
	AdvanceWalks.Handle(registry, advanceWalks)
	AdvanceCorrections.Handle(registry, advanceCorrections)
	ListWalks.Handle(registry, listWalks)
	SaveScanPosition.Handle(registry, func(txn *statemachine.Txn, page *namespace.DirectoryPage) (*wire.Empty, error) {
		kv.SetRecord(txn, []byte{tableScanPosition}, page)
		return nil, nil
	})
	GetScanPosition.Handle(registry, func(view *statemachine.View, _ *wire.Empty) (*namespace.DirectoryPage, error) {
		return kv.GetRecord[namespace.DirectoryPage](view, []byte{tableScanPosition}), nil
	})

	namespace.PrefixUpdated.Handle(registry, updatePrefix)
	permissionsCorrected.Handle(registry, applyCorrection)
	markerListed.Handle(registry, requestMarkerAttributes)
	namespace.MarkerImported.Handle(registry, applyMarkerAttributes)
}
