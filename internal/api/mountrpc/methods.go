// Package mountrpc owns the calls between a mount and the gateways.
//
// Each call goes to the leader of the shard that its request's GetShard returns. A mutation carries
// a model.RequestID and is retried unchanged until it has an answer; it fails with status.Fenced
// once the lease has expired.
package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Host leases.
var (
	// AcquireLease may go to any data shard, which becomes the lease's home.
	AcquireLease = rpc.NewMethod[protocol.AcquireLeaseRequest, protocol.Lease](400, "mount.acquire_lease")
	// RenewLease extends the lease by its Duration, counted from when the call was first sent.
	RenewLease = rpc.NewMethod[protocol.LeaseRequest, wire.Empty](401, "mount.renew_lease")
	// ReleaseLease fences the epoch and frees its locks. It is idempotent.
	ReleaseLease = rpc.NewMethod[protocol.LeaseRequest, wire.Empty](402, "mount.release_lease")
	// ProbeHost fails with status.NotFound unless the host of any lease answers the lease's home now.
	ProbeHost = rpc.NewMethod[protocol.LeaseRequest, wire.Empty](1200, "mount.probe_host")
)

// Reads. A directory that no longer exists gives status.Stale.
var (
	// Lookup reports an absent name as Found == false, so that the reply still renews the directory lease.
	Lookup = rpc.NewMethod[protocol.LookupRequest, protocol.LookupReply](410, "mount.lookup")
	// LookupFile is Lookup for a known system call, with what its next request needs.
	LookupFile = rpc.NewMethod[protocol.FileLookupRequest, protocol.FileLookupReply](771, "mount.lookup_file")
	// GetFile follows renames, and fails with status.NotFound if the inode has no name. If a file
	// program removed it, the Detail is the epoch of its lease, for several Lease.PinInterval.
	GetFile = rpc.NewMethod[protocol.GetFileRequest, protocol.FileReply](411, "mount.get_file")
	// ReadDirectory returns entries in byte order of their names.
	ReadDirectory = rpc.NewMethod[protocol.ReadDirectoryRequest, protocol.ReadDirectoryReply](412, "mount.read_directory")
	// PollImport precedes the rename of a directory.
	PollImport = rpc.NewMethod[protocol.ImportRequest, protocol.ImportReply](1265, "mount.poll_import")
	// LocateDirectory returns the location that the shard of Directory has recorded for it, which can lag behind a rename.
	LocateDirectory = rpc.NewMethod[protocol.ReadDirectoryRequest, model.Location](419, "mount.locate_directory")
	// ReadExtent may go to any gateway; the leader of its shard is the likeliest to have the bytes cached.
	ReadExtent = rpc.NewMethod[protocol.ReadExtentRequest, protocol.Bytes](413, "mount.read_extent")
	// AwaitExport returns once the bucket has every save of the file that preceded the call.
	AwaitExport = rpc.NewMethod[protocol.GetFileRequest, wire.Empty](414, "mount.await_export")
	// AwaitName is AwaitExport for whatever has a name. It also waits for the deletion of keys that have no entry.
	AwaitName = rpc.NewMethod[protocol.AwaitNameRequest, wire.Empty](480, "mount.await_name")
)

// Chunks. Both calls may go to any gateway.
var (
	// WriteChunk returns once the bytes are durable. A later save refers to them.
	WriteChunk = rpc.NewMethod[protocol.WriteChunkRequest, chunkref.Ref](420, "mount.write_chunk")
	// PinChunks keeps chunks that only open handles refer to. A host calls it every Lease.PinInterval.
	PinChunks = rpc.NewMethod[protocol.PinChunksRequest, wire.Empty](421, "mount.pin_chunks")
)

// Mutations.
var (
	// Create makes an inode of any kind.
	Create = rpc.NewMethod[protocol.CreateRequest, protocol.FileReply](430, "mount.create")
	// Link gives a file another name.
	Link = rpc.NewMethod[protocol.LinkRequest, protocol.FileReply](482, "mount.link")
	// Save publishes writes atomically. The reply has no extents; see FileReply.Outcome.
	Save = rpc.NewMethod[protocol.SaveRequest, protocol.FileReply](431, "mount.save")
	// SetAttributes changes attributes and at most one extended attribute. The reply has no extents.
	SetAttributes = rpc.NewMethod[protocol.SetAttributesRequest, protocol.FileReply](432, "mount.set_attributes")
	// Remove is unlink and rmdir.
	Remove = rpc.NewMethod[protocol.RemoveRequest, protocol.FileReply](433, "mount.remove")
	// Rename replies with the inode's new location, which is a conflict copy after OutcomeConflict.
	Rename = rpc.NewMethod[protocol.RenameRequest, protocol.FileReply](434, "mount.rename")
)

// ReportProgress advances the mtime that hosts see of files with unsaved changes. It stores nothing.
var ReportProgress = rpc.NewMethod[protocol.ProgressReport, protocol.ProgressReport](540, "mount.report_progress")

// Locks.
var (
	// SetLock acquires, converts or releases a lock. When it grants one, the reply has the current
	// Stat, and extents if they differ from LockRequest.KnownRevision. Otherwise it fails with
	// status.WouldBlock or, if the request waits, replies OutcomeQueued.
	SetLock = rpc.NewMethod[protocol.LockRequest, protocol.FileReply](440, "mount.set_lock")
	// AwaitLock takes the request that was queued. It replies as SetLock does once the lock is
	// granted, or OutcomeQueued after a few seconds, and the host then calls it again.
	AwaitLock = rpc.NewMethod[protocol.LockRequest, protocol.FileReply](441, "mount.await_lock")
	// TraceFiles reports where open files have gone, and renews a lease's locks on one shard.
	TraceFiles = rpc.NewMethod[protocol.TraceRequest, protocol.TraceReply](520, "mount.trace_files")
	// TestLock returns a conflicting lock, or one with model.LockNone.
	TestLock = rpc.NewMethod[protocol.LockRequest, model.Lock](442, "mount.test_lock")
)

// RestorePrefix creates the missing directories of a prefix, as a new key under it would. They
// disappear again unless they get an entry.
var RestorePrefix = rpc.NewMethod[protocol.RestorePrefixRequest, wire.Empty](481, "mount.restore_prefix")

// RecallDirectory is called by a gateway on the connection of a directory lease holder.
var RecallDirectory = rpc.NewMethod[dirlease.Recall, wire.Empty](450, "mount.recall_directory")

// RecallIfChanged is called by a gateway. It returns once no holder trusts attributes of a directory that an import has
// changed.
var RecallIfChanged = rpc.NewMethod[dirlease.Recall, wire.Empty](469, "mount.recall_if_changed")
