package chunkref

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple record retainRequest RefList RetainCount RetainCounts CollectRequest HoldRequest
//msgp:replace statemachine.ShardID with:uint32

type record struct {
	Size uint32
	// ReferenceCount is negative while a release has overtaken a retain from another shard.
	ReferenceCount int64
	Holders        []uint64
	// MissedPeriodCount counts the grace periods that have ended while the chunk had Holders.
	MissedPeriodCount int
	// IsWritten is set by the first hold after the creation. A write whose gateway crashed leaves a held record without
	// it.
	IsWritten bool
	// WasReferenced is set by the first reference, from cluster version 5 on.
	WasReferenced bool
}

// HoldRequest changes the holds of Holder on chunks of one shard. Holder 0 holds nothing.
type HoldRequest struct {
	Held     []Ref
	Released []Ref
	Holder   uint64
}

// RefList is a batch of chunks of one shard.
type RefList struct{ Refs []Ref }

// RetainCount is the number of retain messages that Source has sent to Target.
type RetainCount struct {
	Source statemachine.ShardID
	Target statemachine.ShardID
	Count  uint64
}

// RetainCounts lists the non-zero counts of one source shard.
type RetainCounts struct{ Counts []RetainCount }

// CollectRequest deletes the records of those Refs that are unreferenced.
type CollectRequest struct {
	Refs []Ref
	// Barrier holds the counts of every shard, read after the grace period of Refs ended.
	Barrier []RetainCount
}

type retainRequest struct {
	Source statemachine.ShardID
	ID     ID
}
