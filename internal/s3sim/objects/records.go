package objects

import "duplexfs.dev/duplexfs/internal/cluster/chunkref"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Summary Version Pair Checksum Part Content Extent Generated Event EventBatch

// Rank orders the versions of one key. Ranks are unique on a shard, and 0 is the base layer's.
type Rank uint64

// Kind distinguishes the records in the history of a key.
type Kind uint8

// The kinds.
const (
	Object Kind = iota
	DeleteMarker
	// Erased records the permanent deletion of a version of the base layer.
	Erased
)

// Summary is the part of a version that listings and events show.
type Summary struct {
	Rank Rank
	// IsNull is true for a version that was written while versioning was not enabled.
	IsNull bool
	Kind   Kind
	// Modified is in Unix nanoseconds.
	Modified int64
	Size     int64
	// ETag has no quotes.
	ETag string
	// StorageClass is empty for STANDARD.
	StorageClass string
}

// Version is an object version, a delete marker, a multipart upload or an uploaded part.
type Version struct {
	// Summary stays the first field, because listings decode nothing else.
	Summary Summary
	// Headers holds the response headers, including user metadata.
	Headers  []Pair
	Tags     []Pair
	Checksum Checksum
	// Upload is the rank of the multipart upload that created the version, or 0.
	Upload Rank
	// Parts describes the parts of a multipart object, or an uploaded part itself.
	Parts   []Part
	Content Content
}

// Pair is a header or a tag.
type Pair struct{ Key, Value string }

// Checksum is the value of an x-amz-checksum header.
type Checksum struct {
	Algorithm string
	Digest    []byte
	// IsComposite is true for a checksum of the checksums of the parts.
	IsComposite bool
}

// Part describes one part of a multipart upload.
type Part struct {
	Number int
	Size   int64
	Digest []byte
	// Rank identifies the UploadPart request that wrote the part.
	Rank Rank
}

// Content holds or locates the bytes of a version. At most one field is set.
type Content struct {
	// Inline carries a small body in a request or response. It is stored under BodyID.
	Inline    []byte `msg:",zerocopy"`
	BodyID    uint64
	Extents   []Extent
	Generated *Generated
}

// Extent is a range of a chunk.
type Extent struct {
	Chunk          chunkref.Ref
	Offset, Length uint32
}

// Generated holds the arguments from which a document of the base layer is computed.
type Generated struct {
	Index       int
	Fingerprint uint64
}

// EventName is the type of a change event.
type EventName uint8

// The event names. A mutation with NoEvent is not announced.
const (
	NoEvent EventName = iota
	CreatedByPut
	CreatedByCopy
	CreatedByUpload
	Removed
	DeleteMarkerCreated
	// TestEvent is the first message of the queue, and names no key.
	TestEvent
)

// Event announces one change.
type Event struct {
	Name    EventName
	Key     string
	Summary Summary
	// Sequencer increases with each change of Key.
	Sequencer uint64
}

// EventBatch holds the events of one command. Events are numbered from 0 on each shard.
type EventBatch struct {
	FirstNumber uint64
	// Time is in Unix nanoseconds.
	Time   int64
	Events []Event
}
