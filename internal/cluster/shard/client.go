package shard

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const clientPollInterval = 200 * time.Millisecond

// Client is a statemachine.Caller for a tool outside the cluster. An admin certificate may run every
// query, and the commands of the system shard.
type Client struct {
	*membership.Router
	// Registry supplies the response types. The methods that manage nodes need membership.Register.
	Registry *statemachine.Registry
}

// Call implements statemachine.Caller.
func (c Client) Call(ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message) (wire.Message, error) {
	var response wire.Message
	err := c.Route(ctx, shard, func(conn *rpc.Conn) (err error) {
		response, err = executeRemotely(ctx, conn, c.Registry, shard, id, request)
		return err
	})
	return response, err
}

// SetNodeState runs membership.SetNodeState.
func (c Client) SetNodeState(ctx context.Context, id membership.NodeID, state membership.MemberState) error {
	topology, err := membership.SetNodeState.Call(ctx, c, statemachine.SystemShard, &membership.NodeStateRequest{ID: id, State: state})
	if err == nil {
		c.OfferTopology(topology)
	}
	return err
}

// pollTopology calls isDone with the current Topology until it returns true or an error.
func (c Client) pollTopology(ctx context.Context, isDone func(*membership.Topology) (bool, error)) error {
	for {
		topology, err := membership.ReadTopology.Call(ctx, c, statemachine.SystemShard, &wire.Empty{})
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

// WaitUntilHealthy returns the first healthy Overview. report receives each Overview.UnhealthyCount.
func (c Client) WaitUntilHealthy(ctx context.Context, report func(remaining int)) (*Overview, error) {
	last := &Overview{Problems: []string{"the system shard does not answer; see duplexfs status"}}
	err := c.pollTopology(ctx, func(*membership.Topology) (bool, error) {
		if overview := FetchOverview(ctx, c.Router); ctx.Err() == nil {
			last = overview
			report(last.UnhealthyCount)
		}
		return last.IsHealthy, nil
	})
	if err != nil {
		return nil, fmt.Errorf("the cluster is %s: %w", last.FormatHealth(), err)
	}
	return last, nil
}

// VouchForNode states that the disk of the running node id is not an old copy. It needs no quorum.
func (c Client) VouchForNode(ctx context.Context, id membership.NodeID) error {
	_, err := membership.CallNode(ctx, c.Router, id, vouchMethod, &wire.Empty{})
	return err
}

// DrainNode returns once node id has no replica and, unless it is down, has passed its drain checks.
// report receives the number of replicas that it still has.
func (c Client) DrainNode(ctx context.Context, id membership.NodeID, report func(remaining int)) error {
	if err := c.SetNodeState(ctx, id, membership.StateDraining); err != nil {
		return err
	}
	return c.pollTopology(ctx, func(topology *membership.Topology) (bool, error) {
		member, remaining := topology.GetMember(id), topology.CountReplicas(id)
		if member.State == membership.StateActive {
			return false, fmt.Errorf("the drain of node %d was cancelled", id)
		}
		report(remaining)
		return remaining == 0 && (member.IsDrained || member.IsDown || member.State == membership.StateRemoved), nil
	})
}

// RemoveNode drains and removes node id. A node that is down is drained too, so a node without
// which a shard has no quorum is never locked out.
func (c Client) RemoveNode(ctx context.Context, id membership.NodeID, report func(remaining int)) error {
	if member := c.Topology().GetMember(id); member != nil && member.State == membership.StateRemoved {
		return nil
	}
	if id != 0 && id == c.Credentials().Identity().NodeID {
		return fmt.Errorf("this command uses the certificate of node %d: run it on another gateway", id)
	}
	if err := c.DrainNode(ctx, id, report); err != nil {
		return err
	}
	return c.SetNodeState(ctx, id, membership.StateRemoved)
}
