// Package protocol owns the calls between a mount and the gateways.
//
// Each call goes to the leader of the shard that its request's GetShard returns. A mutation carries
// a model.RequestID and is retried unchanged until it has an answer; it fails with status.Fenced
// once the lease has expired.
package protocol

import (
	"duplexfs.dev/duplexfs/internal/chunkref"
	"duplexfs.dev/duplexfs/internal/dirlease"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/wire"
)

// Host leases.
var (
	// AcquireLease may go to any data shard, which becomes the lease's home.
	AcquireLease = rpc.NewMethod[AcquireLeaseRequest, Lease](400, "mount.acquire_lease")
	// RenewLease extends the lease by its Duration, counted from when the call was first sent.
	RenewLease = rpc.NewMethod[LeaseRequest, wire.Empty](401, "mount.renew_lease")
	// ReleaseLease fences the epoch and frees its locks. It is idempotent.
	ReleaseLease = rpc.NewMethod[LeaseRequest, wire.Empty](402, "mount.release_lease")
)

// Reads. A directory that no longer exists gives status.Stale.
var (
	// Lookup reports an absent name as Found == false, so that the reply still renews the directory lease.
	Lookup = rpc.NewMethod[LookupRequest, LookupReply](410, "mount.lookup")
	// GetFile follows renames, and fails with status.NotFound if the inode has no name.
	GetFile = rpc.NewMethod[GetFileRequest, FileReply](411, "mount.get_file")
	// ReadDirectory returns entries in byte order of their names.
	ReadDirectory = rpc.NewMethod[ReadDirectoryRequest, ReadDirectoryReply](412, "mount.read_directory")
	// ReadExtent may go to any gateway; the leader of its shard is the likeliest to have the bytes cached.
	ReadExtent = rpc.NewMethod[ReadExtentRequest, Bytes](413, "mount.read_extent")
	// AwaitExport returns once the bucket has every save of the file that preceded the call.
	AwaitExport = rpc.NewMethod[GetFileRequest, wire.Empty](414, "mount.await_export")
)

// DetailUnlinked is the Detail of GetFile's status.NotFound if a file program removed the name. The
// gateway forgets this after several Lease.PinInterval, so the host must stop saving the file.
const DetailUnlinked = 1

// Chunks. Both calls may go to any gateway.
var (
	// WriteChunk returns once the bytes are durable. A later save refers to them.
	WriteChunk = rpc.NewMethod[WriteChunkRequest, chunkref.Ref](420, "mount.write_chunk")
	// PinChunks keeps chunks that only open handles refer to. A host calls it every Lease.PinInterval.
	PinChunks = rpc.NewMethod[PinChunksRequest, wire.Empty](421, "mount.pin_chunks")
)

// Mutations.
var (
	// Create makes a file, directory or symlink.
	Create = rpc.NewMethod[CreateRequest, FileReply](430, "mount.create")
	// Save publishes writes atomically. The reply has no extents; see FileReply.Outcome.
	Save = rpc.NewMethod[SaveRequest, FileReply](431, "mount.save")
	// SetAttributes changes attributes and at most one extended attribute. The reply has no extents.
	SetAttributes = rpc.NewMethod[SetAttributesRequest, FileReply](432, "mount.set_attributes")
	// Remove is unlink and rmdir.
	Remove = rpc.NewMethod[RemoveRequest, FileReply](433, "mount.remove")
	// Rename replies with the inode's new location, which is a conflict copy after OutcomeConflict.
	Rename = rpc.NewMethod[RenameRequest, FileReply](434, "mount.rename")
)

// Locks.
var (
	// SetLock acquires, converts or releases a lock. When it grants one, the reply has the current
	// Stat, and extents if they differ from LockRequest.KnownRevision. Otherwise it fails with
	// status.WouldBlock or, if the request waits, replies OutcomeQueued.
	SetLock = rpc.NewMethod[LockRequest, FileReply](440, "mount.set_lock")
	// AwaitLock takes the request that was queued. It replies as SetLock does once the lock is
	// granted, or OutcomeQueued after a few seconds, and the host then calls it again.
	AwaitLock = rpc.NewMethod[LockRequest, FileReply](441, "mount.await_lock")
	// TestLock returns a conflicting lock, or one with model.LockNone.
	TestLock = rpc.NewMethod[LockRequest, model.Lock](442, "mount.test_lock")
)

// RecallDirectory is called by a gateway on the connection of a directory lease holder.
var RecallDirectory = rpc.NewMethod[dirlease.Recall, wire.Empty](450, "mount.recall_directory")
