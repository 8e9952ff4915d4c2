package protocol

import "duplexfs.dev/duplexfs/internal/api/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple LastRead EarlierImport CreateRequest SaveRequest AttributeChange SetAttributesRequest RemoveRequest
//msgp:vartuple ReadPosition RenameRequest LockRequest
//msgp:vartuple UnsavedOverwrite

// CreateRequest makes an inode. A new file is not exported before its first save. It has revision
// 0, unless it takes over the inode of a locked file whose object was deleted.
type CreateRequest struct {
	ID         model.RequestID
	Location   model.Location
	Kind       model.Kind
	Attributes model.Attributes
	// Exclusive makes an existing file an error. It is implied for other kinds.
	Exclusive     bool
	SymlinkTarget string
	// Resumable lets SaveRequest.Resume restore a file whose lease ended before its first save. It is
	// false for O_EXCL, where the name can serve as a lock.
	Resumable bool
	User      model.User
	LastRead  LastRead
	// RestoresDirectory says that Attributes are those of a former directory at Location, so root squashing keeps their
	// owner.
	RestoresDirectory bool
	// CallID, unless 0, identifies the request of an NFS host that has caused this one: see Inventory.AppliedCalls.
	CallID uint64
	// FormerDirectory, unless 0, is the directory of RestoresDirectory. Its last permissions replace those of Attributes.
	FormerDirectory model.InodeID
}

// SaveRequest publishes the changes that a handle made to revision Base.
//
// The new content is the first Retained bytes of the base, overlaid with Writes and extended with
// zeros to Size. Retained is the base's size unless the handle truncated below it.
type SaveRequest struct {
	ID       model.RequestID
	File     model.FileRef
	Base     model.Revision
	BaseSize uint64
	Retained uint64
	Size     uint64
	// Writes are inline (at most model.MaxInlineBytes in total) or chunk extents. If the file
	// already holds too many inline bytes, the save fails with status.TooLarge and the host sends
	// it again, under a new ID, with chunk extents only.
	Writes     model.Extents
	ModifyTime int64
	// Append marks writes of an O_APPEND handle, all at or after BaseSize. They move to the end of
	// a newer revision.
	Append bool
	// Locked marks writes of a lock holder. They merge with other holders' writes to disjoint ranges.
	Locked bool
	// Unlock, if set, is an unlock or downgrade of File that applies atomically after the save.
	Unlock *model.Lock
	// BaseSnapshot is sent only after status.BaseRequired, under a new ID, to build the conflict copy.
	// If the file's directory is gone too, the save fails with status.Stale and the host sends it
	// again with an existing directory as File.Location.Directory.
	BaseSnapshot *model.Snapshot
	// Mask selects the Attributes that change with the content.
	Mask       AttributeMask
	Attributes model.Attributes
	// Provisional makes a bare create or truncate durable without publishing it. The gateway
	// publishes it if the lease ends before the content changes again. Writes must be empty.
	Provisional bool
	// Abandon says that the host will not save: its create or Provisional save is settled as if the lease had ended.
	Abandon bool
	// MayStayOpen says that the close behind a Provisional save may not be the last one. The save is
	// then discarded if the lease ends while the host holds a lock. With Stage, lookups wait for the close.
	MayStayOpen bool
	// Resume, if not 0, publishes nothing. It moves a never-saved file from that ended lease to the one of ID.
	Resume model.LeaseEpoch
	// Unfinished marks the writes of a killed process, which become a conflict copy.
	Unfinished bool
	LastRead   LastRead
	// AdvancesTime says that no program set ModifyTime. It is then raised above the file's if necessary.
	AdvancesTime bool
	User         model.User
	// GrantedWaiterID is the LockRequest.GrantedWaiterID of Unlock, or of the lock of Handover.
	GrantedWaiterID uint64
	// OpenTime, if set, does not follow the return of the handle's open. The first save of imported content needs it.
	OpenTime *model.ShardTime
	// Handover is only for the gateways' memory. It is in the log so that each replica can recognize the save.
	Handover *HandoverPlan
	// HasExclusiveName says that the process behind a MayStayOpen save, or an ancestor, has a never-saved
	// O_EXCL file. Such a name counts as a lock for this save only.
	HasExclusiveName bool
	// LacksBase says that the save is Unfinished because chunks of BaseSnapshot are gone.
	LacksBase bool
	// SurvivesRemoval makes the writes a conflict copy even if this host has removed File.
	SurvivesRemoval bool
	// Withdraw publishes nothing. It cancels the Provisional truncation of revision Base under the lease of ID.
	Withdraw bool
	// IgnoresForwarding follows status.Stale. It keeps the conflict copy in File.Location.Directory if File was renamed.
	IgnoresForwarding bool
	// LacksDirectory says that File.Location.Directory is the mount's root, because the file's directory cannot be
	// restored.
	LacksDirectory bool
	// ClearsPrivileges says that a process without CAP_FSETID has changed the content. See model.ClearPrivileges.
	ClearsPrivileges bool
	// OpenLocation, if set, is the name that the handle opened. It had File while its Stat.SeparationCount was
	// SeparationCount.
	OpenLocation    *model.Location
	SeparationCount uint32
	// RecordLockFiles lists the files on which the users of the handle hold an exclusive lock on a part, newest lock
	// first.
	RecordLockFiles []model.InodeID
	// OmitsEqualStores says that Writes has only the changed bytes of mapped pages. They merge only if
	// model.Stat.SharesRecordLock.
	OmitsEqualStores bool
	// BaseObject is sent with BaseSnapshot, and is a version that revision Base refers to, or nil. A conflict copy
	// inherits its metadata.
	BaseObject *model.ObjectRef
	// HasInexactBase says that the changes apply to other bytes than those of revision Base.
	HasInexactBase bool
	// IncompleteRead is only in the logs of cluster version 3.
	IncompleteRead *ReadPosition
	// ExtendedChanges apply to the inode that receives the save. One that fails is omitted.
	ExtendedChanges []AttributeChange
	// IsRewrite marks the first save of a handle that was opened with O_TRUNC.
	IsRewrite bool
	// GuardFiles lists up to model.MaxGuardCount other files on which the writer held or had inherited an exclusive
	// lock, and model.UnlistedGuard if there were more.
	GuardFiles []model.InodeID
	// DraftID, if not 0, names the handle's staged draft, and is unique within the lease. A save that succeeds deletes
	// that draft. With Withdraw, or with Abandon, the request only deletes the draft, or makes it a conflict copy.
	DraftID uint64
	// Stage makes the changes durable as the draft DraftID, in place of its former content, and publishes nothing.
	// It needs BaseSnapshot unless Retained is 0. The draft becomes a conflict copy if the lease ends.
	Stage bool
	// OnlyRetains follows the removal of File by another process of this host, whose handles go on sharing it. Writes
	// and Size become a retained copy of File.Location, with the attributes of BaseSnapshot. Retained is 0.
	OnlyRetains bool
	// OverwriteID, if not 0, is the ID of an UnsavedOverwrite of this host, and OwnsOverwrite says that the save has its
	// changes. Otherwise the save stands for it only if it keeps none of the overwritten bytes. With Withdraw, both
	// say that no save will have them.
	OverwriteID   uint64
	OwnsOverwrite bool
	// PreviousAttributes, if set, limits Mask to the attributes that File still has. See CreatorPriority.
	PreviousAttributes *model.Attributes
	// FormerDirectories are set with OnlyRetains and LacksDirectory. They led from the mount's root to the file.
	FormerDirectories []string
	// HasReadWriteOpen says, with Stage, that User had the file open for reading and writing on its NFS host. No command
	// reads it, and it is false in cluster version 4.
	HasReadWriteOpen bool
}

// IsDraftOnly reports whether r changes its staged draft and not the file.
func (r *SaveRequest) IsDraftOnly() bool {
	return r.DraftID != 0 && (r.Stage || r.Withdraw || r.Abandon)
}

// LastRead describes what the calling process last read under the name that it changes.
type LastRead struct {
	Exists      bool
	ImportIndex uint64
	// PathImportIndex is the ImportIndex of its last read at the same path, in any directory that had that path, or nil.
	PathImportIndex *uint64
	// Inode, if not 0, has or had the name, and Revision is what the process last read of it under any name.
	Inode    model.InodeID
	Revision model.Revision
	// MayBeForgotten says that the host's bounded table can have dropped a read of this name by the process.
	MayBeForgotten bool
	// Known is the newest revision of the file at the name whose bytes the process cannot lose unknowingly: it has read
	// that revision, or has saved it while the host had no other open of the file. Its Inode is 0 if there is none.
	Known FileRevision
	// LockedInode is the file at the name if the process has locked it, or 0.
	LockedInode model.InodeID
	// IsUnproven says that a save replaces appended bytes which the host cannot prove that the process has read. The
	// replaced revision becomes a retained copy.
	IsUnproven bool
}

// AttributeMask selects fields of model.Attributes.
type AttributeMask uint8

// The bits of AttributeMask.
const (
	SetMode AttributeMask = 1 << iota
	SetUID
	SetGID
	SetModifyTime
	SetAccessTime
)

// AttributeChange sets or removes an extended attribute. MustCreate fails with
// status.AlreadyExists; Remove and MustReplace fail with status.NotFound.
type AttributeChange struct {
	Attribute   model.ExtendedAttribute
	Remove      bool
	MustCreate  bool
	MustReplace bool
	// Expected, if set in SaveRequest.ExtendedChanges, is what the file had under that name when the program made the
	// change. It has no Name for an absent attribute. The change reaches the file only if it still has that.
	Expected *model.ExtendedAttribute
}

// SetAttributesRequest changes the fields of Attributes that Mask selects.
type SetAttributesRequest struct {
	ID         model.RequestID
	File       model.FileRef
	Mask       AttributeMask
	Attributes model.Attributes
	Extended   *AttributeChange
	User       model.User
	// RequiredOwner, if not 0, makes the request fail with status.PermissionDenied unless that user owns the file.
	RequiredOwner model.User
	// PathImportIndex, if set, changes no attribute. It is the LastRead.PathImportIndex of the path that a directory
	// rename will give File.
	PathImportIndex *uint64
	// ClearsPrivileges replaces Attributes.Mode, which can be outdated, with model.ClearPrivileges of the current mode.
	ClearsPrivileges bool
	// SavedRevision, if not 0, is the last save of the calling handle. If an import has made that a conflict copy,
	// the request changes the copy, with OutcomeConflict, or nothing if that is gone, with OutcomeUnlinked.
	SavedRevision model.Revision
	// Overwrite, if set, makes a new owner, a new group and the added bits of a mode wait for its publication.
	Overwrite *UnsavedOverwrite
	// PreviousAttributes is that of SaveRequest. IsCreator says that the host has the handle that has created File.
	PreviousAttributes *model.Attributes
	IsCreator          bool
	// OnlyRestricts keeps Attributes.Mode from adding a bit to the mode of File.
	OnlyRestricts bool
}

// UnsavedOverwrite describes a handle that has truncated or overwritten revision Base, first at offset RetainedSize.
type UnsavedOverwrite struct {
	// ID is random and not 0.
	ID           uint64
	Base         model.Revision
	RetainedSize uint64
	// Epoch is the lease of the handle, or 0 for that of the request.
	Epoch model.LeaseEpoch
	// IsForeign means that the change comes from another program than the one that writes through the handle.
	IsForeign bool
}

// RemoveRequest removes a name.
type RemoveRequest struct {
	ID          model.RequestID
	Location    model.Location
	IsDirectory bool
	// Rotated is only in the logs of cluster versions up to 3.
	Rotated *ReadPosition
	User    model.User
	// KeepsOwnSaves is the SaveRequest.SurvivesRemoval of cluster version 2, for all later saves of the host.
	KeepsOwnSaves bool
	// RequiresExport makes the request fail with status.WouldBlock if the bucket lacks a change of the file.
	RequiresExport bool
	// RequiredOwner is that of SetAttributesRequest, for a sticky directory.
	RequiredOwner model.User
	// These two are only in the logs of cluster version 3.
	IncompleteRead *ReadPosition
	EarlierRotated *ReadPosition
	// LastRead omits the reads that the host only suspects. An object write that follows it is kept as a conflict copy.
	LastRead LastRead
	// CallID is that of CreateRequest.
	CallID uint64
	// MayBeReplaced says that an NFS host can be about to rename a file onto the name. No command has it.
	MayBeReplaced bool
}

// ReadPosition says that a host has read the first Size bytes of Revision, or of an extension of it.
type ReadPosition struct {
	Inode    model.InodeID
	Revision model.Revision
	Size     uint64
}

// RenameRequest moves the entry at Source to Target.
type RenameRequest struct {
	ID        model.RequestID
	Source    model.Location
	Target    model.Location
	NoReplace bool
	// LastRead and EarlierImport are those of Target.
	LastRead      LastRead
	EarlierImport EarlierImport
	User          model.User
	// RequiresExport is that of RemoveRequest, for the file at Target.
	RequiresExport bool
	// These are RemoveRequest.RequiredOwner for the entries at Source and Target.
	RequiredSourceOwner model.User
	RequiredTargetOwner model.User
	// HasUnreportedReads is only in the logs of cluster version 3. It means
	// that the process can have read any path below Target, before every object write.
	HasUnreportedReads bool
	// IncompleteRead is only in the logs of cluster version 3.
	IncompleteRead *ReadPosition
	// CheckID is the EarlyCheckRequest.ID of Source, or 0.
	CheckID uint64
	// CallID is that of CreateRequest.
	CallID uint64
	// ImportedDirectory is the inode at Source, if PollImport has just completed for it. Otherwise it is 0.
	ImportedDirectory model.InodeID
}

// EarlierImport states that the host had seen the object write ImportIndex before it created Inode.
type EarlierImport struct {
	Inode       model.InodeID
	ImportIndex uint64
	// IndexBeforeCall, if not 0, is an object write that the host had seen before the rename call began.
	IndexBeforeCall uint64
}

// LockRequest changes the locks of one owner. The gateway sets Lock.Epoch from ID.
type LockRequest struct {
	ID   model.RequestID
	File model.FileRef
	Lock model.Lock
	// WaiterID, if not 0, queues a request that conflicts. It is unique within the lease.
	WaiterID uint64
	// Cancel withdraws the request with WaiterID. If that was granted first, the reply says so.
	// The reply to a concurrent AwaitLock is then meaningless.
	Cancel bool
	// KnownRevision is the revision whose extents the host has.
	KnownRevision model.Revision
	// GrantedWaiterID is the WaiterID of the owner's last early grant.
	GrantedWaiterID uint64
	// IsFinal lets the gateway grant the lock to a waiter before this unlock of every byte commits. The
	// owner has no other request in flight, and makes none until this one has applied.
	IsFinal bool
	// Handover is the plan that a final unlock ends, or nil.
	Handover *HandoverPlan
	// HandoverAddress, if not empty, is the UDP address at which the host of an AwaitLock receives a HandoverSecret.
	HandoverAddress string
}
