package chunk

import "duplexfs.dev/duplexfs/internal/cluster/chunkref"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple storeRequest loadRequest loadResponse findMissingRequest Status

type storeRequest struct {
	Ref  chunkref.Ref
	Data []byte `msg:",zerocopy"`
	// IsEarly means that the record of Ref may not have committed yet.
	IsEarly bool
}

type loadRequest struct {
	Ref    chunkref.Ref
	Offset uint64
	Length uint64
}

type loadResponse struct {
	Data []byte `msg:",zerocopy"`
}

type findMissingRequest struct {
	// TopologyVersion must equal the receiver's, so that two nodes never rely on each other's copy.
	TopologyVersion uint64
	Refs            []chunkref.Ref
}

// Status describes the chunks of one node at its last maintenance pass.
type Status struct {
	FileCount int    `json:"file_count"`
	ByteCount uint64 `json:"byte_count"`
	// MissingCount is the number of referenced chunks of which this node lacks an intact copy.
	MissingCount int `json:"missing_count"`
}
