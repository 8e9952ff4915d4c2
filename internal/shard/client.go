package shard

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/clock"
	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/wire"
)

const clientPollInterval = 200 * time.Millisecond

// Client is a machine.Caller for a tool outside the cluster. An admin certificate may run every
// query, and the commands of the system shard.
type Client struct {
	*cluster.Router
	// Registry supplies the response types. The methods that manage nodes need cluster.Register.
	Registry *machine.Registry
}

// Call implements machine.Caller.
func (c Client) Call(ctx context.Context, shard machine.ShardID, id machine.OperationID, request wire.Message) (wire.Message, error) {
	var response wire.Message
	err := c.Route(ctx, shard, func(conn *rpc.Conn) (err error) {
		response, err = executeRemotely(ctx, conn, c.Registry, shard, id, request)
		return err
	})
	return response, err
}

// SetNodeState runs cluster.SetNodeState.
func (c Client) SetNodeState(ctx context.Context, id cluster.NodeID, state cluster.MemberState) error {
	topology, err := cluster.SetNodeState.Call(ctx, c, machine.SystemShard, &cluster.NodeStateRequest{ID: id, State: state})
	if err == nil {
		c.OfferTopology(topology)
	}
	return err
}

// pollTopology calls isDone with the current Topology until it returns true or an error.
func (c Client) pollTopology(ctx context.Context, isDone func(*cluster.Topology) (bool, error)) error {
	for {
		topology, err := cluster.ReadTopology.Call(ctx, c, machine.SystemShard, &wire.Empty{})
		if err != nil {
			return err
		}
		c.OfferTopology(topology)
		if done, err := isDone(topology); done || err != nil {
			return err
		}
		if err := clock.Sleep(ctx, clientPollInterval); err != nil {
			return err
		}
	}
}

// WaitUntilHealthy returns once CountUnhealthyShards is 0. report receives each count.
func (c Client) WaitUntilHealthy(ctx context.Context, report func(remaining int)) error {
	err := c.pollTopology(ctx, func(topology *cluster.Topology) (bool, error) {
		remaining := CountUnhealthyShards(topology, FetchReports(ctx, c.Router))
		report(remaining)
		return remaining == 0, nil
	})
	if err != nil {
		return fmt.Errorf("wait for healthy shards: %w", err)
	}
	return nil
}

// DrainNode returns once node id has no replica and, unless it is down, has passed its drain checks.
// report receives the number of replicas that it still has.
func (c Client) DrainNode(ctx context.Context, id cluster.NodeID, report func(remaining int)) error {
	if err := c.SetNodeState(ctx, id, cluster.StateDraining); err != nil {
		return err
	}
	return c.pollTopology(ctx, func(topology *cluster.Topology) (bool, error) {
		member, remaining := topology.GetMember(id), topology.CountReplicas(id)
		if member.State == cluster.StateActive {
			return false, fmt.Errorf("the drain of node %d was cancelled", id)
		}
		report(remaining)
		return remaining == 0 && (member.IsDrained || member.IsDown || member.State == cluster.StateRemoved), nil
	})
}

// RemoveNode drains and removes node id. A node that is down is drained too, so a node without
// which a shard has no quorum is never locked out.
func (c Client) RemoveNode(ctx context.Context, id cluster.NodeID, report func(remaining int)) error {
	if member := c.Topology().GetMember(id); member != nil && member.State == cluster.StateRemoved {
		return nil
	}
	if id != 0 && id == c.Credentials().Identity().NodeID {
		return fmt.Errorf("this command uses the certificate of node %d: run it on another gateway", id)
	}
	if err := c.DrainNode(ctx, id, report); err != nil {
		return err
	}
	return c.SetNodeState(ctx, id, cluster.StateRemoved)
}
