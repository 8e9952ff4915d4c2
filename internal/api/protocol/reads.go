package protocol

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple AcquireLeaseRequest Lease LeaseRequest LookupRequest LookupReply GetFileRequest FileReply
//msgp:vartuple ReadDirectoryRequest DirectoryEntry ReadDirectoryReply ReadExtentRequest Bytes WriteChunkRequest
//msgp:vartuple PinChunksRequest
//msgp:replace statemachine.ShardID with:uint32

// AcquireLeaseRequest asks for a new lease epoch.
type AcquireLeaseRequest struct {
	Shard statemachine.ShardID
	// Claim, if not nil, adopts the lease of the host if it has one. Each claim of a host must go to the same Shard.
	Claim *HostClaim
}

// Lease is a host's lease, and the limits of its certificate.
type Lease struct {
	Epoch    model.LeaseEpoch
	Duration time.Duration
	// PinInterval is how often the host calls PinChunks, and GetFile for each file that is open for
	// writing or locked. Unpinned chunks and forwarding records are reclaimed after several intervals.
	PinInterval time.Duration
	Host        string
	// Prefix ("" or "a/b/") is the subtree that the host may use. Its ancestors permit only the
	// lookups that lead to it.
	Prefix     string
	ReadOnly   bool
	RootSquash bool
	// AdoptionCount is the number of earlier clients that have had the lease.
	AdoptionCount uint32
}

// LeaseRequest names a lease.
type LeaseRequest struct {
	Epoch model.LeaseEpoch
	// AdoptionCount is that of the Lease of the caller.
	AdoptionCount uint32
}

// LookupRequest asks for the entry at Location.
type LookupRequest struct {
	Location model.Location
	// Lease is the Version of the dirlease.Ticket.
	Lease dirlease.Version
	// CheckBucket imports the key's current version first.
	CheckBucket bool
	// Content asks for the extents. Without it they are returned only if they are few and small.
	Content bool
	// Renewals is that of a dirlease.RenewalRequest.
	Renewals []dirlease.Renewal
	// SkipsContent means that no open follows, so a regular file needs no extents at all.
	SkipsContent bool
	// PrecedesCreate means that the caller fails if the name exists. A delete of its object is then imported first.
	PrecedesCreate bool
}

// LookupReply is the answer to a LookupRequest.
type LookupReply struct {
	Found      bool
	Snapshot   model.Snapshot
	HasExtents bool
	Lease      dirlease.Grant
	Clock      model.ShardTime
	// Grants is that of a dirlease.RenewalReply.
	Grants []*dirlease.Grant
}

// GetFileRequest asks for the current state of an inode. Its options are those of LookupRequest.
type GetFileRequest struct {
	File               model.FileRef
	CheckBucket        bool
	Content            bool
	ExtendedAttributes bool
	// Holder, unless 0, reserves holds on the reply's chunks. The host must name them in a PinChunksRequest.
	Holder model.LeaseEpoch
	// IncludesEntryChanges makes the times of a directory cover every change of its entries that preceded the call.
	IncludesEntryChanges bool
	// RemovedTail lets a recently unlinked file be answered with OutcomeUnlinked, its last revision, and one or more of
	// its last extents.
	RemovedTail bool
}

// Outcome says what a call did.
type Outcome uint8

// The outcomes.
const (
	// OutcomeApplied means that the call did what it asked. After a save, the new revision is the
	// base with the writes applied.
	OutcomeApplied Outcome = iota
	// OutcomeExisted means that a create without Exclusive found a file, and changed nothing.
	OutcomeExisted
	// OutcomeMerged means that the writes were applied to a newer revision than their base.
	OutcomeMerged
	// OutcomeConflict means that the content is saved in the conflict copy that the reply describes.
	OutcomeConflict
	// OutcomeUnlinked means that the inode has no name: a save was discarded as POSIX specifies, or
	// a lock was granted. The reply has no Snapshot.
	OutcomeUnlinked
	// OutcomeQueued means that a lock request waits. In reply to Cancel it means not granted.
	OutcomeQueued
	// OutcomeLate means that a mutation changed nothing, because it was not valid at the reply's Clock.
	// The host may send it again, under the same id, with new deadlines.
	OutcomeLate
)

// FileReply describes an inode after a call.
type FileReply struct {
	Outcome            Outcome
	Location           model.Location
	Snapshot           model.Snapshot
	HasExtents         bool
	ExtendedAttributes []model.ExtendedAttribute
	Clock              model.ShardTime
	// IsEarlyGrant marks a lock whose previous holder's unlock may never commit. See LockRequest.GrantedWaiterID.
	IsEarlyGrant bool
	// Page answers MutationWithPage.Page. It is never stored.
	Page *Page
	// IsNameLost qualifies a lock with OutcomeUnlinked: the inode no longer reserves its name, and the
	// shard has no record that a file program removed it.
	IsNameLost bool
	// HasLostToFileSave qualifies a save with OutcomeConflict: a save of another handle won, and no object write.
	HasLostToFileSave bool
}

// Clocked is a reply with a reading of a shard leader's clock, from which a host computes deadlines.
type Clocked interface{ GetClock() *model.ShardTime }

func (r *LookupReply) GetClock() *model.ShardTime { return &r.Clock }
func (r *FileReply) GetClock() *model.ShardTime   { return &r.Clock }

// ReadDirectoryRequest asks for up to Limit entries that follow the name After. That order is by name, except for
// a few names at the end of a large directory.
type ReadDirectoryRequest struct {
	Directory model.InodeID
	After     string
	Limit     uint32
	// CheckBucket compares the directory with the bucket before its first page.
	CheckBucket bool
	// AcceptsEmptyPage lets a long first listing answer with More and no entry, which gives the host a new timeout.
	AcceptsEmptyPage bool
}

// DirectoryEntry is one entry of a listing.
type DirectoryEntry struct {
	Name  string
	Inode model.InodeID
	Kind  model.Kind
}

// ReadDirectoryReply is one page of a listing.
type ReadDirectoryReply struct {
	Entries []DirectoryEntry
	More    bool
	// Compressed, if set, replaces the other fields.
	Compressed []byte
}

// ReadExtentRequest asks for the bytes of a chunk or object extent of File, clipped to at most
// chunkref.MaxSize bytes.
type ReadExtentRequest struct {
	File   model.FileRef
	Extent model.Extent
	// RetainsObject replaces the read: the host's prefix keeps its access to the object of Extent if File leaves it.
	RetainsObject bool
}

// Bytes is file content.
type Bytes struct {
	Data []byte `msg:",zerocopy"`
}

// WriteChunkRequest stores at most chunkref.MaxSize bytes for a file in Directory.
type WriteChunkRequest struct {
	Directory model.InodeID
	Data      []byte `msg:",zerocopy"`
	// Holder is the epoch of the mount's first lease. The gateways keep its chunks while it is absent.
	Holder model.LeaseEpoch
}

// PinChunksRequest lists the chunks that a host's open handles refer to.
type PinChunksRequest struct {
	Chunks []chunkref.Ref
	// Released lists chunks that Holder has written or pinned, and no longer needs.
	Released []chunkref.Ref
	Holder   model.LeaseEpoch
}
