package keytable

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BuriedChange
//msgp:vartuple KeyQuery RecordReply Transition LateWrite Outcome TransitionBatch TransitionResults Import ImportBatch
//msgp:vartuple ImportResult ImportResults Export ExportBatch Notice NoticeBatch MarkQuery KeyList RangeQuery KeyVersion
//msgp:vartuple RangeReply Reclamation PrefixPage Statistics SkippedVersions DirectWrite ShadowedMarker
//msgp:vartuple DirectoryRecordStep
//msgp:replace statemachine.ShardID with:uint32
//msgp:replace protocol.AttributeMask with:uint8
//msgp:replace Class with:uint8

// KeyQuery is the request of GetRecord.
type KeyQuery struct{ Key string }

// RecordReply is the response of GetRecord. A key without a record has the zero Record.
type RecordReply struct {
	Record     Record
	Generation uint64
}

// Transition is one step of a key. It applies only if the record still has Sequence and no
// tombstone newer than Generation has been reclaimed, so a repeated or late step has no effect.
// At most one of the other fields is set. With none, the step renews a tombstone.
type Transition struct {
	Key        string
	Sequence   uint64
	Generation uint64
	// Import delivers an observation of the bucket.
	Import *Import
	// Intent announces a write, and Outcome ends it.
	Intent  *Intent
	Outcome *Outcome
	// ClearMark is the Count of a mark that needs no write.
	ClearMark uint64
	LateWrite *LateWrite
	// HasUpload says that a multipart upload of the key is in progress. It renews the tombstone and the
	// deletions, whatever the Sequence.
	HasUpload bool
	// RemovedPointer is a DisplacedVersion that no longer has a pointer.
	RemovedPointer model.VersionID
	// EndsFormerSave says that Record.FormerSave needs no further copy.
	EndsFormerSave bool
	// DirectoryRecord applies even while the record has an Intent.
	DirectoryRecord *DirectoryRecordStep
}

// DirectoryRecordStep precedes and follows the write of the directory record for the key of a marker.
type DirectoryRecordStep struct {
	// MarkCount and Marker become Mark.RecordedCount and Mark.RecordedMarker. They are 0 before the write.
	MarkCount uint64
	Marker    model.InodeID
}

// LateWrite says that Version, which is current, is the AbandonedWrite with Nonce.
type LateWrite struct {
	Nonce   uint64
	Version Version
}

// Outcome is the result of the write that an Intent announced.
type Outcome struct {
	Applied bool
	// Version is the new version. For a delete only its ID is set, to that of the delete marker.
	Version Version
	// CandidateMarkers replaces Version for a delete whose reply was lost.
	CandidateMarkers []model.VersionID
	// Nonce is that of the Intent.
	Nonce uint64
	// RemainingWait, if not 0, means that the outcome is still unknown. It updates the Intent.
	RemainingWait time.Duration
	// IsAbandoned means that the write can still take effect.
	IsAbandoned bool
	// IsPremature sets Record.HasRecentWrite.
	IsPremature bool
	// HasOverriddenDelete means that the key was deleted when the write passed its If-Match.
	HasOverriddenDelete bool
	// StoreTime becomes ExportedSave.StoreTime.
	StoreTime int64
}

// TransitionBatch is the request of Apply. Its keys are distinct.
type TransitionBatch struct{ Transitions []Transition }

// TransitionResults says which transitions applied.
type TransitionResults struct{ Applied []bool }

// ImportMode says how an Import was observed.
type ImportMode uint8

// The import modes.
const (
	// ImportCurrent is the result of a HEAD request.
	ImportCurrent ImportMode = iota
	// ImportAnnounced is ImportCurrent for a key that only events have named. In an unlisted directory,
	// its first lookup must still ask whether a directory has its name.
	ImportAnnounced
	// ImportListed comes from the first listing of a directory. Its kind and attributes are defaults.
	ImportListed
	// ImportShadowed is a version that a gateway write replaced unknowingly. It becomes a conflict copy.
	ImportShadowed
	// ImportRestored is a version that a gateway delete removed unknowingly. It gets its name back
	// if that is free.
	ImportRestored
	// ImportTrusted comes from the event of a new key, without a HEAD. Its kind and attributes are defaults.
	ImportTrusted
	// ImportUnseen is the LastImport of a key whose file began before it. It becomes a conflict copy.
	ImportUnseen
)

// Writer says which side wrote an imported version. A recovery or a new cluster imports earlier exports.
type Writer uint8

// The writers.
const (
	WriterObjectClient Writer = iota
	// WriterUnknown has the metadata of an export, which an object client can have copied.
	WriterUnknown
	WriterGateway
)

// Import delivers a version, or the absence of a key, to the entry at the key's path.
type Import struct {
	// Key is set by the key table.
	Key string
	// Directory is the directory of the key's prefix. It is 0 if neither that nor the key exists.
	Directory  model.InodeID
	Mode       ImportMode
	Version    Version
	Kind       model.Kind
	Attributes model.Attributes
	// WriteTime is when the version was written, on the bucket's clock.
	WriteTime int64
	// Previous is the base that Version follows. The key table sets it.
	Previous model.VersionID
	// Missing selects the Attributes that the object does not store. They have the values for a new key.
	Missing protocol.AttributeMask
	// NeedsMetadata says that those values depend on a directory whose permissions are not known yet.
	NeedsMetadata bool
	// IsRacing means that the change began before Previous, or can be a late delete of the gateway.
	IsRacing bool
	// RaceWindow is the time after Record.Save within which the key table sets MayBeRacing. It also does if
	// another leader dated the save.
	RaceWindow time.Duration
	// StoreTime is when the version was observed, on the bucket's clock, or 0.
	StoreTime int64
	// MayHavePredecessor means that Version can have replaced an object, even if Previous is empty.
	MayHavePredecessor bool
	// HasSameBytes means that Version can be a copy of Previous that changes only metadata.
	HasSameBytes bool
	// Stamp is a result of Namespace.ApplyImport: the encoded logical time at which a file received Version.
	Stamp []byte `msg:"-"`
	// IsUnreadable means that the store withholds the metadata of Version, so Missing says nothing about it.
	IsUnreadable bool
	// Writer is determined only if the key has no base.
	Writer Writer
	// HasSkippedPermissions means that Missing omits permissions that only an older version states, which no import has
	// read.
	HasSkippedPermissions bool
	// Skipped is set if versions that were found above Previous supply them.
	Skipped *SkippedVersions
	// FollowsDelete means that a delete marker lies between Previous and Version. It is determined only if Missing has a
	// permission.
	FollowsDelete bool
	// StoredPermissions, if set, are those that Version has without its older versions. An import whose file they would
	// expose is refused.
	StoredPermissions *model.Attributes
	// MayBeRacing means that nothing proves that the change began after Previous, an exported save, was visible. With
	// ImportShadowed or ImportUnseen, the version becomes a retained copy instead of a conflict copy.
	MayBeRacing bool
	// Shadowed is set for a marker with ImportShadowed.
	Shadowed *ShadowedMarker
	// HasDirectoryRecord means that a former cluster's directory record has restricted the Attributes of a marker.
	HasDirectoryRecord bool
	// GatewayWriteTime does not follow WriteTime, and is on the gateways' wall clock. It is 0 unless Version is a marker.
	GatewayWriteTime int64
	// RepeatedPermissions, if set, are those that Version states. Missing has those of them that it only repeats.
	RepeatedPermissions *model.Attributes
	// BuriedChange is set for a file with ImportShadowed whose version has changed only the permissions.
	BuriedChange *BuriedChange
	// HasPermissionRecord means that StoredPermissions are those of a record.
	HasPermissionRecord bool
	// HasFormerPermissions means that the Missing ones come from a time before the last change of the directory.
	HasFormerPermissions bool
}

// BuriedChange is an object client's change of permissions that an export has overwritten unknowingly.
type BuriedChange struct {
	// Base has the permissions of the version that the export meant to replace.
	Base model.Attributes
	// Mask selects the Attributes that differ from Base, and that no later object write has stated.
	Mask       protocol.AttributeMask
	Attributes model.Attributes
}

// ShadowedMarker has what the merge of an object client's marker with the export above it needs.
type ShadowedMarker struct {
	// Base has the permissions of the marker that the export meant to replace. It is nil if the history lacks that.
	Base *model.Attributes
	// Changed selects the permissions in which a later export differs from Base.
	Changed protocol.AttributeMask
}

// SkippedVersions describes the versions between the base of a key and an imported one.
type SkippedVersions struct {
	// Mask selects the permissions that they supply.
	Mask protocol.AttributeMask
	// Age is that of the oldest one, on the bucket's clock.
	Age time.Duration
	// MayPrecedeBase means that the base is no longer listed, or that one of them can be a late write of the gateway.
	MayPrecedeBase bool
}

// DirectWrite is a write of an operator's command to Key, which has no Intent. For a delete, Marker has hidden Deleted.
type DirectWrite struct {
	Key             string
	Marker, Deleted model.VersionID
	// Save, if set, follows the export of a save by a recovery.
	Save *FormerSave
}

// ImportBatch is the payload of the message that carries imports.
type ImportBatch struct {
	Source  statemachine.ShardID
	Imports []Import
}

// ImportResult is the namespace's answer to an Import. A refused import is observed again.
type ImportResult struct {
	Key      string
	Accepted bool
	// Stamp is that of the Import.
	Stamp []byte
}

// ImportResults is the payload of the answer to an ImportBatch.
type ImportResults struct{ Results []ImportResult }

// Export tells an inode that Object holds its Revision and the attributes of its Change.
type Export struct {
	File     model.FileRef
	Change   uint64
	Revision model.Revision
	Object   model.ObjectRef
	Class    Class
	// ForwardCount is the number of renames that File has followed.
	ForwardCount uint8
	// HasOverriddenDelete is that of the Outcome. The file then becomes a conflict copy.
	HasOverriddenDelete bool
}

// ExportBatch is the payload of the message that carries exports.
type ExportBatch struct{ Exports []Export }

// Notice marks a key. With Released it does so only if that version is the key's base.
type Notice struct {
	Key       string
	Class     Class
	Directory model.InodeID
	// Released is a version that no inode refers to any more.
	Released model.VersionID
	// IsPlaceholder says that the entry is a new empty file, which programs often remove or fill soon.
	IsPlaceholder bool
	// IsUnlinked says that an unlink or rmdir released the version, and not a rename.
	IsUnlinked bool
	// Owner is the inode that released the version, unless IsUnlinked is set.
	Owner *Owner
	// AwaitsSuccessor says that another Notice has Released as its Succeeded. Either can arrive first.
	AwaitsSuccessor bool
	// Succeeded is a version whose successor is in the bucket or was removed. The Notice then has no other field but Key.
	Succeeded model.VersionID
	// Corrected is a version whose event stated another ETag or size. The Notice then has no other field but Key.
	Corrected *Version
	// HasDirectoryRecord sets Mark.MayHaveDirectoryRecord.
	HasDirectoryRecord bool
	// Copied is a version whose bytes a new conflict copy or retained copy needs. The Notice then has no other field but
	// Key.
	Copied model.VersionID
}

// NoticeBatch is the payload of the message that carries notices.
type NoticeBatch struct{ Notices []Notice }

// MarkQuery asks for up to Limit marked keys of Class that sort after After.
type MarkQuery struct {
	Class Class
	After string
	Limit int
}

// KeyList is the response of ListMarks.
type KeyList struct {
	Keys []string
	// MarkTimes has the Mark.Time of each key, or 0 for ClassMove.
	MarkTimes []int64
}

// RangeQuery asks for up to Limit keys that are directly under Prefix, exist, and sort after After.
type RangeQuery struct {
	Prefix string
	After  string
	// Last, if set, is the greatest key to return.
	Last  string
	Limit int
}

// KeyVersion is a key and the id of its base.
type KeyVersion struct {
	Key     string
	Version model.VersionID
	// ETag is set only for the version "null", whose id does not identify its bytes.
	ETag string
}

// RangeReply is the response of ListBases.
type RangeReply struct{ Bases []KeyVersion }

// Reclamation is the request and the response of Reclaim.
type Reclamation struct {
	Generation uint64
	// After is the last key whose tombstone was examined. It is empty in the response if none remains.
	After string
}

// PrefixPage is the response of ListTombstonePrefixes.
type PrefixPage struct {
	Prefixes []string
	// Next is the After of the next page, or empty.
	Next string
}

// Statistics is the response of GetStatistics.
type Statistics struct {
	Generation uint64
	// MarkCounts is indexed by Class.
	MarkCounts [2]uint64
	// TickCount is set only by Tick.
	TickCount uint64
}
