package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:replace keytable.Writer with:uint8
//msgp:replace protocol.AttributeMask with:uint8
//msgp:vartuple EntryHeader Entry Stamp WrittenRange Provisional Conflict Displacement Directory Forward RemovedTail
//msgp:vartuple LeaseRecord
//msgp:vartuple Predecessor PredecessorTransfer
//msgp:replace statemachine.ShardID with:uint32

// EntryState says whether an entry can be used.
type EntryState uint8

// The entry states.
const (
	EntryLive EntryState = iota
	// EntryBusy marks the subject of an unfinished rename or rmdir. Nothing else may change it.
	EntryBusy
	// EntryHidden keeps a locked inode with its name after the object was deleted, or a suspended one.
	EntryHidden
)

// EntryHeader decodes the first fields of an Entry.
type EntryHeader struct {
	Stat          model.Stat
	State         EntryState
	NeedsMetadata bool
}

// Entry is a name and its inode.
type Entry struct {
	Stat  model.Stat
	State EntryState
	// NeedsMetadata marks an entry from a listing, whose kind and attributes are still defaults.
	NeedsMetadata bool
	// Invariant: the entry holds one reference to each distinct chunk; setExtents keeps it so.
	Extents model.Extents
	// Change counts the file-side changes of content and attributes, which need an export.
	Change uint64
	// Unsaved marks a created file before its first save, a FIFO or a socket. It is not exported.
	Unsaved            bool
	Provisional        *Provisional
	Conflict           *Conflict
	ExtendedAttributes []model.ExtendedAttribute
	// Invariant: Written lists every byte range that changed after revision MergeFloor, oldest first.
	MergeFloor model.Revision
	Written    []WrittenRange
	// Creator is the lease that created the file, if that preceded StartRounds. See race_replay.go.
	Creator model.LeaseEpoch
	// Began is when the writer of the content began. It is nil for the content of an object write.
	Began *Stamp
	// Imported is set while the content is the last object write of the name.
	Imported    *Stamp
	RenameCount uint64
	Sync        EntrySync
	Displaced   *Displacement
	// The revisions after TruncationBase, up to TruncationRevision, changed the size and wrote no byte.
	TruncationBase     model.Revision
	TruncationRevision model.Revision
	// TouchTime is that of the last Touch or utimes call that set the times of a directory.
	TouchTime int64
	// Superseded is the last object write of the name, once Imported is nil. Until then it is the ObjectWrite.Vacated of
	// the import.
	Superseded *ObjectWrite
	// HasSeparateExtents means that the stored record lacks its long list of extents, which LoadEntry adds.
	HasSeparateExtents bool
	// FirstStamp, if set, is that of the import that the content is or was edited from. Unlike Imported, it moves with the
	// inode.
	FirstStamp *Stamp
	// FormerInode is the last locked inode from which SeparateName has taken this name, or 0. See link_locks.go.
	FormerInode model.InodeID
	// MovedObject identifies the version in another directory that the content last referred to. Open handles can still
	// need it.
	MovedObject uint64
	// FirstMove is the first rename or link of content that an object client wrote. See first_move.go.
	FirstMove *Stamp
	// Writer is that of the import that the content is or was edited from. If it can be a gateway, the true Began is
	// unknown.
	Writer keytable.Writer
	// Predecessors are the versions that await the export of this inode. See predecessors.go.
	Predecessors []Predecessor
	// FormerNameRevision is the newest revision that was written through a handle that opened another name, or 0.
	FormerNameRevision model.Revision
	// FormerOrigins has the newest first. See former_origins.go.
	FormerOrigins []FormerOrigins
	// EarlierInodes lists the locked inodes that had the name before FormerInode.
	EarlierInodes []model.InodeID
	// IsEditOfImport means that each revision since the last import that changed bytes has kept some bytes of the previous
	// one.
	IsEditOfImport bool
	// SaveTime is that of the last change of the content by a file program. It is nil for an object write.
	SaveTime *model.ShardTime
	// MovedImport is the version of the last import, from when the inode leaves that name until no byte of it remains.
	MovedImport *model.ObjectRef
	// PendingPermissions is nil unless a change of permissions waits for a save. See pending_permissions.go.
	PendingPermissions *PendingPermissions
	// PendingDelivery is set in a marker until its directory's entry has answered it. See marker_delivery.go.
	PendingDelivery *Metadata
	// ForeignChanges selects the attributes that other hosts than its creator have set before the first save of a file.
	ForeignChanges protocol.AttributeMask
	// SquashedReadLimit exceeds each revision that other users than root could read, once they no longer can.
	SquashedReadLimit model.Revision
	// CopyStamp is that of the last import that counts as a copy in place although its ETag differs, or nil. Its bytes
	// can be new, so its race window starts then.
	CopyStamp *Stamp
	// LastChown is nil unless a file program has set the owner of a saved file.
	LastChown *Chown
	// WasRead means, in a directory that needs metadata again, that keys can have inherited its present permissions.
	WasRead bool
	// InheritanceTime, if not 0, is when an import gave the entry the permissions of its directory.
	InheritanceTime int64

	location model.Location
	// stored is that of the record in the state, or zero.
	stored visibleState
	// lacksExtents means that separate extents were not loaded, so PutEntry leaves them as they are.
	lacksExtents bool
	entryIndexes `msg:"-"`
}

// Predecessor is a released version whose successor is Revision of an entry.
type Predecessor struct {
	Key      string
	Version  model.VersionID
	Revision model.Revision
}

// PredecessorTransfer takes Predecessor to File, or to the inode that has replaced it.
type PredecessorTransfer struct {
	File         model.FileRef
	Predecessor  Predecessor
	ForwardCount uint8
}

// Stamp is the logical time of a command.
type Stamp struct {
	Shard statemachine.ShardID
	Index uint64
	// Time and Generation are set only while Round is 0.
	Time       int64
	Generation uint64
	Term       uint64
	Uptime     int64
	Round      uint64
	// Age is a lower bound of the time by which an object write preceded its import.
	Age time.Duration
	// Inode is set for an import, and distinguishes the imports of one command.
	Inode model.InodeID
	// Owner is that of the imported file. Only EncodeImportStamp sets it.
	Owner model.User
	// MaxAge is the upper bound that corresponds to Age, by the store's clock.
	MaxAge time.Duration
	// OriginalInode is the Inode at the import, if a rename that lost has changed that since. Otherwise it is 0.
	OriginalInode model.InodeID
	// MinAge is the Age of an import into a listed directory. It only orders the write against a temporary file, so a
	// wrong clock can turn a conflict copy into a retained one, but cannot end the race window.
	MinAge time.Duration
}

// WrittenRange is a range that a lock holder's save changed.
type WrittenRange struct {
	Start    uint64
	End      uint64
	Revision model.Revision
}

// Provisional says what happens to an entry if the lease Epoch ends before its content changes:
// with Publish it is cut to Retained bytes and extended to Size, and otherwise it loses its name.
type Provisional struct {
	Epoch    model.LeaseEpoch
	Publish  bool
	Retained uint64
	Size     uint64
	// Time is when the descriptor was closed, in Unix nanoseconds.
	Time int64
	// Resumable and MayStayOpen are those of the create and the save.
	Resumable   bool
	MayStayOpen bool
	User        model.User
	// HasExclusiveName is that of the save.
	HasExclusiveName bool
	// LastRead is that of a save that truncates, or nil.
	LastRead *protocol.LastRead
}

// Conflict records why a conflict copy exists.
type Conflict struct {
	OriginalPath string
	Host         string
	Cause        string
	Time         int64
}

// Displacement says that an import moved Revision of an inode to the conflict copy Copy.
type Displacement struct {
	Revision model.Revision
	Copy     model.FileRef
	// Import is set if Revision is an object write.
	Import *Stamp
}

// Directory is the record that a directory has on its home shard, beside its entries.
type Directory struct {
	ID model.InodeID
	// Location is where the directory's own entry is.
	Location model.Location
	// Prefix is the key prefix that the directory was last walked under.
	Prefix string
	// Listed means that every key under Prefix is imported, so that an absent name does not exist.
	Listed bool
	// KeyLimit is the longest key, in bytes, below the prefix that the gateway serves.
	KeyLimit int
	// TouchTime is the time of the last change of the entries. It increases with each one.
	TouchTime int64
	// SuffixBound bounds the length of any descendant's key after Prefix. It lags by the delivery
	// of a lazy message per level, and never shrinks.
	SuffixBound int
	// RenameCount is that of the entry at Location.
	RenameCount uint64
	Sync        DirectorySync
	// AwaitsConfirmation is set while a Touch with NeedsConfirmation is unanswered.
	AwaitsConfirmation bool
	Correction         *Correction
	// ListingMarker is the key after which an unfinished first listing continues.
	ListingMarker string
	// HasDeletedMarker means that a first listing or lookup has found a delete marker as the current version of Prefix.
	HasDeletedMarker bool
}

// RemovalReason says why an inode is no longer at a location.
type RemovalReason uint8

// The removal reasons. An inode without a forwarding record counts as RemovalDeleted, which loses no save.
const (
	RemovalDeleted  RemovalReason = iota // by an object client
	RemovalUnlinked                      // by a file program
	RemovalRenamed
)

// Forward tells open handles where an inode went.
type Forward struct {
	RemovalReason RemovalReason
	// Location and RenameCount are those after a rename.
	Location    model.Location
	RenameCount uint64
	// Displaced is that of a deleted entry.
	Displaced *Displacement
	// Remover is the lease under which a file program removed the inode, or 0.
	Remover model.LeaseEpoch
	// Replacer is the inode that a file program renamed over this one, or 0.
	Replacer model.InodeID
	// Tail is nil unless the last save before the removal only appended.
	Tail *RemovedTail
	// ReplacerLocation is the name that Replacer took.
	ReplacerLocation *model.Location
	// SeparationCount is that of the inode when its last name was unlinked.
	SeparationCount uint32
}

// RemovedTail is the end of a removed file.
type RemovedTail struct {
	// Key is that of the file's last name.
	Key string
	// Snapshot has the last revision, without the extents before some offset.
	Snapshot model.Snapshot
}

// LeaseRecord is a host lease as each shard knows it.
type LeaseRecord struct {
	Epoch    model.LeaseEpoch
	Host     string
	Duration time.Duration
	Fenced   bool
	// ConfirmedShards counts, on the lease's home, the shards that have fenced it.
	ConfirmedShards int
	// HasDeadlines is false for a lease of an earlier version, whose locks only its home can free.
	HasDeadlines bool
	// IsFenceLocal means that this shard has fenced the lease because its locks here expired, and
	// that the fence of the home has not arrived.
	IsFenceLocal bool
	// HeldLock means that the lease held a lock on this shard when it was fenced
	// here. On its home, and once it is retired, it covers the other shards too.
	HeldLock bool
	// HeldName is HeldLock for the name of a never-saved O_EXCL file.
	HeldName bool
	// RefusesRenewals is set on the lease's home by RefuseRenewals.
	RefusesRenewals bool
	// AdoptionCount is that of protocol.Lease.
	AdoptionCount uint32
	// IsClaimed means that the lease is that of an NFS host.
	IsClaimed bool
}
