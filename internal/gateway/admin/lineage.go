package admin

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const topologyPollInterval = 10 * time.Millisecond

// lineageMethod fails with status.NotFound unless the gateway has the lineage. No record has one before cluster
// version 5.
var lineageMethod = rpc.NewMethod[lineageRequest, wire.Empty](1041, "admin.check_lineage")

func (s *Server) serveLineage(_ context.Context, _ *rpc.Conn, request *lineageRequest) (*wire.Empty, error) {
	if !s.Ownership.HasLineage(request.Token) {
		return nil, status.Errorf(status.NotFound, "this gateway does not have lineage %q", request.Token)
	}
	return nil, nil
}

// OwnershipPeers implements ownership.Peers.
type OwnershipPeers struct{ Node *shard.Node }

// AwaitClusterID also waits until the gateway acts in the version of its cluster. The first claim then has a lineage,
// and no second version of the record has to follow it.
func (p OwnershipPeers) AwaitClusterID(ctx context.Context) (uint64, error) {
	id, err := p.Node.AwaitClusterID(ctx)
	for err == nil {
		topology := p.Node.Router().Topology()
		if topology.Version != 0 && topology.GetClusterVersion() <= version.GetActive() {
			break
		}
		err = clock.Sleep(ctx, topologyPollInterval)
	}
	return id, err
}

// HasLineage returns at the first gateway that has token, so that a dead one delays no start.
func (p OwnershipPeers) HasLineage(ctx context.Context, token string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	router := p.Node.Router()
	nodes := router.Topology().ListNodes()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			_, err := membership.CallNode(ctx, router, node, lineageMethod, &lineageRequest{Token: token})
			results <- err
		}()
	}
	for range nodes {
		if <-results == nil {
			return true
		}
	}
	return false
}

// HasQuorum makes a linearizable read of the system shard.
func (p OwnershipPeers) HasQuorum(ctx context.Context) bool {
	_, err := membership.ReadTopology.Call(ctx, p.Node, statemachine.SystemShard, &wire.Empty{})
	return err == nil
}
