package keytable

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Version Record Mark Intent Delivery History Deletion AbandonedWrite ExportedSave LastImport
//msgp:vartuple Owner DisplacedVersion FormerSave

// Version is an object version without its key. The zero Version means that the key is absent.
type Version struct {
	ID   model.VersionID
	ETag string
	Size uint64
}

// Record is the state of one key.
type Record struct {
	// Base is the version that was last delivered to the namespace or exported from it.
	Base Version
	// Sequence counts the changes of Base, Intent and Delivery.
	Sequence uint64
	// Invariant: unless Released is set, an inode refers to Base or its Release is in transit.
	Released bool
	Mark     *Mark
	// Invariant: at most one of Intent and Delivery is set, and no other transition starts meanwhile.
	Intent   *Intent
	Delivery *Delivery
	// History is nil until the gateway writes the key.
	History *History
	// Generation is the generation in which the record last became a tombstone.
	Generation uint64
	// Abandoned lists the writes that were not seen to take effect, and so still can.
	Abandoned []AbandonedWrite
	// Late is an abandoned write that has become current. The namespace never sees it.
	// Invariant: a record with Late has a Mark, or awaits the Release of Base.
	Late *Version
	// Save is set if Base has bytes that a file program saved or moved to the key.
	Save *ExportedSave
	// LastImport is nil if this record has had no import. tableLastImport can have that of an earlier one.
	LastImport *LastImport
	// IsUnlinked means that an unlink or rmdir released Base.
	IsUnlinked bool
	// Owner is that of the Notice that released Base.
	Owner *Owner
	// Displaced lists the versions that can have a pointer in the bucket.
	Displaced []DisplacedVersion
	// Successor is that of Base.
	Successor SuccessorState
	// HasRecentWrite means that the last write was abandoned within its lifetime, so the next one waits as for an Intent.
	HasRecentWrite bool
	// FormerSave is set from a recovery until the key's next import or export.
	FormerSave *FormerSave
	// IsBaseCopied means that Base was the Copied of a Notice. It stays current while the store cannot copy it.
	IsBaseCopied bool
}

// FormerSave is an exported save whose entry a recovery has discarded. A write can still replace it within its race
// window.
type FormerSave struct {
	Version Version
	Save    ExportedSave
}

// SuccessorState says whether the bucket has the content that follows a released version.
type SuccessorState uint8

// The successor states. A version only advances through them.
const (
	SuccessorUnknown SuccessorState = iota
	SuccessorAwaited
	SuccessorStored
)

// DisplacedVersion is a base that an export began to replace before its inode released it.
type DisplacedVersion struct {
	ID model.VersionID
	// Invariant: if IsReleased is set, the record has a Mark.
	IsReleased bool
}

// Owner is the inode that has the content of a version. Change and Revision are those of that content, or 0 if unknown.
type Owner struct {
	Inode    model.InodeID
	Change   uint64
	Revision model.Revision
}

// LastImport is the last object write of a key. It outlives exports, and the deletes of the gateway.
type LastImport struct {
	// Stamp is that of the Import. It is empty if the object was empty, was deleted by an object client, or has a conflict
	// copy.
	Stamp []byte
	// Version is not stored while it is the ID of Record.Base.
	Version model.VersionID
	// Generation is set only in rows of cluster versions 1 and 2.
	Generation uint64
	// IsDetached means that the key has since had a file whose name lacked Stamp, so that its readers did not learn
	// Stamp's index.
	IsDetached bool
}

// Mark says that the key may differ from the entry at its path.
type Mark struct {
	// Count distinguishes a mark from the one that a worker read before it examined the entry.
	Count uint64
	Class Class
	// Directory holds the entry that changed last. It is 0 after only releases and directory moves.
	Directory model.InodeID
	// Time is when the oldest unexported change was marked, in Unix nanoseconds, or 0 if that is
	// unknown. NextTime replaces it after a write that missed later changes. They serve reports only.
	Time, NextTime int64
	// Term and Uptime are those of the last notice. Only the replay of cluster versions 1 and 2 reads them.
	Term   uint64
	Uptime int64
	// MayHaveDirectoryRecord keeps the mark of a marker's key beyond its write, until a Transition clears it.
	MayHaveDirectoryRecord bool
	// RecordedCount is the Count for which the directory record was last made current, or 0.
	RecordedCount uint64
	// RecordedMarker is the inode that the key had then, or 0.
	RecordedMarker model.InodeID
}

// Class selects the share of capacity that a mark uses.
type Class uint8

// The classes.
const (
	ClassOrdinary Class = iota
	ClassMove
	ClassCount
)

// Intent is a bucket write that may have been sent.
type Intent struct {
	// ID is the export id in the metadata of the new version. It is empty for a delete.
	ID        string
	MarkCount uint64
	File      model.FileRef
	Change    uint64
	Revision  model.Revision
	Size      uint64
	// Nonce identifies the attempt, whichever leader made it.
	Nonce uint64
	// RemainingWait, if not 0, bounds how much longer the write can take effect. So the wait does not
	// start again with each leader.
	RemainingWait time.Duration
	// Save is set if the write carries a save. The key table sets its fields.
	Save *ExportedSave
	// DetachesImport makes the write set LastImport.IsDetached.
	DetachesImport bool
	// DisplacesBase means that another inode than File can still refer to the base.
	DisplacesBase bool
	// ReturnedVersion is a DisplacedVersion whose inode is File, or empty. The write releases it.
	ReturnedVersion model.VersionID
}

// Delivery is an Import that the namespace has not answered.
type Delivery struct {
	Version    Version
	IsRecovery bool
	// Released records a Release of Version that arrived before the answer, from a third shard.
	Released bool
	// IsUnseen means ImportUnseen.
	IsUnseen bool
	// KeepsSave means that Version has the bytes of Record.Save, which has no conflict copy.
	KeepsSave bool
	// IsUnlinked and Owner are those of the Notice that set Released.
	IsUnlinked bool
	Owner      *Owner
	Successor  SuccessorState
}

// History is what the audit needs to know about a key that the gateway wrote. Versions are hashed,
// and each list keeps only its newest elements.
type History struct {
	// Inode and Change identify the content of Base, if the gateway exported it.
	Inode  model.InodeID
	Change uint64
	// Superseded lists former values of Base.
	Superseded []uint64
	// Recovered lists the shadowed versions that were delivered to the namespace, and those that a late write can hide.
	Recovered []uint64
	Deletions []Deletion
}

// Deletion is a delete marker that the gateway created, and the version that it meant to delete.
type Deletion struct {
	Marker   uint64
	Replaced uint64
	// IsInferred means that an object client can have created the marker instead.
	IsInferred bool
	// Generation is that of the delete, or of the last upload of the key that was seen in progress.
	Generation uint64
	// FollowsGap means that the list has dropped the deletion before this one to stay within its bound.
	FollowsGap bool
}

// AbandonedWrite is a write that the key no longer waits for.
type AbandonedWrite struct {
	Nonce uint64
	// DeletedETag is the condition of a delete. It is empty for other writes.
	DeletedETag string
	// Size is that of the body. It is nil for a delete, and in a record of cluster version 2.
	Size *uint64
	// DeletedVersion is the hash of the version that the first delete with DeletedETag meant to delete, or 0.
	DeletedVersion uint64
	// ExpiryGeneration is set for a delete that the history did not show. Until then, a store that ignores the condition
	// is assumed to be able to apply it to any version.
	ExpiryGeneration uint64
}

// ExportedSave says when the bytes of a save became visible at a key, so that an object write that can
// have begun earlier is recognized.
type ExportedSave struct {
	// FirstVersion and Delay are set only in records of cluster versions 1 and 2, and are not read.
	FirstVersion model.VersionID
	Delay        time.Duration
	// Term and Uptime are a time at which the export was already visible.
	Term   uint64
	Uptime int64
	// Nonce is that of the last export of the bytes.
	Nonce uint64
	// ConfirmedAge, NextAge and DueUptime are set only in records of cluster version 3. See confirmation_replay.go.
	ConfirmedAge time.Duration
	// StoreTime, unless it is 0, is a time of the store's clock at which the export had been visible for ConfirmedAge.
	StoreTime int64
	NextAge   time.Duration
	DueUptime int64
	// MayOverlapUpload means that the export was a multipart upload, and that one of an object client can have begun
	// during it.
	MayOverlapUpload bool
}
