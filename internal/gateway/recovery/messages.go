package recovery

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple recoveryRequest recoveryReply inspectedKey exportOrder permissionOrder
//msgp:vartuple exportResult RecoveredSave UndeletedKey
//msgp:replace statemachine.ShardID with:uint32

// recoveryStep is one step of Client.Recover on one shard. Each can be repeated.
type recoveryStep uint8

const (
	stepSuspend recoveryStep = iota
	stepAnnounceRemovals
	stepStoreRevocations
	stepListRevocations
	stepAwaitLeases
	stepScanDirectories
	stepInspectMarkedKeys
	stepListDepartures
	stepScanFiles
	stepInspectKeys
	stepStoreAnnotations
	stepExport
	stepDelete
	stepStoreRetainedCopies
	stepListDisplaced
	stepKeepDisplaced
	stepRemovePointers
	stepStorePermissions
	stepClear
	stepResetKeyRecords
	stepResume
	stepAnnotate
	stepRecordWrite
	stepRecordSaves
	stepStoreReport
	stepReadReport
	// The remaining steps need cluster version 5.
	stepKeepUnpublished
	stepScanUndelivered
	stepRepairMarkers
	stepKeepOrphanedDraft
	stepRemoveDirectoryRecords
	stepCount
)

type recoveryRequest struct {
	Shard statemachine.ShardID
	Step  recoveryStep
	// Cursor is that of the previous reply.
	Cursor       []byte
	CounterFloor uint64
	// Each of the rest belongs to one or two steps.
	Obsolete []model.ObjectRef
	Selected []model.InodeID
	Keys     []string
	Orders   []exportOrder
	Rows     []namespace.ReportRow
	Removed  []uint64

	PermissionOrders []permissionOrder
	Displaced        []model.ObjectRef
	Exported         []model.ObjectRef
	Write            keytable.DirectWrite
	// SkippedKeys is that of Options, in every step.
	SkippedKeys []string
	// Applied is the argument of namespace.ScanUndelivered.
	Applied       []uint64
	MarkerRepairs []namespace.MarkerRepair
	Draft         *namespace.StagedDraft
	// ToolVersion is the version.Cluster of the command, in every step. It is 0 for version 4.
	ToolVersion int
}

type recoveryReply struct {
	// Cursor is empty once the step is complete.
	Cursor         []byte
	Suspension     statemachine.Suspension
	HighestCounter uint64
	Remainder      namespace.Remainder
	Keys           []inspectedKey
	Departures     []namespace.Departure
	// Results has one element for each of recoveryRequest.Orders.
	Results   []exportResult
	Undeleted []UndeletedKey
	Serials   []string
	Rows      []namespace.ReportRow
	// PermissionOrders continue those of the request.
	PermissionOrders []permissionOrder
	Displaced        []model.ObjectRef
	// Received and Trimmed are the results of statemachine.GetMailboxSequences.
	Received, Trimmed []uint64
	Undelivered       namespace.Undelivered
	// HasLostPage means that the scan of the directories lacks the rows of an evicted page.
	HasLostPage bool
}

// inspectedKey is the current version of a key, and what the key's record knows about it.
type inspectedKey struct {
	// Current has only its key if that is absent.
	Current model.ObjectRef
	// IsKnown means that the record has Current, or the intent that created it. The other fields are zero otherwise,
	// unless an undelivered notice has released Current.
	IsKnown    bool
	IsReleased bool
	IsUnlinked bool
	IsLate     bool
	Owner      *keytable.Owner
	// UnknownDeleteTime is the result of engine.Engine.FindUnknownDelete in Unix nanoseconds, or 0. It does not depend on
	// IsKnown.
	UnknownDeleteTime int64
	// LastImport and ExportedInode, the History.Inode of the record, do not depend on IsKnown either.
	LastImport    *keytable.LastImport
	ExportedInode model.InodeID
	// MayHaveDirectoryRecord is that of the key's mark.
	MayHaveDirectoryRecord bool
}

// exportOrder names an entry of a suspended shard, and the version that its export may replace.
type exportOrder struct {
	Location model.Location
	// Prefix is that of the current path of the entry's directory.
	Prefix string
	// Replaceable is nil if the current version keeps the key. It has no version if the key must be absent.
	Replaceable *model.ObjectRef
	// NeedsBackup means that Replaceable must be copied to a conflict key first.
	NeedsBackup bool
	// LastImport and ExportedInode are those of the inspectedKey.
	LastImport    *keytable.LastImport
	ExportedInode model.InodeID
	// UncheckedPrefixes are those that the walk of a move has yet to give the directory.
	UncheckedPrefixes []namespace.UncheckedPrefix
	// FormerPermissions are those of the directory's entry. IsDeletedLater means that the lost gateways can have exported
	// the key after the last surviving change, and that it is deleted. Only a marker has either.
	FormerPermissions []namespace.FormerPermissions
	IsDeletedLater    bool
}

// permissionOrder names the entries after the name After in Directory, whose own entry is at Location.
type permissionOrder struct {
	Directory model.InodeID
	Location  model.Location
	Prefix    string
	After     string
	// Inherited has the permissions from which the entries would inherit after the recovery, or is nil for the defaults.
	Inherited *model.Attributes
	// NeedsMarker means that Inherited belongs to Directory itself.
	NeedsMarker bool
	// Permissions are those of the entry at Location. They are nil for a later page, and for a directory without an entry.
	Permissions *model.Attributes
	// FormerPermissions are those of that entry. IsInherited means that the directory has no permissions of its own.
	FormerPermissions []namespace.FormerPermissions
	IsInherited       bool
	// Ancestor, if set, has the further permissions that the former ones of a new marker can give the entries.
	Ancestor *model.Attributes
}

type exportResult struct {
	Save RecoveredSave
	// Stored is the current version that has all bytes of the entry, or nil.
	Stored *model.ObjectRef
	// Backup is the copy of exportOrder.Replaceable, or nil.
	Backup *model.ObjectRef
}

// RecoveredSave is a save that a surviving replica had and the bucket lacked, or an object that such a save replaced.
type RecoveredSave struct {
	Key string `json:"key"`
	// ConflictKey is set if the bytes are in a conflict copy.
	ConflictKey string `json:"conflict_key,omitempty"`
	// LossCause is set if some bytes or attributes of the save are missing.
	LossCause string `json:"loss_cause,omitempty"`
	// RefusalCause is set if the store refused the export.
	RefusalCause string `json:"refusal_cause,omitempty"`
	// SourceKey is set if the bytes have therefore stayed at the key of their last export.
	SourceKey string `json:"source_key,omitempty"`
}

// UndeletedKey is an object that remains although a program has removed, replaced or renamed its file.
type UndeletedKey struct {
	Key   string `json:"key"`
	Cause string `json:"cause"`
}
