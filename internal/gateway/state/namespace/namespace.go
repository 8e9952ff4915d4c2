// Package namespace owns entries, revisions and host leases, as a pure state machine. It applies the
// commands of hosts. Package bucketsync applies the bucket's changes, through the functions exported here.
//
// An entry is keyed by its directory and name, embeds its inode, and lives on the directory's home
// shard. An operation that spans shards marks its entry busy and continues by machine messages, so
// it finishes or aborts without a coordinator. Every other access to a busy entry waits.
package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableEntry            = 0x30 // directory, name: Entry
	tableDirectory        = 0x31 // directory: Directory
	tableCreatedDirectory = 0x32 // allocator: highest counter of a directory created here
	tableInodeCounter     = 0x33
	tableLease            = 0x34 // epoch: LeaseRecord
	tableRegisteredLease  = 0x35 // home: highest counter of a lease registered here
	tableSlot             = 0x36 // epoch, slot: Result
	tableForward          = 0x38 // generation, inode: Forward; generation, directory, name: FormerFile
	tableGeneration       = 0x39
	tableLeaseCounter     = 0x3a
	tableRenameQueue      = 0x3b // on the root's shard: RenameQueue
	tableConflictIndex    = 0x3c // directory, name of each conflict copy
	tableProvisionalIndex = 0x3d // directory, name of each entry with a Provisional
	tableEmptyCheck       = 0x51 // directory: side that removed an entry last
	tableVacatedName      = 0x52 // directory, name of a subdirectory that left an unlisted directory
)

// Mutations by hosts. Each applies once per request id.
var (
	Create        = statemachine.NewCommand[CreateCommand, Result](400, "namespace.create")
	Save          = statemachine.NewCommand[SaveCommand, Result](401, "namespace.save")
	SetAttributes = statemachine.NewCommand[SetAttributesCommand, Result](402, "namespace.set_attributes")
	Remove        = statemachine.NewCommand[RemoveCommand, Result](403, "namespace.remove")
	Rename        = statemachine.NewCommand[RenameCommand, Result](404, "namespace.rename")
	SetLock       = statemachine.NewCommand[LockCommand, Result](405, "namespace.set_lock")
)

// Commands of the gateway itself.
var (
	// CreateRoot goes to the root's shard, and does nothing if the root exists.
	CreateRoot = statemachine.NewCommand[RootSettings, wire.Empty](410, "namespace.create_root")
	// AcquireLease makes the shard the home of a new lease.
	AcquireLease = statemachine.NewCommand[LeaseRecord, LeaseRecord](411, "namespace.acquire_lease")
	// ExpireLease goes to the lease's home. It fences the epoch on every shard and then frees its locks.
	ExpireLease = statemachine.NewCommand[protocol.LeaseRequest, wire.Empty](412, "namespace.expire_lease")
	// RefuseRenewals goes to the lease's home, and returns its record, which is zero if it has ended.
	RefuseRenewals = statemachine.NewCommand[protocol.LeaseRequest, LeaseRecord](714, "namespace.refuse_renewals")
	// ExpireLocks fences a lease on this shard and frees its locks there, unless it has none or has been
	// active since. It returns the lease if it did so.
	ExpireLocks = statemachine.NewCommand[LockActivity, LeaseRecord](520, "namespace.expire_locks")
	// Reclaim advances the generation of forwarding records and deletes a batch of old ones.
	Reclaim = statemachine.NewCommand[Reclamation, Reclamation](413, "namespace.reclaim")
	// CheckEmptyDirectories gives each empty directory a marker, or removes it.
	CheckEmptyDirectories = statemachine.NewCommand[DirectoryList, wire.Empty](342, "namespace.check_empty_directories")
)

// Queries.
var (
	// Lookup finds a name, or fails with status.NotFound or status.Unlisted.
	Lookup = statemachine.NewQuery[FileQuery, Result](420, "namespace.lookup")
	// GetFile finds an inode; StepRetry gives its next location.
	GetFile = statemachine.NewQuery[FileQuery, Result](421, "namespace.get_file")
	// ScanDirectory fails with status.Unlisted if the first listing has not reached the next entry.
	ScanDirectory = statemachine.NewQuery[DirectoryQuery, ScannedEntries](422, "namespace.scan_directory")
	// GetDirectory returns the record of Request.Directory.
	GetDirectory = statemachine.NewQuery[DirectoryQuery, Directory](423, "namespace.get_directory")
	// AwaitResult waits until a mutation has left StepInProgress.
	AwaitResult = statemachine.NewQuery[model.RequestID, Result](424, "namespace.await_result")
	// AwaitLock waits until a queued lock request is granted. It fails with status.WouldBlock if the
	// request is not queued and its owner does not hold the lock.
	AwaitLock = statemachine.NewQuery[LockCommand, Result](425, "namespace.await_lock")
	// PlanHandover returns the waiter that may proceed before a final unlock commits.
	PlanHandover = statemachine.NewQuery[LockCommand, Handover](770, "namespace.plan_handover")
	// TestLock returns a conflicting lock in Result.Lock.
	TestLock = statemachine.NewQuery[LockCommand, Result](426, "namespace.test_lock")
	// ListLeases returns the live leases whose home is the shard.
	ListLeases = statemachine.NewQuery[wire.Empty, LeaseList](427, "namespace.list_leases")
	// ListLockActivity returns the leases that can have locks on the shard.
	ListLockActivity = statemachine.NewQuery[wire.Empty, LockActivityList](521, "namespace.list_lock_activity")
	// ListLocks returns the shard's held and awaited locks.
	ListLocks = statemachine.NewQuery[wire.Empty, LockList](428, "namespace.list_locks")
	// ListConflicts returns a page of the shard's conflict copies after a location.
	ListConflicts = statemachine.NewQuery[model.Location, ConflictList](429, "namespace.list_conflicts")
	// GetEntry returns the whole record at a location, or fails as Lookup does.
	GetEntry = statemachine.NewQuery[model.Location, Entry](430, "namespace.get_entry")
	// ListEmptyChecks returns directories that may have become empty, for CheckEmptyDirectories.
	ListEmptyChecks = statemachine.NewQuery[DirectoryPage, DirectoryList](341, "namespace.list_empty_checks")
	// ListDirectories returns the directories whose home is the shard.
	ListDirectories = statemachine.NewQuery[DirectoryPage, DirectoryRecords](343, "namespace.list_directories")
)

var (
	leaseRegistered = statemachine.NewMessage[LeaseRecord](440, "namespace.lease_registered")
	leaseFenced     = statemachine.NewMessage[protocol.LeaseRequest](441, "namespace.lease_fenced")
	fenceConfirmed  = statemachine.NewMessage[FenceOutcome](442, "namespace.fence_confirmed")
	leaseRetired    = statemachine.NewMessage[FenceOutcome](443, "namespace.lease_released")

	directoryCreated   = statemachine.NewMessage[Directory](450, "namespace.directory_created")
	directoryTouched   = statemachine.NewMessage[Touch](451, "namespace.directory_touched")
	directoriesTouched = statemachine.NewMessage[Touches](1121, "namespace.directories_touched")
	touchConfirmed     = statemachine.NewMessage[Touch](480, "namespace.touch_confirmed")
	touchesSuperseded  = statemachine.NewMessage[Touch](481, "namespace.touches_superseded")
	removalRequested   = statemachine.NewMessage[Removal](452, "namespace.removal_requested")
	removalDecided     = statemachine.NewMessage[Removal](453, "namespace.removal_decided")

	renameQueued      = statemachine.NewMessage[PendingRename](460, "namespace.move_queued")
	ancestorChecked   = statemachine.NewMessage[PendingRename](461, "namespace.ancestor_checked")
	renameArrived     = statemachine.NewMessage[PendingRename](462, "namespace.move_arrived")
	directoryRelinked = statemachine.NewMessage[PendingRename](463, "namespace.directory_relinked")
	renameDecided     = statemachine.NewMessage[RenameDecision](464, "namespace.move_decided")
	renameDequeued    = statemachine.NewMessage[wire.Empty](465, "namespace.move_dequeued")

	markerChanged   = statemachine.NewMessage[Metadata](361, "namespace.marker_changed")
	pruneRequested  = statemachine.NewMessage[model.FileRef](363, "namespace.prune_requested")
	markerRequested = statemachine.NewMessage[model.FileRef](366, "namespace.marker_requested")
	nameVacated     = statemachine.NewMessage[model.Location](364, "namespace.name_vacated")
)

// PruneDeferred makes the home of an implicit directory check later whether it is empty.
var PruneDeferred = statemachine.NewMessage[model.FileRef](365, "namespace.prune_deferred")

// PrefixUpdated starts the move of a renamed directory. Package bucketsync handles it.
var PrefixUpdated = statemachine.NewMessage[PrefixUpdate](360, "namespace.prefix_updated")

// Register adds the namespace's operations to registry.
func Register(registry *statemachine.Registry) {
	Create.Handle(registry, applyOnce(createEntry))
	Link.Handle(registry, applyOnce(linkFile))
	Save.Handle(registry, applyOnce(saveFile))
	SetAttributes.Handle(registry, applyOnce(setAttributes))
	Remove.Handle(registry, applyOnce(removeName))
	Rename.Handle(registry, applyOnce(beginRename))
	SetLock.Handle(registry, applyOnce(setLock))

	CreateRoot.Handle(registry, createRoot)
	ExportPermissions.Handle(registry, exportPermissions)
	AcquireLease.Handle(registry, acquireLease)
	RefuseRenewals.Handle(registry, refuseRenewals)
	ExpireLease.Handle(registry, expireLease)
	ExpireLocks.Handle(registry, expireLocks)
	SetRaceWindow.Handle(registry, setRaceWindow)
	Reclaim.Handle(registry, reclaimForwards)

	Lookup.Handle(registry, lookupName)
	GetFile.Handle(registry, getFile)
	ScanDirectory.Handle(registry, scanDirectory)
	GetDirectory.Handle(registry, describeDirectory)
	FindRetiredObject.Handle(registry, findRetiredObject)
	GetRemovedDirectory.Handle(registry, getRemovedDirectory)
	RetainObject.Handle(registry, retainObject)
	AwaitResult.Handle(registry, awaitResult)
	AwaitLock.Handle(registry, awaitLock)
	PlanHandover.Handle(registry, planHandover)
	TestLock.Handle(registry, testLock)
	ListLeases.Handle(registry, listLeases)
	ListLockActivity.Handle(registry, listLockActivity)
	ListLocks.Handle(registry, listLocks)
	ListConflicts.Handle(registry, listConflicts)
	GetEntry.Handle(registry, describeEntry)

	leaseRegistered.Handle(registry, registerLease)
	leaseFenced.Handle(registry, fenceLease)
	fenceConfirmed.Handle(registry, confirmFence)
	leaseRetired.Handle(registry, retireLease)

	directoryCreated.Handle(registry, installDirectory)
	directoryTouched.Handle(registry, applyTouch)
	directoriesTouched.Handle(registry, applyTouchTimes)
	touchedDirectories.Handle(registry, sendTouchTimes)
	touchConfirmed.Handle(registry, confirmTouch)
	touchesSuperseded.Handle(registry, raiseTouchTime)
	removalRequested.Handle(registry, decideRemoval)
	removalDecided.Handle(registry, finishRemoval)

	renameQueued.Handle(registry, enqueueRename)
	ancestorChecked.Handle(registry, checkAncestor)
	renameArrived.Handle(registry, receiveRename)
	directoryRelinked.Handle(registry, relinkDirectory)
	renameDecided.Handle(registry, finishRename)
	renameLost.Handle(registry, separateLosingLink)
	renameDequeued.Handle(registry, dequeueRename)
	predecessorSent.Handle(registry, receivePredecessor)

	SalvageFile.Handle(registry, salvageFile)
	ListEmptyChecks.Handle(registry, listEmptyChecks)
	CheckEmptyDirectories.Handle(registry, checkEmptyDirectories)
	FinishRecalls.Handle(registry, finishRecalls)
	ListDirectories.Handle(registry, listDirectories)
	markerChanged.Handle(registry, ChangeMarker)
	pruneRequested.Handle(registry, beginPrune)
	PruneDeferred.Handle(registry, queuePrune)
	markerRequested.Handle(registry, requestMarker)
	nameVacated.Handle(registry, restoreAliasName)

	registerRounds(registry)
	registerMarkerDelivery(registry)
	registerRetainedCopies(registry)
	registerDrafts(registry)
	registerAdoption(registry)
	registerPagedTables(registry)
}
