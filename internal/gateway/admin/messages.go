package admin

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunk"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple nodeStatus UnpublishedFile PathStatus pathRequest inspectRequest compareRequest compareReply
//msgp:vartuple resolveRequest Resolution breakRequest

type nodeStatus struct {
	Sync   reconcile.NodeStatus
	Chunks chunk.Status
	// HasTransitions is set while messages or empty-directory checks can still mark keys for export.
	HasTransitions bool
	HostCount      int
	// SuspendedCount and UnrecoveredCount count the led shards that a recovery has not resumed, and not finished.
	SuspendedCount   int
	UnrecoveredCount int
	IsDiskFull       bool
	// HasSkippedMessages is set if a led shard has stored a message whose handler failed.
	HasSkippedMessages bool
	// OwnershipState is a bucket.OwnershipState.
	OwnershipState uint8
	// RetainedCopies is the sum over the led shards.
	RetainedCopies namespace.RetentionTotals
	// UnpublishedFiles has those of the gateway's NFS hosts.
	UnpublishedFiles []UnpublishedFile
	// State is the sum over the led shards.
	State StateStatus
	// MovingDirectories is the result of reconcile.Service.ListMovingDirectories.
	MovingDirectories []string
	// Drafts has the oldest ones of the led shards.
	Drafts []UnpublishedFile
	// RefusedKey and FailingKey are the results of reconcile.Service.FindFailingKeys.
	RefusedKey, FailingKey reconcile.StuckKey
}

// UnpublishedFile has writes of a host, which has neither closed nor unlocked it since.
type UnpublishedFile struct {
	Path    string  `json:"path"`
	Host    string  `json:"host"`
	Seconds float64 `json:"seconds"`
}

// State relates the two sides of one path.
type State string

// The states.
const (
	StateSynchronized State = "synchronized"
	StateAbsent       State = "absent"       // on neither side
	StateUnsaved      State = "unsaved"      // created and not saved yet
	StateNotImported  State = "not-imported" // in a directory that no host has used yet
	StateExporting    State = "exporting"    // the bucket lacks a save
	StateUnpublished  State = "unpublished"  // the bucket lacks durable writes that their host has not published
	StateDeleting     State = "deleting"     // the bucket has a key that the file side removed or renamed
	StateMoving       State = "moving"       // the bucket has the content under its former key
	StateImporting    State = "importing"    // the file side lacks a change of the bucket
	StateCorrupt      State = "corrupt"      // both sides name one version, but the bytes differ
	StateUnreadable   State = "unreadable"   // the file's bytes no longer exist
	StateRefused      State = "refused"      // the store does not let the gateway read the bytes
)

// PathStatus compares one path with its key.
type PathStatus struct {
	Key         string `json:"key"`
	State       State  `json:"state"`
	IsDirectory bool   `json:"is_directory"`
	// Inode and Change identify the file's content and attributes. Inode is 0 without a file.
	Inode  model.InodeID `json:"inode"`
	Change uint64        `json:"change"`
	Size   uint64        `json:"size"`
	// FileVersion is the version that the file was last imported from or exported to.
	FileVersion model.VersionID `json:"file_version"`
	// BucketVersion is the key's current version, or empty.
	BucketVersion model.VersionID `json:"bucket_version"`
}

type pathRequest struct{ Path string }

type inspectRequest struct {
	Key            string
	CompareContent bool
}

type compareRequest struct {
	Prefix         string
	After          string
	CompareContent bool
}

type compareReply struct {
	// IsImported is false if the directory does not exist or has not been listed.
	IsImported bool
	FileCount  int
	// Suspects disagreed at the moment of their comparison.
	Suspects    []PathStatus
	Subprefixes []string
	// Next is the After of the next page, or empty.
	Next string
}

// Side selects what remains of a conflict.
type Side string

// The sides.
const (
	KeepCurrent Side = "current" // delete the conflict copy
	KeepCopy    Side = "copy"    // rename the conflict copy over the original
	KeepBoth    Side = "both"    // give the conflict copy an ordinary name
)

type resolveRequest struct {
	Path     string
	Location model.Location
	Keep     Side
	// Name is the new name of the conflict copy, unless it is deleted.
	Name string
}

// Resolution is the result of resolving a conflict.
type Resolution struct {
	// Path is where the content of the conflict copy is now, or empty if it was deleted.
	Path string `json:"path"`
}

type breakRequest struct {
	Path  string
	Host  string
	Epoch model.LeaseEpoch
}
