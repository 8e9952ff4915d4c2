package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple KeyLocation KeyLocations ExportSources Subdirectory SubdirectoryBatch ListedObject Listing ListingBatch
//msgp:vartuple KeyRange
//msgp:vartuple ImportCheckpoint SummaryQuery MetadataBatch EntrySummary EntrySummaries WalkPosition WalkInfo WalkList

// KeyLocation is a key and the directory that its prefix resolved to.
type KeyLocation struct {
	Directory model.InodeID
	Key       string
}

// KeyLocations is the request of GetExportSources.
type KeyLocations struct{ Keys []KeyLocation }

// ExportSources has one element for each requested key. It is nil if GetExportSource must be used.
type ExportSources struct{ Sources []*namespace.ExportSource }

// Subdirectory names the directory with Prefix, in Parent.
type Subdirectory struct {
	Parent model.InodeID
	Prefix string
	// Attributes, if set, replaces those of the batch.
	Attributes *model.Attributes
	// NeedsMetadata says that the permissions of an ancestor are not known yet.
	NeedsMetadata bool
	// HasOwnPermissions says that Attributes are those of the prefix's marker.
	HasOwnPermissions bool
	// StartsListing creates the directory with namespace.CoverageEvents. If it exists already, its id is not returned.
	StartsListing bool
}

// SubdirectoryBatch is the request of AddSubdirectories.
type SubdirectoryBatch struct {
	Subdirectories []Subdirectory
	Attributes     model.Attributes
	// FromListing says that the keys below the prefixes can be ones that the file side has already
	// removed or renamed. Otherwise each prefix has a key that is about to be imported.
	FromListing bool
}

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
	Coverage namespace.Coverage
	IsLast   bool
	// Marker, if set, says that this and earlier listings have every key of the directory up to it.
	Marker string
	// NameBound raises that of the directory.
	NameBound string
	// MaxKeyLength, if not 0, is that of the keys below the directory.
	MaxKeyLength int
	// HasDeletedMarker sets that of the directory.
	HasDeletedMarker bool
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

// MetadataBatch is the request of SetMetadata.
type MetadataBatch struct{ Entries []namespace.Metadata }

// EntrySummary is an entry without its content.
type EntrySummary struct {
	Location      model.Location
	Stat          model.Stat
	Change        uint64
	Sync          namespace.EntrySync
	Unsaved       bool
	NeedsMetadata bool
	// OtherNames lists the hard links of the entry. Only GetSummary sets it.
	OtherNames []string
	// DefersMetadata is the result of that method of namespace.Directory.
	DefersMetadata bool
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
	// EntryLimit bounds the entries that the command visits. 0 means walkBatchSize.
	EntryLimit uint16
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
