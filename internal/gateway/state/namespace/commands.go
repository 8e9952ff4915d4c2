package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple Origin CreateCommand SaveCommand SetAttributesCommand RemoveCommand RenameCommand LockCommand Result
//msgp:vartuple RootSettings Reclamation FileQuery DirectoryQuery LeaseList LockInfo LockList ConflictInfo ConflictList
//msgp:vartuple FenceOutcome Touch Touches Removal PendingRename RenameDecision RenameQueue
//msgp:replace status.Code with:uint8

// Origin is what the gateway adds to a host's request. Its zero value has no restrictions.
type Origin struct {
	// Host and Prefix come from the host's certificate.
	Host   string
	Prefix string
	// Attempt is the Result.NextAttempt that the gateway last saw for this request.
	Attempt uint32
	// NamesChecked states that the bucket was asked for the names in the request, so that an absent
	// name does not exist even if its directory is unlisted.
	NamesChecked bool
	// PreparedDirectory is the directory of the last StepPrepare.
	PreparedDirectory model.InodeID
	// Order answers the last Result.Unordered.
	Order *WriteOrder
	// HasAwaitedExport answers status.NeedsExport.
	HasAwaitedExport bool
	// IsSquashed means that the host's certificate denies it the rights of root.
	IsSquashed bool
	// IsDirectoryProtected means that a squashed host may add no name to the directory of a save with a BaseSnapshot.
	IsDirectoryProtected bool
	// CanRefreshPrefix means that the gateway answers Result.UncheckedDirectory, and has not done so yet.
	CanRefreshPrefix bool
}

// CreateCommand is the request of Create.
type CreateCommand struct {
	Origin  Origin
	Request protocol.CreateRequest
	// TargetCheck is nil if the key was not checked.
	TargetCheck *TargetCheck
}

// SaveCommand is the request of Save.
type SaveCommand struct {
	Origin  Origin
	Request protocol.SaveRequest
}

// SetAttributesCommand is the request of SetAttributes.
type SetAttributesCommand struct {
	Origin  Origin
	Request protocol.SetAttributesRequest
	// StoreTime is set for a change of a directory's permissions. It precedes that on the store's clock.
	StoreTime int64
}

// RemoveCommand is the request of Remove.
type RemoveCommand struct {
	Origin  Origin
	Request protocol.RemoveRequest
}

// RenameCommand is the request of Rename.
type RenameCommand struct {
	Origin  Origin
	Request protocol.RenameRequest
	// UncheckedTime is an UncheckedPrefix.RenameTime if the check of the source for deletes has failed, and otherwise 0.
	UncheckedTime int64
	// TargetCheck is nil if the new key or prefix was not checked. RenameTime is that of DirectoryMove.
	TargetCheck *TargetCheck
	RenameTime  int64
}

// LockCommand is the request of SetLock, AwaitLock and TestLock.
type LockCommand struct {
	Origin  Origin
	Request protocol.LockRequest
}

// Step tells the gateway how to continue a request.
type Step uint8

// The steps.
const (
	// StepDone is final: Code is an error, or Reply is the answer.
	StepDone Step = iota
	// StepInProgress is followed by AwaitResult.
	StepInProgress
	// StepRetry changed nothing. The gateway repeats the request with NextAttempt: at Reply.Location
	// if Code is status.OK, and otherwise after dealing with Code.
	StepRetry
	// StepPrepare changed nothing. The gateway recalls the leases of the directory in Reply, imports
	// what the operation needs, and repeats the request with Origin.PreparedDirectory.
	StepPrepare
)

// Result is the state of a request. That of a mutation is stored, and has no extents.
type Result struct {
	Step        Step
	Sequence    uint64
	NextAttempt uint32
	Code        status.Code
	Message     string
	Reply       protocol.FileReply
	Lock        *model.Lock
	// TruncationTime is the Provisional.Time of a truncation that is not published yet, or 0.
	TruncationTime int64
	// Unordered, with StepRetry, asks the gateway for Origin.Order.
	Unordered *WritePair
	// Prefix and SourcePrefix are those of Reply.Location and of the source of a rename, for the audit log.
	Prefix       string
	SourcePrefix string
	// MovedObject is that of the entry.
	MovedObject uint64
	// UncheckedDirectory, with StepRetry, asks the gateway to give that directory the prefix of its current path.
	UncheckedDirectory model.InodeID
	// CallID is that of a stored request that has one.
	CallID uint64
	// SquashedReadLimit is that of the entry.
	SquashedReadLimit model.Revision
}

// RootSettings is the request of CreateRoot.
type RootSettings struct {
	Attributes model.Attributes
	KeyLimit   int
	// HasOwnPermissions means that Attributes are not the defaults, but those of an earlier cluster.
	HasOwnPermissions bool
}

// Reclamation is the request and the response of Reclaim.
type Reclamation struct {
	Generation uint64
	// More means that old records remain.
	More bool
}

// FileQuery is the request of Lookup and GetFile.
type FileQuery struct {
	Origin Origin
	File   model.FileRef
	// IsStat permits a reply without extents.
	IsStat bool
	// RemovedTail is that of protocol.GetFileRequest.
	RemovedTail bool
}

// DirectoryQuery is the request of ReadDirectory and GetDirectory.
type DirectoryQuery struct {
	Origin  Origin
	Request protocol.ReadDirectoryRequest
}

// LeaseList is the response of ListLeases.
type LeaseList struct{ Leases []LeaseRecord }

// LockInfo describes a lock for operators.
type LockInfo struct {
	Path    string
	Inode   model.InodeID
	Host    string
	Lock    model.Lock
	Waiting bool
	// Directory holds the file.
	Directory model.InodeID
}

// LockList is the response of ListLocks.
type LockList struct{ Locks []LockInfo }

// ConflictInfo describes a conflict copy. It is also the event emitted when one is created.
type ConflictInfo struct {
	Path     string
	File     model.FileRef
	Size     uint64
	Conflict Conflict
}

// ConflictList is the response of ListConflicts.
type ConflictList struct {
	Conflicts []ConflictInfo
	More      bool
}

// FenceOutcome confirms the fence of a lease to its home, and then retires it on every shard.
type FenceOutcome struct {
	Epoch    model.LeaseEpoch
	HeldLock bool
	HeldName bool
}

// Touch carries a directory's TouchTime and SuffixBound to its entry.
type Touch struct {
	Directory   model.FileRef
	Time        int64
	SuffixBound int
	// NeedsConfirmation says that the home sends no later time before it has an answer. See touch_replay.go.
	NeedsConfirmation bool
}

// Touches carries the times of directories whose entries are on one shard. It raises no SuffixBound.
type Touches struct{ Touches []Touch }

// Removal asks a directory's home to delete it if it is empty, and carries the answer back.
type Removal struct {
	Directory model.FileRef
	Removed   bool
	// Rename is the rename that replaces the directory. Without one, ID is the rmdir.
	Rename *PendingRename
	ID     model.RequestID
	// IsPrune marks the removal of an implicit directory whose last key was deleted.
	IsPrune bool
	// Late is the result of a request whose deadline had passed on the directory's home.
	Late *Result
}

// PendingRename is a rename on its way from the source shard to the target shard.
type PendingRename struct {
	Command RenameCommand
	Entry   Entry
	Locks   *locks.Record
	// Ancestor is the next directory that the cycle check visits.
	Ancestor model.InodeID
	// Departure is the stamp of the command that began the rename, if that preceded StartRounds.
	Departure *Stamp
	// TargetPrefix is that of the target directory, once the entry is there.
	TargetPrefix string
}

// RenameDecision returns the result of a rename to its source shard.
type RenameDecision struct {
	ID     model.RequestID
	Source model.Location
	Result Result
	// Host and User have sent the request.
	Host string
	User model.User
}

// RenameQueue serializes the renames that change a directory's parent. Only the first one runs.
type RenameQueue struct{ Renames []PendingRename }
