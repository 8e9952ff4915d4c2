package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.User with:uint32
//msgp:vartuple EntrySync DirectorySync PrefixOrder PrefixUpdate KeyLocation KeyLocations ExportSource ExportSources Subdirectory SubdirectoryBatch
//msgp:vartuple DirectoryList ListedObject Listing ListingBatch KeyRange ImportCheckpoint SummaryQuery
//msgp:replace protocol.AttributeMask with:uint8
//msgp:vartuple FormerFile Metadata MetadataBatch EntrySummary EntrySummaries WalkPosition WalkInfo WalkList DirectoryPage DirectoryRecords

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
	// HasUnreadPredecessor means, in an entry that needs metadata, that an older version than Source can have its permissions.
	HasUnreadPredecessor bool
	// ImportedSource is the Source that HasUnreadPredecessor refers to, once a directory move has copied it.
	ImportedSource *model.ObjectRef
}

// FormerFile is what a name keeps of the file that a program has unlinked or renamed away.
type FormerFile struct {
	// Object is the version that has the name's tags, user metadata and content type.
	Object     model.ObjectRef
	Attributes model.Attributes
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
}

// KeyLocation is a key and the directory that its prefix resolved to.
type KeyLocation struct {
	Directory model.InodeID
	Key       string
}

// ExportSource is the entry at the path of a key. File.Inode is 0 if no saved entry is there.
type ExportSource struct {
	File          model.FileRef
	Change        uint64
	Snapshot      model.Snapshot
	Sync          EntrySync
	NeedsMetadata bool
}

// KeyLocations is the request of GetExportSources.
type KeyLocations struct{ Keys []KeyLocation }

// ExportSources has one element for each requested key. It is nil if GetExportSource must be used.
type ExportSources struct{ Sources []*ExportSource }

// Subdirectory names the directory with Prefix, in Parent.
type Subdirectory struct {
	Parent model.InodeID
	Prefix string
	// Attributes, if set, replaces those of the batch.
	Attributes *model.Attributes
	// NeedsMetadata says that the permissions of an ancestor are not known yet.
	NeedsMetadata bool
}

// SubdirectoryBatch is the request of AddSubdirectories.
type SubdirectoryBatch struct {
	Subdirectories []Subdirectory
	Attributes     model.Attributes
	// FromListing says that the keys below the prefixes can be ones that the file side has already
	// removed or renamed. Otherwise each prefix has a key that is about to be imported.
	FromListing bool
}

// DirectoryList is a list of directories.
type DirectoryList struct{ Directories []model.InodeID }

// ListedObject is the current version of a key in a listing.
type ListedObject struct {
	Component string
	Version   keytable.Version
	WriteTime int64
	// MayHavePredecessor is that of keytable.Import.
	MayHavePredecessor bool
}

// Listing is a part of the first listing of one directory.
type Listing struct {
	Directory model.InodeID
	Objects   []ListedObject
	// Coverage is added to the directory's. IsLast makes the directory listed.
	Coverage Coverage
	IsLast   bool
}

// ListingBatch is the request of ApplyListings.
type ListingBatch struct {
	Listings []Listing
	// Generation is the key table's generation before the bucket was asked.
	Generation uint64
	Attributes model.Attributes
	// StoreTime is that of keytable.Import.
	StoreTime int64
}

// KeyRange is the keys above After, up to and including Last.
type KeyRange struct {
	After string
	Last  string
}

// ImportCheckpoint is the remaining work of the import of a subtree.
type ImportCheckpoint struct {
	Directory model.InodeID
	Ranges    []KeyRange
}

// SummaryQuery is the request of ListSummaries. It examines up to Limit entries after the name After.
type SummaryQuery struct {
	Directory       model.InodeID
	After           string
	Limit           int
	OnlyDirectories bool
}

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
}

// MetadataBatch is the request of SetMetadata.
type MetadataBatch struct{ Entries []Metadata }

// EntrySummary is an entry without its content.
type EntrySummary struct {
	Location      model.Location
	Stat          model.Stat
	Change        uint64
	Sync          EntrySync
	Unsaved       bool
	NeedsMetadata bool
}

// EntrySummaries is a list of entries in name order.
type EntrySummaries struct {
	Entries []EntrySummary
	// Next is the After of the next page, or empty.
	Next string
}

// WalkPosition is the request and the response of AdvanceWalks.
type WalkPosition struct {
	// Directory is the lowest id whose walk is advanced. It is 0 in the response after the last walk.
	Directory model.InodeID
	// MarkedShards lists the shards on which the command causes marks.
	MarkedShards []uint32
}

// WalkInfo describes a directory whose entries are being marked under a new prefix.
type WalkInfo struct {
	Prefix string
	// Cursor is the last name that was marked.
	Cursor         string
	PreviousPrefix string
}

// WalkList is the response of ListWalks.
type WalkList struct{ Walks []WalkInfo }

// DirectoryPage asks for up to Limit directories with ids above After.
type DirectoryPage struct {
	After model.InodeID
	Limit int
}

// DirectoryRecords is the response of ListDirectories.
type DirectoryRecords struct{ Directories []Directory }
