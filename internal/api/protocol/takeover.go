package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The client of an NFS host runs in a gateway. When the host moves to another gateway, the client there adopts its
// lease, with the locks and the staged drafts. The earlier client can then change nothing.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple HostClaim InventoryRequest Inventory HeldLock CreatedFile Draft AppliedCall
//msgp:vartuple StoredView StoreViewsRequest FlushClosesRequest
//msgp:replace statemachine.ShardID with:uint32

// adoptionShift leaves a request slot 2^40 sequence numbers between two adoptions.
const adoptionShift = 40

// DetailAdopted is the detail of a status.Fenced whose lease lives on under another client.
const DetailAdopted = 1

// GetFirstSequence returns the least model.RequestID.Sequence that a lease accepts after adoptionCount adoptions.
func GetFirstSequence(adoptionCount uint32) uint64 { return uint64(adoptionCount) << adoptionShift }

// HostClaim says that the caller is now the client of a host.
type HostClaim struct {
	// Key, with the host's name, identifies the machine, and Boot one run of it. The lease of another run is ended.
	Key, Boot uint64
	// Claimant is random, and identifies the client.
	Claimant uint64
	// IsReplacement means that the caller has had a lease. It gets status.Stale if another client has claimed the host.
	IsReplacement bool
}

// InventoryRequest asks what an adopted lease has on one shard. It waits until that shard knows of the adoption.
type InventoryRequest struct {
	Shard statemachine.ShardID
	Lease LeaseRequest
	// LastDraftID is 0, or that of the previous reply. Only the first reply has more than drafts.
	LastDraftID uint64
}

// GetShard implements Routed.
func (r *InventoryRequest) GetShard() statemachine.ShardID { return r.Shard }

// Inventory is what the earlier clients of a lease have left.
type Inventory struct {
	Locks []HeldLock
	// CreatedFiles have not been saved yet.
	CreatedFiles []CreatedFile
	Drafts       []Draft
	// More means that further drafts follow.
	More bool
	// AppliedCalls has the successful requests with a CallID that are the last of their slots.
	AppliedCalls []AppliedCall
	StoredViews  []StoredView
}

// MaxStoredViewCount bounds the stored views of one lease.
const MaxStoredViewCount = 4096

// StoredView is the content that an NFS host reads through the file handle Handle.
type StoredView struct {
	Handle   []byte
	File     model.FileRef
	Snapshot model.Snapshot
	// IsPublication means that Snapshot has no extents, and names a revision that the writers of Handle have published.
	IsPublication bool
	// IsGrant goes with IsPublication, and means that a lock has advanced Handle to that revision instead. The host has
	// had the reply if it reclaims a lock.
	IsGrant bool
	// MergesAppends means that the appends of Handle move to the end of the newest revision. Snapshot then has the size
	// that the host has cached, and its bytes from ReadableOffset on. Both need cluster version 5.
	MergesAppends  bool
	ReadableOffset uint64
	// These go with MergesAppends. AllowsEdits means that an edit in place can merge with later appends. MovedOffset,
	// unless 0, is the start of the appends that the file has at another offset. HasLogger means that a writer has
	// appended without a lock.
	AllowsEdits, HasLogger bool
	MovedOffset            uint64
}

// StoreViewsRequest changes the stored views of Epoch, unless a request with a greater Sequence has.
type StoreViewsRequest struct {
	Epoch          model.LeaseEpoch
	Sequence       uint64
	RemovedHandles [][]byte
	Added          []StoredView
}

// GetShard implements Routed.
func (r *StoreViewsRequest) GetShard() statemachine.ShardID { return r.Epoch.Home() }

// FlushClosesRequest names a file that an NFS host may be closing.
type FlushClosesRequest struct {
	Host  string
	Inode model.InodeID
}

// AppliedCall is a change of a name of Inode, or the publication of a staged draft, whose id is then the CallID.
type AppliedCall struct {
	CallID uint64
	Inode  model.InodeID
	// Revision is 0, or has exactly the content of that draft.
	Revision model.Revision
}

// HeldLock is one range of one owner.
type HeldLock struct {
	File model.FileRef
	Lock model.Lock
}

// CreatedFile is a name that ends with the lease unless it is saved.
type CreatedFile struct {
	File        model.FileRef
	IsExclusive bool
}

// Draft is a staged draft.
type Draft struct {
	// Request has staged it. Its BaseSnapshot has the bytes of Writes in place of those that they replace.
	Request SaveRequest
	// RenameCount is greater in the newer of two drafts with one id.
	RenameCount uint64
}
