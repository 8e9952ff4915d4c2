package dirlease

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Version Change Grant Recall
//msgp:replace statemachine.ShardID with:uint32

// Version is a holder's position in a shard's log of directory changes.
type Version struct {
	// Incarnation identifies the leader's record of this holder.
	Incarnation uint64
	Counter     uint64
}

// Change is one element of the log of directory changes.
type Change struct {
	Directory model.InodeID
	// ModifyTime, if not 0, is the directory's new modification and change time. Nothing else has
	// changed, so a holder keeps its copy.
	ModifyTime int64
}

// Grant renews a lease. It is part of each lookup reply.
type Grant struct {
	Version Version
	// Reset invalidates every cached directory of the shard, and Changed applies to the listed ones.
	Reset   bool
	Changed []Change
	// Cacheable permits caching the directory that the same reply returns.
	Cacheable bool
}

// Recall tells a holder to drop one directory before it changes.
type Recall struct {
	Shard     statemachine.ShardID
	Directory model.InodeID
}
