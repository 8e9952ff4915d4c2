package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple EntrySync FormerFile DirectorySync PrefixOrder PrefixUpdate ExportSource DirectoryList
//msgp:vartuple Metadata DirectoryPage Vacancy
//msgp:vartuple DirectoryRecords UncheckedPrefix DirectoryMove FormerPath OriginalBase PermissionChange
//msgp:replace model.User with:uint32
//msgp:replace keytable.Writer with:uint8
//msgp:replace protocol.AttributeMask with:uint8

// EntrySync relates an inode to the bucket. It moves with the inode.
type EntrySync struct {
	// Host made the last file-side change.
	Host string
	// Source is the version that the inode was last imported from or exported to. Its key is not
	// deleted before the inode releases it.
	Source *model.ObjectRef
	// Change and Revision are the values that the entry had when it equalled Source.
	Change   uint64
	Revision model.Revision
	// Replaced is the version of the file that had this name before. The next export inherits its metadata.
	Replaced *model.ObjectRef
	// SourceIsFirstExtent replaces Source in a stored entry, which makes a clean one a third smaller.
	SourceIsFirstExtent bool
	// User made the last file-side change, on Host.
	User model.User
	// HasUnreadPredecessor means, in an entry that needs metadata, that an older version than Source can have its
	// permissions.
	HasUnreadPredecessor bool
	// ImportedSource is the imported Source of an entry that needs metadata, once a directory move has copied it.
	ImportedSource *model.ObjectRef
	// The next two keep a stream of imports from starving the first stat of an entry that NeedsMetadata.
	// InheritingImportCount counts the latest imports that stated no permission, and so changed none.
	InheritingImportCount uint64
	// HasStatedPermissions means that the last import stated them all.
	HasStatedPermissions bool
	// IsUnreadable means, in an entry that needs metadata, that the last attempt to read it failed.
	IsUnreadable bool
	// KeepsPermissions means, in an entry that needs metadata, that it has the permissions of the file that Source
	// replaced.
	KeepsPermissions bool
	// PathImportIndex is the protocol.LastRead.PathImportIndex of the process that gave the inode its path.
	PathImportIndex *uint64
	// HasImportCopy means that the moved write of the entry has a conflict copy.
	HasImportCopy bool
	// Move is the last rename of a directory's entry.
	Move *DirectoryMove
	// UncheckedRename is the last rename whose check for deletes failed. For a file its Prefix is the whole key.
	UncheckedRename *UncheckedPrefix
	// FormerSource is, in an entry that needs metadata, the unread version at another key that Source replaced during a
	// move.
	FormerSource *model.ObjectRef
	// Fallbacks are left by renames and replacements that had no export of their own. Of Replaced, these and Source, the
	// last one with metadata of an object client supplies it.
	Fallbacks []model.ObjectRef
	// OriginalKey is that of the name that a conflict copy has lost, until its export has inherited the metadata of that
	// name.
	OriginalKey string
	// OriginalBase is set with OriginalKey if the copy is a save, and describes the version that it was made from.
	OriginalBase *OriginalBase
	// FormerPaths are the last paths that the content of an object write has left with its directory, newest first.
	FormerPaths []FormerPath
	// PermissionChange is set by a chmod or chown, even to the present values, until an export of the inode states them.
	PermissionChange *PermissionChange
	// LinkedObject is, in a link that has no Source yet, the version whose key UncheckedRename names.
	LinkedObject *model.ObjectRef
	// HasMovedPredecessor means, in an entry that needs metadata, that a version below Source belongs to a file that
	// has left with its directory. Only a permission record can still have the permissions of that version.
	HasMovedPredecessor bool
	// ReplacedPermissions are those of the file that had the name before, until the inode is exported to that key.
	ReplacedPermissions *model.Attributes
	// IsFromEvent means, in an entry that needs metadata, that only an event has described Source. See unverified.go.
	IsFromEvent bool
	// DeliveryTime is that of the last Metadata that the entry of a directory has had from its marker.
	DeliveryTime int64
	// FormerPermissions are those that programs have changed in the entry of a directory, oldest first.
	FormerPermissions []FormerPermissions
	// TargetCheck is that of the call that gave the inode its key, or nil.
	TargetCheck *TargetCheck
}

// PermissionChange selects the permissions that file programs have set, the last one at Time.
type PermissionChange struct {
	Mask protocol.AttributeMask
	Time int64
}

// OriginalBase identifies a version by what a save knows of its base. IsReplaced means that an object write has
// followed it.
type OriginalBase struct {
	Size       uint64
	IsReplaced bool
}

// FormerPath says when the rename of a directory took a file from the key with KeyHash.
type FormerPath struct {
	KeyHash uint64
	Stamp   Stamp
}

// DirectoryMove is what the rename of a directory means for the files below it. See directory_move.go.
type DirectoryMove struct {
	Stamp Stamp
	// HasUnreportedReads is that of the protocol.RenameRequest.
	HasUnreportedReads bool
	// RenameTime, if not 0, exceeds the time of each delete marker that preceded the rename.
	RenameTime int64
	// MinTargetTime, if not 0, is the TargetCheck.MinTime of each new key.
	MinTargetTime int64
	// UnorderedTargetTime and TargetMarkers are the UnorderedTime and Markers of the same check.
	UnorderedTargetTime int64
	TargetMarkers       []TargetMarker
}

// FormerFile is what a name keeps of the file that a program has unlinked or renamed away.
type FormerFile struct {
	// Object is the version that has the name's tags, user metadata and content type.
	Object     model.ObjectRef
	Attributes model.Attributes
	// Fallbacks become EntrySync.Fallbacks.
	Fallbacks []model.ObjectRef
	// Vacancy is nil if any next file of the name inherits Object.
	Vacancy *Vacancy
}

// Vacancy says who took a file from its name, and when. Time is in Unix nanoseconds.
type Vacancy struct {
	Host      string
	User      model.User
	ShardTime model.ShardTime
	Time      int64
}

// Coverage says how much of the bucket a directory reflects. It only gains bits.
type Coverage uint8

// The bits of Coverage. Directory.Listed is the third level.
const (
	// CoverageEvents means that events for keys directly in the directory are imported.
	CoverageEvents Coverage = 1 << iota
	// CoverageSubtreeEvents means that new subdirectories inherit this bit and CoverageEvents.
	CoverageSubtreeEvents
	// CoverageSubtree means that every key below the directory is imported. Only such a directory moves.
	CoverageSubtree

	// CoverageAll is the coverage of a directory that was empty when it was created.
	CoverageAll = CoverageEvents | CoverageSubtreeEvents | CoverageSubtree
)

// DirectorySync relates a directory to the bucket.
type DirectorySync struct {
	Coverage Coverage
	// Order is that of the last PrefixUpdate, and WalkCount is the number of updates applied.
	Order     PrefixOrder
	WalkCount uint64
	// HasVacatedNames is set while tableVacatedName has rows of the directory.
	HasVacatedNames bool
	// LastRemover is the side of an empty check that waits for the first listing.
	LastRemover uint8
	// HasHadEntry is false until an entry is added, which spares the first listing a scan.
	HasHadEntry bool
	// VacantWriteEra is the last era in which tableVacantWrite gained a row of the directory, or 0.
	VacantWriteEra uint64
	// VacantWriteOwner, if not 0, is a removed directory whose rows in that table this one has taken over.
	VacantWriteOwner model.InodeID
	// UncheckedPrefixes has the newest first.
	UncheckedPrefixes []UncheckedPrefix
	// Move is the last rename of the directory or an ancestor. IsMovePending is set until the walk has applied it to every
	// file.
	Move          *DirectoryMove
	IsMovePending bool
	// FormerPrefix is the Prefix before a pending Move.
	FormerPrefix string
	// NameBound is set once the first listing has needed a second page. HasLateNames is set if tableLateName has rows
	// of the directory. See partial_listing.go.
	NameBound    string
	HasLateNames bool
}

// UncheckedPrefix says that a directory had Prefix when it or an ancestor was renamed without a complete check for
// deleted keys.
type UncheckedPrefix struct {
	Prefix string
	// RenameTime is a whole second of the store's clock, in Unix nanoseconds, between the start of the call and its
	// effect.
	RenameTime int64
}

// PrefixOrder orders the updates of one directory's prefix, which can come from several parents.
type PrefixOrder struct {
	RenameCount     uint64
	ParentWalkCount uint64
}

// PrefixUpdate gives a directory the prefix that follows from its parent's, and starts its walk.
type PrefixUpdate struct {
	Directory model.InodeID
	Prefix    string
	Order     PrefixOrder
	// UncheckedPrefixes follow from those of the parent.
	UncheckedPrefixes []UncheckedPrefix
	// OwnMove and ParentMove belong to Order.RenameCount and Order.ParentWalkCount.
	OwnMove, ParentMove *DirectoryMove
}

// ExportSource is the entry at the path of a key. File.Inode is 0 if no saved entry is there.
type ExportSource struct {
	File          model.FileRef
	Change        uint64
	Snapshot      model.Snapshot
	Sync          EntrySync
	NeedsMetadata bool
	// Began, FirstMove and Writer are those of a file that is not a conflict copy. Superseded is the object write that it
	// has been ordered against.
	Began      *Stamp
	Superseded *Stamp
	// RenameTimes are those of each UncheckedPrefix under which the file had the key of Sync.Source.
	RenameTimes []int64
	FirstMove   *Stamp
	Writer      keytable.Writer
	// EncryptionSources is set by the exporter, for content.Upload.
	EncryptionSources []model.ObjectRef
	Predecessors      []Predecessor
	// SaveTime is set with Began.
	SaveTime *model.ShardTime
}

// DirectoryList is a list of directories.
type DirectoryList struct{ Directories []model.InodeID }

// Metadata completes an entry that came from a listing. A Kind of 0 keeps the defaults.
type Metadata struct {
	File       model.FileRef
	Revision   model.Revision
	Kind       model.Kind
	Attributes model.Attributes
	// Missing selects the Attributes that the object does not store.
	Missing protocol.AttributeMask
	// WriteTime is that of an imported marker.
	WriteTime int64
	// IsUnreadable replaces Kind and Attributes, which the store has withheld.
	IsUnreadable bool
	Writer       keytable.Writer
	// IsReplica means that the time in the listing says nothing about the arrival of the object.
	IsReplica bool
	// Skipped is that of the import of a marker, or says that older versions supply permissions to an unverified entry.
	Skipped *keytable.SkippedVersions
	// VisibleTime is the Correction.VisibleTime of an imported marker.
	VisibleTime int64
	// IsFirstVersion replaces Kind and Attributes. It says that a listing shows no version below that of the entry.
	IsFirstVersion bool
	// Object is the source of an unverified entry, if its event stated another ETag or size.
	Object *model.ObjectRef
	// Shadowed and HasDirectoryRecord are those of the keytable.Import of a marker.
	Shadowed           *keytable.ShadowedMarker
	HasDirectoryRecord bool
	// DeliveryTime identifies the delivery of a marker's attributes. NeedsExport means that its answer is exported.
	DeliveryTime int64
	NeedsExport  bool
	// Preceding has the earlier deliveries of the marker that state permissions and have had no answer, oldest first.
	Preceding []Metadata
}

// DirectoryPage asks for up to Limit directories with ids above After.
type DirectoryPage struct {
	After model.InodeID
	Limit int
	// SkipsEvicted omits the directories whose records are evicted.
	SkipsEvicted bool
}

// DirectoryRecords is the response of ListDirectories.
type DirectoryRecords struct{ Directories []Directory }

// RefersTo reports whether the inode's source is version of key.
func (s *EntrySync) RefersTo(key string, version model.VersionID) bool {
	return s.Source != nil && s.Source.Key == key && s.Source.Version == version
}

// HasExported reports whether the inode's changes up to change have been written to key.
func (s *EntrySync) HasExported(key string, change uint64) bool {
	return s.Source != nil && s.Source.Key == key && s.Change >= change
}

// NewExportSource describes a saved entry.
func NewExportSource(entry *Entry) *ExportSource {
	source := &ExportSource{
		File: entry.GetRef(), Change: entry.Change, Snapshot: model.Snapshot{Stat: entry.Stat, Extents: entry.Extents},
		Sync: entry.Sync, NeedsMetadata: entry.NeedsMetadata, Predecessors: entry.Predecessors,
	}
	if entry.Conflict == nil && entry.Stat.Kind != model.KindDirectory {
		source.Began, source.FirstMove, source.Writer = entry.Began, entry.FirstMove, entry.Writer
		source.SaveTime = entry.SaveTime
	}
	if write := entry.getObjectWrite(); write != nil {
		source.Superseded = &write.Stamp
	}
	return source
}

// MakePrefixUpdate returns the update for the subdirectory entry of parent.
func MakePrefixUpdate(parent *Directory, entry *Entry) *PrefixUpdate {
	update := &PrefixUpdate{
		Directory: entry.Stat.Inode,
		Prefix:    parent.GetKey(entry.location.Name, model.KindDirectory),
		Order:     PrefixOrder{RenameCount: entry.RenameCount, ParentWalkCount: parent.Sync.WalkCount},
		OwnMove:   entry.Sync.Move, ParentMove: parent.Sync.Move,
	}
	if unchecked := entry.Sync.UncheckedRename; unchecked != nil {
		update.UncheckedPrefixes = append(update.UncheckedPrefixes, *unchecked)
	}
	for _, unchecked := range parent.Sync.UncheckedPrefixes {
		unchecked.Prefix += update.Prefix[len(parent.Prefix):]
		update.UncheckedPrefixes = append(update.UncheckedPrefixes, unchecked)
	}
	return update
}

// IsAfter reports whether an update with o supersedes one with other.
func (o PrefixOrder) IsAfter(other PrefixOrder) bool {
	return cmp.Or(cmp.Compare(o.RenameCount, other.RenameCount), cmp.Compare(o.ParentWalkCount, other.ParentWalkCount)) > 0
}
