package protocol

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PageRequest PageEntry Page ReadLease RemovalWithPage UsedNames
//msgp:replace statemachine.ShardID with:uint32

const (
	// MaxLeasedEntryCount is the greatest PageRequest.Limit.
	MaxLeasedEntryCount = 256
	// MaxUsedNameCount is the greatest length of UsedNames.Locations.
	MaxUsedNameCount = 4096
)

// PageRequest asks for consecutive entries of a directory under a read lease.
type PageRequest struct {
	Shard statemachine.ShardID
	// Directory is 0 if the host knows only Location, at which the shard may have a directory.
	Directory model.InodeID
	Location  model.Location
	// Start is the least name to return.
	Start string
	Limit uint32
	// Duration is that of the lease, at most statemachine.MaxReadLease.
	Duration time.Duration
}

// PageEntry is one entry of a Page.
type PageEntry struct {
	Name       string
	Snapshot   model.Snapshot
	HasExtents bool
}

// ReadLease identifies the read lease of a Page.
type ReadLease struct {
	Directory model.InodeID
	ID        uint64
}

// Page is the answer to a PageRequest. Lease is zero if it was refused. Otherwise nobody learns
// of a change of the directory's entries for the requested duration.
type Page struct {
	Lease   ReadLease
	Entries []PageEntry
	// More means that the page ends at its last entry, before the end of the directory.
	More bool
	// IsExhaustive means that every other name in the range of the page is absent.
	IsExhaustive bool
	// Delay is the time from the arrival of the request to the start of the lease, or less.
	Delay time.Duration
	Clock model.ShardTime
	// TouchTime is the time of the last change of the entries, or 0.
	TouchTime int64
}

func (r *Page) GetClock() *model.ShardTime { return &r.Clock }

// RemovalWithPage ends the lease Release, removes a name, and then leases the entries that follow it.
type RemovalWithPage struct {
	Release ReadLease
	Removal RemoveRequest
	Page    PageRequest
}

// UsedNames lists the lookups that a host has answered from pages. A location without a name is a listing.
type UsedNames struct {
	Locations []model.Location
	// IsOverdue means that a gateway can have lost the checks of Locations, so that they must not wait again.
	IsOverdue bool
}

func (r *PageRequest) GetShard() statemachine.ShardID     { return r.Shard }
func (r *ReadLease) GetShard() statemachine.ShardID       { return r.Directory.Home() }
func (r *RemovalWithPage) GetShard() statemachine.ShardID { return r.Removal.GetShard() }
