package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	nodeTimeout = 5 * time.Second
	// maxHealthyLag is a quarter of the time within which both sides must converge.
	maxHealthyLag = 15 * time.Second
)

// Status describes a cluster.
type Status struct {
	IsHealthy bool `json:"healthy"`
	// Problems has one sentence for each reason why the cluster is not healthy.
	Problems []string `json:"problems"`
	*shard.Overview
	HostCount int  `json:"hosts"`
	HasFeed   bool `json:"has_feed"`

	ImportLagSeconds float64 `json:"import_lag_seconds"`
	ImportBacklog    uint64  `json:"import_backlog"`
	ExportLagSeconds float64 `json:"export_lag_seconds"`
	ExportBacklog    uint64  `json:"export_backlog"`
	// MoveBacklog counts the keys that directory renames have queued. Moves is a sample of the
	// directories whose keys are still being queued.
	MoveBacklog uint64 `json:"move_backlog"`
	Moves       []Move `json:"moves"`
	// StuckKeys is a sample of the StuckCount keys whose import or export keeps failing.
	StuckCount uint64     `json:"stuck_count"`
	StuckKeys  []StuckKey `json:"stuck_keys"`

	ChunkBytes        uint64 `json:"chunk_bytes"`
	MissingChunkCount int    `json:"missing_chunk_copies"`

	// unreportedShardCount counts the data shards that the figures above leave out.
	unreportedShardCount int
	hasTransitions       bool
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
	report := &nodeStatus{Chunks: s.Chunks.GetStatus()}
	// Transitions are read before the backlogs into which they turn.
	for _, leader := range s.Node.ListLeaders() {
		checks, err := namespace.ListEmptyChecks.Call(ctx, leader, leader.Shard, &namespace.DirectoryPage{Limit: 1})
		isSettled := false
		if err == nil && len(checks.Directories) == 0 {
			_ = leader.ReadLocal(func(view *statemachine.View) { isSettled = len(statemachine.ListOutboxes(view)) == 0 })
		}
		report.HasTransitions = report.HasTransitions || !isSettled
		if leases, err := namespace.ListLeases.Call(ctx, leader, leader.Shard, &wire.Empty{}); err == nil {
			report.HostCount += len(leases.Leases)
		}
	}
	report.Sync = *s.Syncer.GetStatus(ctx)
	return report, nil
}

// CallAllNodes calls every node at once, and returns the responses in order of node id, with nil for
// a node that did not answer.
func CallAllNodes[Response any](ctx context.Context, router *membership.Router, method rpc.Method[wire.Empty, Response]) ([]membership.NodeID, []*Response) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes := router.Topology().ListNodes()
	responses := make([]*Response, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { responses[index], _ = membership.CallNode(ctx, router, node, method, &wire.Empty{}) })
	}
	calls.Wait()
	return nodes, responses
}

// GetStatus asks every gateway directly, so it works without a quorum.
func (c *Client) GetStatus(ctx context.Context) *Status {
	result := &Status{Problems: []string{}, Moves: []Move{}, StuckKeys: []StuckKey{}}
	var overview sync.WaitGroup
	overview.Go(func() { result.Overview = shard.FetchOverview(ctx, c.router) })
	nodes, reports := CallAllNodes(ctx, c.router, nodeStatusMethod)
	overview.Wait()

	isReported := map[statemachine.ShardID]bool{}
	for index, report := range reports {
		if report == nil {
			result.addProblem(true, "gateway %d does not answer", nodes[index])
			continue
		}
		result.addProblem(!report.Sync.IsBucketReachable, "gateway %d has no contact with the bucket, or found its versioning suspended", nodes[index])
		result.addReport(report)
		for _, shardStatus := range report.Sync.Shards {
			isReported[shardStatus.Shard] = true
		}
	}
	result.unreportedShardCount = c.router.ShardCount() - len(isReported)
	result.addProblem(result.unreportedShardCount > 0, "shards without a leader: %d", result.unreportedShardCount)
	result.addProblem(result.UnhealthyCount > 0, "shards with a replica that is down, behind or moving: %d", result.UnhealthyCount)
	result.addProblem(result.MissingChunkCount > 0, "chunk copies to rebuild: %d", result.MissingChunkCount)
	result.addProblem(result.ImportLagSeconds > maxHealthyLag.Seconds(), "the change feed is stalled or %.0f s behind", result.ImportLagSeconds)
	result.addProblem(result.ExportLagSeconds > maxHealthyLag.Seconds(), "exports are %.0f s behind", result.ExportLagSeconds)
	result.addProblem(result.StuckCount > 0, "stuck keys: %d", result.StuckCount)
	result.IsHealthy = len(result.Problems) == 0
	return result
}

func (s *Status) addProblem(isPresent bool, format string, arguments ...any) {
	if isPresent {
		s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
	}
}

func (s *Status) addReport(report *nodeStatus) {
	total := report.Sync.SumShards()
	s.HostCount += report.HostCount
	s.HasFeed = s.HasFeed || report.Sync.HasFeed
	s.hasTransitions = s.hasTransitions || report.HasTransitions
	s.ImportLagSeconds = max(s.ImportLagSeconds, report.Sync.FeedLag.Seconds())
	s.ExportLagSeconds = max(s.ExportLagSeconds, total.ExportLag.Seconds())
	s.ImportBacklog += total.ImportBacklog
	s.ExportBacklog += total.ExportBacklog
	s.MoveBacklog += total.MoveBacklog
	s.StuckCount += total.StuckCount
	s.ChunkBytes += report.Chunks.ByteCount
	s.MissingChunkCount += report.Chunks.MissingCount
	for _, walk := range total.Walks {
		s.Moves = append(s.Moves, Move{walk.Prefix, walk.Cursor})
	}
	for _, stuck := range total.StuckKeys {
		s.StuckKeys = append(s.StuckKeys, StuckKey{stuck.Key, stuck.Cause, stuck.Duration.Seconds()})
	}
}
