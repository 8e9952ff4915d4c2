package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	nodeTimeout      = 5 * time.Second
	maxStuckKeyCount = 20
	// maxHealthyLag is a quarter of the time within which both sides must converge.
	maxHealthyLag = 15 * time.Second
)

// Status describes a cluster.
type Status struct {
	// Overview also holds the problems of synchronization.
	*shard.Overview
	Assessment
	HostCount int  `json:"hosts"`
	HasFeed   bool `json:"has_feed"`

	// IsBacklogKnown is false while a shard has not reported. The figures below then omit that shard,
	// and are shown as unknown.
	IsBacklogKnown   bool    `json:"backlog_known"`
	ImportLagSeconds float64 `json:"import_lag_seconds"`
	// FeedLagSeconds is the import lag without the imports that are pending in the gateways.
	FeedLagSeconds   float64 `json:"feed_lag_seconds"`
	ImportBacklog    uint64  `json:"import_backlog"`
	ExportLagSeconds float64 `json:"export_lag_seconds"`
	ExportBacklog    uint64  `json:"export_backlog"`
	// MoveBacklog counts the keys that directory renames have queued. Moves is a sample of the
	// directories whose keys are still being queued.
	MoveBacklog uint64 `json:"move_backlog"`
	Moves       []Move `json:"moves"`
	// MovingDirectories has the new prefixes of the renamed directories, from a sample of the queued keys.
	MovingDirectories []string `json:"moving_directories"`
	// StuckKeys has the first by name of the StuckCount keys whose import or export keeps failing.
	StuckCount uint64     `json:"stuck_count"`
	StuckKeys  []StuckKey `json:"stuck_keys"`
	// UnpublishedFiles has the oldest ones.
	UnpublishedFiles []UnpublishedFile `json:"unpublished_files"`

	ChunkBytes     uint64                    `json:"chunk_bytes"`
	RetainedCopies namespace.RetentionTotals `json:"retained_copies"`
	State          StateStatus               `json:"state"`

	// refusedKey and failingKey are those of any nodeStatus.
	refusedKey, failingKey reconcile.StuckKey
	// drafts has the oldest ones. Unlike the other UnpublishedFiles, they are durable.
	drafts                             []UnpublishedFile
	hasTransitions, hasSkippedMessages bool
	suspendedCount, UnrecoveredCount   int
	// hasUnmeasuredFeed is set while a gateway waits for its first canary, or cannot write any.
	hasUnmeasuredFeed bool
	hasFailingCanary  bool
	// exportOverdue is the export lag without stuck keys and planned delays.
	exportOverdue time.Duration
	// importOverdue is that of reconcile.ShardStatus, over all shards.
	importOverdue time.Duration
}

// MarshalJSON writes null for each figure that is unknown.
func (s *Status) MarshalJSON() ([]byte, error) {
	type plainStatus Status
	encoded, err := json.Marshal((*plainStatus)(s))
	if err != nil || s.IsBacklogKnown && !s.hasUnmeasuredFeed {
		return encoded, err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return nil, err
	}
	fields["import_lag_seconds"], fields["feed_lag_seconds"] = nil, nil
	if !s.IsBacklogKnown {
		for _, name := range []string{
			"hosts", "import_backlog", "export_lag_seconds", "export_backlog", "move_backlog", "stuck_count",
		} {
			fields[name] = nil
		}
		fields["retained_copies"] = nil
	}
	return json.Marshal(fields)
}

// Move is a renamed directory.
type Move struct {
	Prefix string `json:"prefix"`
	// Cursor is the last name that has been queued.
	Cursor string `json:"cursor"`
}

// StuckKey is a key whose import or export keeps failing.
type StuckKey struct {
	Key     string  `json:"key"`
	Cause   string  `json:"cause"`
	Seconds float64 `json:"seconds"`
}

func (s *Server) serveNodeStatus(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*nodeStatus, error) {
	report := &nodeStatus{Chunks: s.Chunks.GetStatus(), IsDiskFull: s.Node.IsDiskFull()}
	report.OwnershipState = uint8(s.Bucket.GetOwnership().State)
	var drafts []namespace.DraftSummary
	// Transitions are read before the backlogs into which they turn.
	for _, leader := range s.Node.ListLeaders() {
		report.State.addShards(describeState(leader))
		if leader.IsSuspended() {
			report.SuspendedCount++
		}
		var pending state.PendingKind
		err := leader.ReadLocal(func(view *statemachine.View) {
			pending = state.FindPendingKinds(view, state.PendingTransition|state.PendingFailedMessage|state.PendingRecovery)
			drafts = append(drafts, namespace.ReadDraftPage(view, nil).Drafts...)
		})
		if leader.IsSuspended() || pending&state.PendingRecovery != 0 {
			report.UnrecoveredCount++
		}
		report.HasSkippedMessages = report.HasSkippedMessages || pending&state.PendingFailedMessage != 0
		report.HasTransitions = report.HasTransitions || pending&state.PendingTransition != 0 || err != nil ||
			leader.IsSuspended()
		if leases, err := namespace.ListLeases.Call(ctx, leader, leader.Shard, &wire.Empty{}); err == nil {
			report.HostCount += len(leases.Leases)
		}
		totals, err := namespace.GetRetentionTotals.Call(ctx, leader, leader.Shard, &wire.Empty{})
		if err == nil {
			totals.AdvanceTo(time.Now().UnixNano())
			report.RetainedCopies.AddTotals(totals)
		}
	}
	report.UnpublishedFiles, report.Drafts = s.listUnpublishedFiles(ctx), s.describeOldestDrafts(ctx, drafts)
	report.Sync = *s.Syncer.GetStatus(ctx)
	report.RefusedKey, report.FailingKey = s.Syncer.FindFailingKeys()
	report.MovingDirectories = s.listMovingDirectories(ctx)
	return report, nil
}

// listMovingDirectories is bounded in time, because it asks other shards, which can lack a quorum.
func (s *Server) listMovingDirectories(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, pathTimeout)
	defer cancel()
	return s.Syncer.ListMovingDirectories(ctx)
}

// GetStatus asks every gateway directly, so it works without a quorum.
func (c *Client) GetStatus(ctx context.Context) *Status {
	result := &Status{
		Moves: []Move{}, MovingDirectories: []string{}, StuckKeys: []StuckKey{}, UnpublishedFiles: []UnpublishedFile{},
	}
	var overview sync.WaitGroup
	overview.Go(func() { result.Overview = shard.FetchOverview(ctx, c.Router) })
	replies := membership.CallNodes(ctx, c.Router, c.Router.Topology().ListNodes(), nodeTimeout, nodeStatusMethod,
		&wire.Empty{})
	overview.Wait()

	for _, node := range result.Nodes {
		result.AddProblem(node.Health == "lost" &&
			node.ReplicaCount == 0, "gateway %d is lost: restart it or run duplexfs node remove", node.ID)
	}
	isReported := map[statemachine.ShardID]bool{}
	replies = slices.DeleteFunc(replies, func(reply membership.Reply[nodeStatus]) bool { return reply.Err != nil })
	for _, reply := range replies {
		result.AddProblem(!reply.Response.Sync.IsBucketReachable,
			"gateway %d has no contact with the bucket, or found its versioning suspended", reply.Node)
		result.addReport(reply.Response)
		for _, shardStatus := range reply.Response.Sync.Shards {
			if shardStatus.IsLagKnown {
				isReported[shardStatus.Shard] = true
			}
		}
	}
	result.AddProblem(result.UnrecoveredCount > 0, "shards that duplexfs recover has not finished: %d",
		result.UnrecoveredCount)
	unreportedCount := c.Router.ShardCount() - len(isReported)
	result.IsBacklogKnown = unreportedCount == 0
	result.AddProblem(!result.IsBacklogKnown, "shards whose backlog is unknown: %d", unreportedCount)
	result.AddProblem(result.isFeedLate(), "the change feed is stalled or %.0f s behind", result.FeedLagSeconds)
	result.AddProblem(result.exportOverdue > maxHealthyLag, "exports are %.0f s behind", result.exportOverdue.Seconds())
	result.AddProblem(result.StuckCount > 0, "stuck keys: %d", result.StuckCount)
	result.AddProblem(result.State.LostPage != "", "%s", result.State.LostPage)
	result.assessCluster(c.Router.Topology(), replies)
	return result
}

func (s *Status) addReport(report *nodeStatus) {
	total := report.Sync.SumShards()
	s.HostCount += report.HostCount
	s.RetainedCopies.AddTotals(&report.RetainedCopies)
	s.State.addShards(&report.State)
	s.suspendedCount += report.SuspendedCount
	s.UnrecoveredCount += report.UnrecoveredCount
	s.HasFeed = s.HasFeed || report.Sync.HasFeed
	s.hasUnmeasuredFeed = s.hasUnmeasuredFeed || report.Sync.HasFeed && !report.Sync.IsFeedLagKnown
	s.hasTransitions = s.hasTransitions || report.HasTransitions
	s.hasFailingCanary = s.hasFailingCanary || report.Sync.CanaryWriteFailure != ""
	s.FeedLagSeconds = max(s.FeedLagSeconds, report.Sync.FeedLag.Seconds())
	s.ImportLagSeconds = max(s.ImportLagSeconds, report.Sync.FeedLag.Seconds(), total.ImportLag.Seconds())
	s.ExportLagSeconds = max(s.ExportLagSeconds, total.ExportLag.Seconds())
	s.exportOverdue = max(s.exportOverdue, total.ExportOverdue)
	s.importOverdue = max(s.importOverdue, total.ImportOverdue)
	s.ImportBacklog += total.ImportBacklog
	s.ExportBacklog += total.ExportBacklog
	s.MoveBacklog += total.MoveBacklog
	s.StuckCount += total.StuckCount
	s.UnpublishedFiles = selectOldestFiles(s.UnpublishedFiles, report.UnpublishedFiles, report.Drafts)
	s.refusedKey, s.failingKey = cmp.Or(s.refusedKey, report.RefusedKey), cmp.Or(s.failingKey, report.FailingKey)
	s.drafts = selectOldestFiles(s.drafts, report.Drafts)
	s.hasSkippedMessages = s.hasSkippedMessages || report.HasSkippedMessages
	s.ChunkBytes += report.Chunks.ByteCount
	for _, walk := range total.Walks {
		s.Moves = append(s.Moves, Move{walk.Prefix, walk.Cursor})
	}
	s.MovingDirectories = append(s.MovingDirectories, report.MovingDirectories...)
	slices.Sort(s.MovingDirectories)
	s.MovingDirectories = slices.Compact(s.MovingDirectories)
	for _, stuck := range total.StuckKeys {
		s.StuckKeys = append(s.StuckKeys, StuckKey{stuck.Key, stuck.Cause, stuck.Duration.Seconds()})
	}
	slices.SortFunc(s.StuckKeys, func(a, b StuckKey) int { return cmp.Compare(a.Key, b.Key) })
	s.StuckKeys = s.StuckKeys[:min(len(s.StuckKeys), maxStuckKeyCount)]
}
