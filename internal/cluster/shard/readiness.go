package shard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const readinessTimeout = 2 * time.Second

var pingShard = statemachine.NewQuery[wire.Empty, wire.Empty](25, "shard.ping")

func servePing(*statemachine.View, *wire.Empty) (*wire.Empty, error) { return nil, nil }

// CheckReady returns nil if this node is a member of a cluster and reaches a leader of every shard.
func (n *Node) CheckReady(ctx context.Context) error {
	if topology := n.router.Topology(); topology.Version == 0 || topology.GetMember(n.ID()) == nil || !n.isOpen() {
		return errors.New("this node has not joined the cluster yet")
	}
	if n.isStopping.Load() {
		return errors.New("this node is stopping")
	}
	for shard := range statemachine.ShardID(n.ShardCount() + 1) {
		pingCtx, cancel := context.WithTimeout(ctx, readinessTimeout)
		_, err := pingShard.Call(pingCtx, n, shard, &wire.Empty{})
		cancel()
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return nil
}

// checkOwnHealth adds this node's part of FetchOverview to CheckReady. The failure of another node
// leaves this one ready, so that a load balancer keeps the survivors.
func (n *Node) checkOwnHealth(ctx context.Context) error {
	var leaders []placement.ShardReport
	err := n.CheckReady(ctx)
	if err == nil {
		var nodes []membership.NodeID
		for shard := range statemachine.ShardID(n.ShardCount() + 1) {
			nodes = append(nodes, n.router.GetLeader(shard))
		}
		slices.Sort(nodes)
		if _, leaders = fetchReports(ctx, n.router, slices.Compact(nodes)); len(leaders) < len(nodes) {
			err = fmt.Errorf("shards whose leader is changing: %d", len(nodes)-len(leaders))
		}
	}
	if n.isOpen() {
		for _, problem := range n.listProblems(ctx, &healthRequest{Leaders: leaders}) {
			err = errors.Join(err, errors.New(problem))
		}
	}
	return err
}

func (n *Node) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := n.checkOwnHealth(request.Context()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
