package shard

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// catchUpTimeout is how long a health check waits for entries or chunks that are on their way to a node.
	catchUpTimeout      = 1500 * time.Millisecond
	catchUpPollInterval = 25 * time.Millisecond
)

var (
	checkHealthMethod = rpc.NewMethod[healthRequest, nodeHealth](54, "shard.check_health")
	vouchMethod       = rpc.NewMethod[wire.Empty, wire.Empty](55, "shard.vouch")
)

// AddHealthCheck makes the node unhealthy while check returns an error. check runs after the local
// replicas have applied what their leaders had applied when the health check began. isForRemoval is
// set if the result decides whether a node that is down can be removed.
func (n *Node) AddHealthCheck(check func(ctx context.Context, isForRemoval bool) error) {
	n.healthChecks = append(n.healthChecks, check)
}

// IsDiskFull reports whether the data directory lacks free space.
func (n *Node) IsDiskFull() bool { return n.fs.CheckSpace() != nil }

// CountAfterCatchUp repeats countMissing until it returns 0 or data in flight has had time to arrive,
// and returns the last count. Health checks use it so that load alone does not fail them.
func CountAfterCatchUp(ctx context.Context, countMissing func() int) int {
	for start := clock.Now(); ; {
		count := countMissing()
		if count == 0 || clock.Now()-start > catchUpTimeout || clock.Sleep(ctx, catchUpPollInterval) != nil {
			return count
		}
	}
}

// listProblems is the definition of a healthy node: its disk accepts writes, each of its replicas is
// a verified voter with the log and the state that request.Leaders reports, and every AddHealthCheck passes.
func (n *Node) listProblems(ctx context.Context, request *healthRequest) []string {
	var problems []string
	if err := n.fs.CheckSpace(); err != nil {
		problems = append(problems, err.Error())
	}
	if problem := n.describeUnverifiedReplicas(request.Running); problem != "" {
		problems = append(problems, problem)
	}
	return append(problems, n.listMissingData(ctx, request.Leaders, false)...)
}

func (n *Node) listMissingData(ctx context.Context, leaders []placement.ShardReport, isForRemoval bool) []string {
	if n.runtime.IsStorageStalled() {
		return []string{errStorageStalled.Error()} // the checks would block too
	}
	var problems []string
	if count := CountAfterCatchUp(ctx, func() int { return n.countLaggingReplicas(leaders) }); count > 0 {
		problems = append(problems, fmt.Sprintf("replicas that are missing or behind: %d", count))
	}
	for _, check := range n.healthChecks {
		if err := check(ctx, isForRemoval); err != nil {
			problems = append(problems, err.Error())
		}
	}
	return problems
}

func (n *Node) describeUnverifiedReplicas(running []membership.NodeID) string {
	shards, unverifiedCount := n.router.Topology().Shards, 0
	var awaited []membership.NodeID
	for _, group := range n.runtime.GetStatus() {
		// A replica that was replaced while this node was down can wait for ever, and no shard needs it.
		if group.IsUnverified && slices.Contains(shards[group.Group].ListHolders(), n.ID()) {
			unverifiedCount++
			awaited = append(awaited, group.Awaited...)
		}
	}
	if unverifiedCount == 0 {
		return ""
	}
	problem := fmt.Sprintf("replicas not proven current since the restart: %d", unverifiedCount)
	// The answer of a running node is late for another reason, such as a full disk, and a vouch would not help.
	awaited = slices.DeleteFunc(awaited, func(id membership.NodeID) bool { return slices.Contains(running, id) })
	if slices.Sort(awaited); len(awaited) > 0 {
		problem += fmt.Sprintf(", waiting for nodes %v (if they are gone for good, see duplexfs node vouch)",
			slices.Compact(awaited))
	}
	return problem
}

func (n *Node) countLaggingReplicas(leaders []placement.ShardReport) int {
	applied := map[statemachine.ShardID]uint64{}
	for _, group := range n.runtime.GetStatus() {
		applied[group.Group] = group.Applied
	}
	shards, count := n.router.Topology().Shards, 0
	for _, leader := range leaders {
		if int(leader.Shard) < len(shards) && slices.Contains(shards[leader.Shard].Replicas, n.ID()) &&
			(!slices.Contains(leader.Current, n.ID()) || applied[leader.Shard] < leader.Applied) {
			count++
		}
	}
	return count
}

func (n *Node) serveCheckHealth(ctx context.Context, _ *rpc.Conn, request *healthRequest) (*nodeHealth, error) {
	if request.IsDataOnly {
		return &nodeHealth{Problems: n.listMissingData(ctx, request.Leaders, true)}, nil
	}
	return &nodeHealth{
		SoftwareVersion: version.Software, ClusterVersion: version.Cluster, Problems: n.listProblems(ctx, request),
		ActiveVersion: version.GetActive(), Hosts: n.listHosts(),
	}, nil
}

func (n *Node) serveVouch(_ context.Context, conn *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
	slog.Warn("disk vouched for", "audit", true, "node", n.ID(), "operator", conn.Identity().Name)
	return nil, n.runtime.VouchForDisk()
}
