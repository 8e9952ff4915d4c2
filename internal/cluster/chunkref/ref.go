// Package chunkref owns the identity and the reference counts of replicated chunks. It is a pure
// state machine; package chunk stores the bytes.
package chunkref

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Ref
//msgp:replace statemachine.ShardID with:uint32

// MaxSize is the size limit of one chunk, in bytes.
const MaxSize = 4 << 20

// ID is random, so knowing it proves access to a file that refers to the chunk.
type ID [16]byte

// Ref names an immutable chunk.
type Ref struct {
	// Shard holds the chunk's record: its replicas and its reference count.
	Shard statemachine.ShardID
	ID    ID
	Size  uint32
}
