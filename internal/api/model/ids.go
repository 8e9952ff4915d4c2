// Package model owns the data types that mounts, the namespace and the key table share.
package model

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Location FileRef RequestID ShardTime
//msgp:replace statemachine.ShardID with:uint32

// InodeID is a stable inode number. Its bits hold the home shard, the allocating shard and that
// shard's counter.
type InodeID uint64

// Revision counts the content changes of one inode. 0 means created and never saved.
type Revision uint64

// VersionID is the bucket's opaque id of an object version.
type VersionID string

// LeaseEpoch identifies one lease of one host. Its bits hold the home shard and that shard's counter.
type LeaseEpoch uint64

const (
	counterBits = 40
	shardBits   = 11

	// MaxShardCount is the most data shards that ids can name.
	MaxShardCount = 1 << 10
	// RootParent is the pseudo-directory that holds the entry of the root, under the empty name.
	RootParent InodeID = 1 << (counterBits + shardBits)
	// RootDirectory is the directory of the empty prefix.
	RootDirectory = RootParent + 1
	// SlotCount is the most mutations that one lease can have in flight.
	SlotCount = 256
	// SettleTime is how long after its deadline, on any clock, a mutation is visible or never will be.
	SettleTime = statemachine.MaxCommitDelay * 10 / 9
)

// MakeInodeID assembles an id. home is 0 for anything but a directory.
func MakeInodeID(home, allocator statemachine.ShardID, counter uint64) InodeID {
	return InodeID(uint64(home)<<(counterBits+shardBits) | uint64(allocator)<<counterBits | counter)
}

// Home returns the shard that holds the entries of directory id.
func (id InodeID) Home() statemachine.ShardID {
	return statemachine.ShardID(id >> (counterBits + shardBits))
}

// Allocator returns the shard that allocated id.
func (id InodeID) Allocator() statemachine.ShardID {
	return statemachine.ShardID(id >> counterBits & (1<<shardBits - 1))
}

// Counter returns the allocator's counter value.
func (id InodeID) Counter() uint64 { return uint64(id) & (1<<counterBits - 1) }

// MakeLeaseEpoch assembles an epoch.
func MakeLeaseEpoch(home statemachine.ShardID, counter uint64) LeaseEpoch {
	return LeaseEpoch(uint64(home)<<counterBits | counter)
}

// Home returns the shard that renews and expires the lease.
func (e LeaseEpoch) Home() statemachine.ShardID { return statemachine.ShardID(e >> counterBits) }

// Counter returns the home shard's counter value.
func (e LeaseEpoch) Counter() uint64 { return uint64(e) & (1<<counterBits - 1) }

// GetPrefixShard returns the shard of the key records directly under prefix ("" or "a/b/"). A new
// directory gets the same home, so its imports and exports stay on one shard until it is renamed.
func GetPrefixShard(prefix string, shardCount int) statemachine.ShardID {
	if prefix == "" {
		return RootDirectory.Home()
	}
	return statemachine.HashShard(prefix, shardCount)
}

// Location is a name in a directory.
type Location struct {
	Directory InodeID
	Name      string
}

// FileRef names an inode by its last known location. The gateway follows renames from there.
type FileRef struct {
	Location Location
	Inode    InodeID
}

// RootRef names the root directory.
var RootRef = FileRef{Location{Directory: RootParent}, RootDirectory}

// RequestID makes a mutation apply once. A host uses each slot for one mutation at a time, with
// increasing sequence numbers, and each shard remembers the last result of each slot.
type RequestID struct {
	Epoch    LeaseEpoch
	Slot     uint16
	Sequence uint64
	// Deadlines limits this attempt to the listed shards and terms. Without any, it has no limit.
	Deadlines []ShardTime
}

// ShardTime is a time on the boot clock of one shard's leader in one term.
type ShardTime struct {
	Shard  statemachine.ShardID
	Term   uint64
	Uptime int64
}

// IsValidAt reports whether the request may take effect at now.
func (id *RequestID) IsValidAt(now ShardTime) bool {
	return len(id.Deadlines) == 0 || slices.ContainsFunc(id.Deadlines, func(deadline ShardTime) bool {
		return deadline.Shard == now.Shard && deadline.Term == now.Term && now.Uptime < deadline.Uptime
	})
}
