package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// Syncer is the gateway's connection to the bucket. Its methods work for a directory on any shard,
// and fail with status.Stale if that directory no longer exists, or status.Unavailable.
type Syncer interface {
	// CheckName returns once the entry at location reflects the bucket as of the call: the current
	// version of its key or, if the name is absent or a directory, whether keys exist below it.
	CheckName(ctx context.Context, location model.Location) error
	// CheckResolvedName is CheckName for a host that has just resolved prefix, which may be nil, to the directory.
	CheckResolvedName(ctx context.Context, location model.Location, prefix *string) error
	// ListDirectory returns once directory is listed. With refresh it lists the bucket again.
	ListDirectory(ctx context.Context, directory model.InodeID, refresh bool) error
	// ListNextPage continues the first listing of directory by one page, unless it is listed.
	ListNextPage(ctx context.Context, directory model.InodeID) (isListed bool, _ error)
	// ListUntilEntry returns once directory is listed, or is known to have an entry.
	ListUntilEntry(ctx context.Context, directory model.InodeID) error
	// PruneSubdirectories returns once the subdirectories of parent whose keys object clients have all deleted are gone.
	PruneSubdirectories(ctx context.Context, parent model.InodeID) error
	// PreparePage imports the next keys of a directory's first listing or, once it is listed, the attributes that the
	// page of request lacks.
	PreparePage(ctx context.Context, request *protocol.ReadDirectoryRequest) (isListed bool, _ error)
	// VerifyEntries reads the attributes of the unverified files among the limit entries from first on.
	VerifyEntries(ctx context.Context, first model.Location, limit int) error
	// CheckRenameSource imports the deletes of the objects that a rename of location would move, as far as it can in
	// bounded time. It returns the namespace.RenameCommand.UncheckedTime. finishCheck follows a rename whose outcome is
	// known. isExactlyTimed means that the move of a directory checks each key against the exact time of the rename.
	CheckRenameSource(
		ctx context.Context, location model.Location,
	) (uncheckedTime int64, isExactlyTimed bool, finishCheck func(ctx context.Context, isRenamed bool))
	// CheckTarget imports the changes of the key of target that precede the call. After a failure
	// it returns nil, and such a change leaves a conflict copy.
	CheckTarget(ctx context.Context, target engine.Target) *namespace.TargetCheck
	// GetStoreTime returns a time of the store's clock that has passed.
	GetStoreTime() time.Time
	// CheckNameLength fails with status.NameTooLong if the store refuses the key of an entry with name and kind,
	// and with status.Unsupported if it would not list that key.
	CheckNameLength(name string, kind model.Kind) error
	// CheckDirectoryRemoval fails with status.Unsupported if the store cannot follow the removal or rename of directory,
	// which is imported.
	CheckDirectoryRemoval(ctx context.Context, directory model.InodeID) error
	// CheckDirectoryName fails with status.Unsupported if the store would not list a new directory at location.
	CheckDirectoryName(ctx context.Context, location model.Location) error
	// CheckSubdirectoryNames is CheckDirectoryName for each directory below directory, which is imported, if that had
	// prefix.
	CheckSubdirectoryNames(ctx context.Context, directory model.InodeID, prefix string) error
	// NoteOpen schedules a rate-limited check of a name that is in use, which heals a lost event. It does not block.
	NoteOpen(location model.Location, isAbsent bool)
	// NoteFile is NoteOpen for a name that is known to be no directory.
	NoteFile(location model.Location)
	// NoteOverdue is NoteOpen for a check that another process can have lost, and is due after delay.
	NoteOverdue(location model.Location, delay time.Duration)
	// NoteListing is NoteOpen for a directory that a host lists.
	NoteListing(directory model.InodeID)
	// NoteImportedListing is NoteListing for a directory whose first listing is known to be complete.
	NoteImportedListing(directory model.InodeID)
	// ImportSubtree returns once directory and all its descendants are listed.
	ImportSubtree(ctx context.Context, directory model.InodeID) error
	// PollImport starts ImportSubtree if necessary, and waits for it for a short time.
	PollImport(ctx context.Context, directory model.InodeID) (*protocol.ImportReply, error)
	// AwaitExport returns once every change of file that preceded the call is in the bucket.
	AwaitExport(ctx context.Context, file model.FileRef) error
	// AwaitLinkExports is AwaitExport for each name of file.
	AwaitLinkExports(ctx context.Context, file model.FileRef) error
	// AwaitName returns once the keys of request reflect every change that preceded the call.
	AwaitName(ctx context.Context, request *protocol.AwaitNameRequest) error
	// RefreshPrefix returns once the prefix of directory reflects every rename that returned before the call.
	RefreshPrefix(ctx context.Context, directory model.InodeID) error
	// GetPrefix returns the prefix of the current path of directory.
	GetPrefix(ctx context.Context, directory model.InodeID) (string, error)
	// RestorePrefix creates the implicit directories that are missing on the path to prefix.
	RestorePrefix(ctx context.Context, prefix string) error
	// RestoreDirectory is RestorePrefix, but the last directory gets permissions if it is missing.
	RestoreDirectory(ctx context.Context, prefix string, permissions model.Attributes) error
	// ReadRootPermissions returns what StoreRootPermissions last wrote to the bucket, or nil.
	ReadRootPermissions(ctx context.Context) (*model.Attributes, error)
	StoreRootPermissions(ctx context.Context) error
	// StoreFirstRootPermissions stores permissions unless the bucket has any for the root directory.
	StoreFirstRootPermissions(ctx context.Context, permissions model.Attributes) error
	// StoreDirectoryPermissions schedules a marker for directory if it would inherit permissions that expose it.
	StoreDirectoryPermissions(ctx context.Context, directory model.InodeID) error
	// Admit waits while shard, which this node leads, has no contact with the bucket.
	Admit(ctx context.Context, shard statemachine.ShardID) error
	// AdmitExport is Admit for a change of a file of fileSize bytes in directory. It also waits while
	// the export backlog of such files is too long.
	AdmitExport(
		ctx context.Context, shard statemachine.ShardID, host string, directory model.InodeID, fileSize uint64,
	) error
	// IsShardStale reports whether imports are so late that hosts must not cache the entries of shard.
	IsShardStale(shard statemachine.ShardID) bool
	// NeedsCheck reports whether imports are so late that a read of location must use CheckName or, if it has
	// no name, ListDirectory with refresh.
	NeedsCheck(location model.Location) bool
}
