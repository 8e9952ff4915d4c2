package protocol

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PageRequest PageEntry Page ReadLease MutationWithPage UsedNames
//msgp:replace statemachine.ShardID with:uint32

const (
	// MaxLeasedEntryCount is the greatest PageRequest.Limit.
	MaxLeasedEntryCount = 512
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
	// Limit is 0 if the host needs only the lease and Page.Version.
	Limit uint32
	// Duration is that of the lease, at most statemachine.MaxReadLease.
	Duration time.Duration
	// LeaseID, if not 0, is that of an earlier page. The new lease gets the same id, so that one release ends both.
	LeaseID uint64
	// Verifies makes the gateway first read the attributes of unverified entries from the bucket.
	Verifies bool
}

// IsForOneName reports whether r asks about Start alone. Its page costs no scan, and no check of a listing.
func (r *PageRequest) IsForOneName() bool { return r.Limit == 1 && r.Start != "" }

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
	// More means that the page ends before Next, and so before the end of the directory.
	More bool
	// IsExhaustive means that every other name in the range of the page is absent.
	IsExhaustive bool
	// Delay is the time from the arrival of the request to the start of the lease, or less.
	Delay time.Duration
	Clock model.ShardTime
	// TouchTime is the time of the last change of the entries, or 0.
	TouchTime int64
	Next      string
	// Version, unless it is 0, is equal for two pages only if no entry that a page can show has changed between them.
	// The lease of the later one then covers both.
	Version uint64
	// FirstUnverified is the least name that the page omits because it is unverified, or "".
	FirstUnverified string
	// NeedsListing means that the page lacks keys or attributes that a listing of the directory would import.
	NeedsListing bool
}

func (r *Page) GetClock() *model.ShardTime { return &r.Clock }

// MutationWithPage ends the lease Release, makes one mutation, and then leases Page. The mutation is in the directory
// of Page, and is the first of the pointers that is set.
type MutationWithPage struct {
	Release    ReadLease
	Page       PageRequest
	Removal    *RemoveRequest
	Attributes *SetAttributesRequest
	Save       *SaveRequest
	Rename     *RenameRequest
}

// GetMutation returns nil if r has none.
func (r *MutationWithPage) GetMutation() Routed {
	switch {
	case r.Removal != nil:
		return r.Removal
	case r.Attributes != nil:
		return r.Attributes
	case r.Save != nil:
		return r.Save
	case r.Rename != nil:
		return r.Rename
	}
	return nil
}

// UsedNames lists the lookups that a host has answered from pages. A location without a name is a listing.
type UsedNames struct {
	Locations []model.Location
	// IsOverdue means that a gateway can have lost the checks of Locations, which are then due after Delay.
	IsOverdue bool
	Delay     time.Duration
}

func (r *PageRequest) GetShard() statemachine.ShardID { return r.Shard }
func (r *ReadLease) GetShard() statemachine.ShardID   { return r.Directory.Home() }

func (r *MutationWithPage) GetShard() statemachine.ShardID {
	if mutation := r.GetMutation(); mutation != nil {
		return mutation.GetShard()
	}
	return r.Page.Shard
}
