package objects

import "duplexfs.dev/duplexfs/internal/s3sim/s3error"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Name Condition Mutation Result Batch BatchResponse session GetRequest GetResponse
//msgp:vartuple ReadBatch ReadBatchResponse
//msgp:vartuple ListRequest ListEntry ListResponse UploadRequest UploadResponse Directory EventNumbers Catalog
//msgp:replace s3error.Code with:string
//msgp:replace Rank with:uint64
//msgp:replace EventName with:uint8

// BucketID identifies a bucket. A bucket that is created again gets a new id.
type BucketID uint64

// Versioning is the versioning state of a bucket.
type Versioning uint8

// The versioning states.
const (
	Unversioned Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// Selector names one version of a key: CurrentVersion, NullVersion or a Rank.
type Selector uint64

// The selectors that are not ranks.
const (
	CurrentVersion Selector = 0
	NullVersion    Selector = 1<<64 - 1
)

// Name identifies an object.
type Name struct {
	Bucket BucketID
	Key    string
	// Base is the key's version in the base layer, or nil. The state machine stores only the
	// differences from that layer.
	Base *Version
}

// Condition is the precondition of a write.
type Condition struct {
	// IfMatch is an ETag without quotes, "*" for any object, or empty for no condition.
	IfMatch  string
	IfAbsent bool
}

// Action selects what a Mutation does.
type Action uint8

// The actions, with the fields of Mutation that each one reads besides Name.
const (
	Put            Action = iota // Version, Condition, Versioning, Event
	Delete                       // Selector, Condition, Versioning, Event
	SetTags                      // Selector, Version.Tags
	CreateUpload                 // Version
	PutPart                      // Version, with Upload and one element in Parts
	CompleteUpload               // Version, with Upload and Parts but no Content; Condition, Versioning, Event
	AbortUpload                  // Version.Upload
	MarkParent                   // Name.Key is a directory that is about to get a subdirectory
)

// Mutation is one change of one key.
type Mutation struct {
	Action     Action
	Name       Name
	Versioning Versioning
	Selector   Selector
	Condition  Condition
	Event      EventName
	Version    *Version
	// Deadline is the log time after which the mutation fails, in Unix nanoseconds, or 0. It bounds
	// the life of a request even if its front end is paused.
	Deadline int64
}

// Result is the outcome of a Mutation.
type Result struct {
	// Code is empty on success.
	Code s3error.Code
	// Summary describes the version, delete marker, upload or part that was written or removed.
	Summary Summary
}

// Batch holds independent mutations. A session sends one batch at a time, in increasing Sequence,
// and each batch applies at most once.
type Batch struct {
	Session   uint64
	Sequence  uint64
	Mutations []Mutation
}

// BatchResponse has one result for each mutation.
type BatchResponse struct{ Results []Result }

type session struct {
	Sequence uint64
	Time     int64
	// Response is the encoded BatchResponse of Sequence.
	Response []byte `msg:",zerocopy"`
}

// GetRequest reads one version.
type GetRequest struct {
	Name     Name
	Selector Selector
	// WithBody asks for Content.Inline.
	WithBody bool
}

// GetResponse holds the selected object version or delete marker, or nil.
type GetResponse struct {
	Version     *Version
	IsMisrouted bool
}

// ReadBatch holds the requests for one shard.
type ReadBatch struct {
	Gets  []*GetRequest
	Lists []*ListRequest
}

// ReadBatchResponse has one response for each GetRequest.
type ReadBatchResponse struct {
	Gets []GetResponse
	// Lists answers the first ListRequest, and further ones until they have maxBatchEntries entries.
	Lists []*ListResponse
}

// Listing selects what a ListRequest lists.
type Listing uint8

// The listings.
const (
	CurrentObjects Listing = iota
	AllVersions
	Uploads
)

// ListRequest reads one shard's part of a listing.
type ListRequest struct {
	Bucket            BucketID
	Listing           Listing
	Prefix, Delimiter string
	// Start is the inclusive lower bound: a key, a result of MakePositionAfter, or ListResponse.Next.
	Start string
	Limit int
}

// ListEntry is a version, an upload or a common prefix.
type ListEntry struct {
	Key      string
	IsPrefix bool
	// HiddenCount is positive for an entry that is not listed itself: it states that so many base
	// layer keys at or under Key are deleted, and that this shard has nothing else there.
	HiddenCount int
	Summary     Summary
}

// ListResponse holds entries in listing order.
type ListResponse struct {
	Entries []ListEntry
	// Next is the Start of the following page, or empty at the end.
	Next string
	// IsSpread is set by the home shard of the prefix's directory if other shards can hold entries.
	IsSpread bool
}

// UploadRequest reads a multipart upload and up to PartLimit parts after the number PartMarker.
type UploadRequest struct {
	Name                  Name
	Upload                Rank
	PartMarker, PartLimit int
}

// UploadResponse has a nil Upload if the upload does not exist.
type UploadResponse struct {
	Upload      *Version
	Parts       []*Version
	IsMisrouted bool
}

// Directory is the routing record of a directory that has subdirectories or is split.
type Directory struct {
	IsSplit bool
	// Residents holds the sorted, 4-byte hashes of the keys that stay on the home shard.
	Residents []byte `msg:",zerocopy"`
}

// EventNumbers lists event batches by their FirstNumber.
type EventNumbers struct{ Numbers []uint64 }

// Catalog is the cluster-wide configuration, which this package does not interpret.
type Catalog struct {
	Revision uint64
	Data     []byte
}
