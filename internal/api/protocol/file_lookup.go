package protocol

import (
	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FileRevision FileLookupRequest FileLookupReply EarlyCheckRequest
//msgp:replace statemachine.ShardID with:uint32

// FileRevision identifies immutable bytes.
type FileRevision struct {
	Inode    model.InodeID
	Revision model.Revision
}

// FileLookupRequest is a LookupRequest for a name that is probably not a directory.
type FileLookupRequest struct {
	Location model.Location
	// IsWriter asks for the extents, after a check of the bucket.
	IsWriter     bool
	NeedsExtents bool
	// NeedsBytes inlines the extents of a small file, unless the host has them as Cached.
	NeedsBytes bool
	Cached     FileRevision
	// Prefix, if not nil, is the path to the directory, which the host has resolved under leases.
	Prefix *string
	// Lease is that of a LookupRequest.
	Lease dirlease.Version
	// Holder is that of a GetFileRequest.
	Holder model.LeaseEpoch
	// Renewals is that of a LookupRequest.
	Renewals []dirlease.Renewal
	// CheckID is the EarlyCheckRequest.ID of a writer, or 0.
	CheckID uint64
}

// FileLookupReply is the answer to a FileLookupRequest.
type FileLookupReply struct {
	// Directory is the one that was searched. It is 0 if the host must use a LookupRequest.
	Directory model.InodeID
	Entry     LookupReply
	// IsChecked means that Entry reflects the bucket as of the call.
	IsChecked bool
}

// EarlyCheckRequest starts the check of the bucket that a later request of the same system call needs.
type EarlyCheckRequest struct {
	Shard statemachine.ShardID
	// ID is random, and not 0.
	ID uint64
	// Location.Directory is 0 if the host knows only that directory's own location, Parent.
	Location model.Location
	Parent   model.Location
	// IsRename means that the request is a RenameRequest, and not the FileLookupRequest of a writer.
	IsRename bool
	// TargetName, if not empty, is the probable new name of that rename, in the same directory.
	TargetName string
}

func (r *EarlyCheckRequest) GetShard() statemachine.ShardID { return r.Shard }
func (r *FileLookupRequest) GetShard() statemachine.ShardID { return r.Location.Directory.Home() }
func (r *FileLookupReply) GetClock() *model.ShardTime       { return &r.Entry.Clock }
