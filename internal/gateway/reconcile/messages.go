package reconcile

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple EventBatch HintRequest HintResult HintReply SubtreeRequest ImportProgress StuckKey ShardStatus
//msgp:vartuple NodeStatus
//msgp:vartuple FailingReads
//msgp:replace statemachine.ShardID with:uint32
//msgp:replace status.Code with:uint8

// HintRequest asks the leader of Shard to import keys.
type HintRequest struct {
	Shard statemachine.ShardID
	Keys  []engine.KeyHints
	// IsInteractive says that a file operation waits for the reply.
	IsInteractive bool
	// Timeout, if not 0, replaces hintTimeout.
	Timeout time.Duration
}

// EventBatch asks a node to import keys of any shards.
type EventBatch struct{ Keys []engine.KeyHints }

// HintReply has one result for each key.
type HintReply struct{ Results []HintResult }

// HintResult has the Code status.OK once the hints of a key have had their effect, status.Pending
// while the work is in progress, and otherwise that of the failure.
type HintResult struct {
	Code  status.Code
	Cause string
}

// SubtreeRequest starts or polls the import of a subtree.
type SubtreeRequest struct{ Directory model.InodeID }

// ImportProgress is the state of the import of a subtree.
type ImportProgress struct {
	IsDone bool
	// KeyCount restarts at 0 when the import resumes under a new leader.
	KeyCount uint64
	// StepCount is that of protocol.ImportReply.
	StepCount uint64
}

// StuckKey is a key whose import or export keeps failing.
type StuckKey struct {
	Key      string
	Cause    string
	Duration time.Duration
}

// ShardStatus describes the work of one shard.
type ShardStatus struct {
	Shard statemachine.ShardID
	// ImportBacklog counts the keys with unprocessed hints. ExportBacklog and MoveBacklog count the
	// keys that file operations and directory moves have marked.
	ImportBacklog uint64
	ExportBacklog uint64
	MoveBacklog   uint64
	// ExportLag is the age of the oldest unexported file operation, under whichever leader it was made.
	ExportLag time.Duration
	// ExportOverdue is ExportLag without stuck keys and the planned delay of repeated exports.
	ExportOverdue time.Duration
	// IsLagKnown is false until a new leader has read every mark. The two ages are lower bounds meanwhile.
	IsLagKnown bool
	StuckCount uint64
	// StuckKeys and Walks are samples of bounded length.
	StuckKeys []StuckKey
	Walks     []bucketsync.WalkInfo
	// ImportOverdue is the age of the oldest unprocessed hint of a key that is not stuck.
	ImportOverdue time.Duration
	// ImportLag is ImportOverdue with the stuck keys.
	ImportLag time.Duration
}

// FailingReads has the fields of bucket.FailingReads.
type FailingReads struct {
	Count  int
	Prefix string
	Cause  string
}

// NodeStatus describes one gateway and the shards that it leads.
type NodeStatus struct {
	HasFeed bool
	// FeedLag is the import lag, from canaries and the ages of events.
	FeedLag time.Duration
	// IsFeedLagKnown is false until the first canary arrives. FeedLag is the time since the start meanwhile.
	IsFeedLagKnown    bool
	IsFeedStale       bool
	IsBucketReachable bool
	Shards            []ShardStatus
	// The next three are set while every such request of the gateway fails.
	AreDownloadsFailing bool
	AreUploadsFailing   bool
	AreListingsFailing  bool
	// AreMostRequestsFailing is set while over half of the requests get a server error or no response.
	AreMostRequestsFailing bool
	// FailingDownloads and FailingListings also cover a fault of some keys.
	FailingDownloads, FailingListings FailingReads
	// CanaryWriteFailure is the error that keeps the gateway from measuring FeedLag, or "".
	CanaryWriteFailure string
	// CanaryRemovalFailure is the error that leaves its canaries in the bucket, or "".
	CanaryRemovalFailure string
	// ThrottledRate is the exports per second to which SlowDown limits the keys below ThrottledPrefix, or 0.
	ThrottledRate   float64
	ThrottledPrefix string
	// CheckDelay is how long the oldest check for lost events has been due. CheckRate is Config.CheckRate.
	CheckDelay time.Duration
	CheckRate  int
	// CPUWait and BacklogWait are the mean waits of calls for CPU and for the export backlog in an overload, or 0.
	CPUWait, BacklogWait time.Duration
}
