package shard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/placement"
	"duplexfs.dev/duplexfs/internal/wire"
)

const readinessTimeout = 2 * time.Second

var pingShard = machine.NewQuery[wire.Empty, wire.Empty](25, "shard.ping")

func servePing(*machine.View, *wire.Empty) (*wire.Empty, error) { return nil, nil }

// CheckReady returns nil if this node is a member of a cluster and reaches a leader of every shard.
func (n *Node) CheckReady(ctx context.Context) error {
	if topology := n.router.Topology(); topology.Version == 0 || topology.GetMember(n.ID()) == nil || !n.isOpen() {
		return errors.New("this node has not joined the cluster yet")
	}
	if n.isStopping.Load() {
		return errors.New("this node is stopping")
	}
	for shard := range machine.ShardID(n.ShardCount() + 1) {
		pingCtx, cancel := context.WithTimeout(ctx, readinessTimeout)
		_, err := pingShard.Call(pingCtx, n, shard, &wire.Empty{})
		cancel()
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

func (n *Node) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := n.CheckReady(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// FetchReports returns the report of each node that answers.
func FetchReports(ctx context.Context, router *cluster.Router) map[cluster.NodeID]*placement.NodeReport {
	reports := map[cluster.NodeID]*placement.NodeReport{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, id := range router.Topology().ListNodes() {
		group.Go(func() {
			if report, err := cluster.CallNode(ctx, router, id, FetchReport, &wire.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[id] = report
			}
		})
	}
	group.Wait()
	return reports
}

// CountUnhealthyShards returns the number of shards that have no leader in reports, or a replica
// that is moving, down or behind.
func CountUnhealthyShards(topology *cluster.Topology, reports map[cluster.NodeID]*placement.NodeReport) int {
	planned := topology.Clone() // includes the moves that the controller is about to start
	placement.Plan(planned)
	isHealthy := map[machine.ShardID]bool{}
	for _, report := range reports {
		for _, shard := range report.Shards {
			if expected := planned.Shards[shard.Shard]; shard.IsHealthy && expected.IsSettled() && slices.Equal(shard.Voters, expected.Replicas) {
				isHealthy[shard.Shard] = true
			}
		}
	}
	return len(topology.Shards) - len(isHealthy)
}
