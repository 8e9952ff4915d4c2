package model

import "duplexfs.dev/duplexfs/internal/cluster/chunkref"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ObjectRef Extent
//msgp:ignore Extents

// MaxInlineBytes is the most data that one save carries inside its command.
const MaxInlineBytes = 128 << 10

// ObjectRef names one version of an object. Key is relative to the prefix that the gateway serves.
type ObjectRef struct {
	Key     string
	Version VersionID
	ETag    string
	Size    uint64
}

// Extent is a range of a file and the source of its bytes: exactly one of Data, Chunk and Object.
type Extent struct {
	Offset uint64
	Length uint64
	// Revision is a revision since which these bytes have not changed. The namespace sets it.
	Revision Revision
	Data     []byte `msg:",zerocopy"`
	Chunk    *chunkref.Ref
	Object   *ObjectRef
	// SourceOffset is the position of the first byte in Chunk or Object.
	SourceOffset uint64
}

// Extents is sorted by Offset and has no overlaps. Gaps below the file size read as zeros.
type Extents []Extent
