package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	clientPollInterval         = 200 * time.Millisecond
	missingDataWarningInterval = 30 * time.Second
)

// Client is a statemachine.Caller for a tool outside the cluster. An admin certificate may run every
// query, and the commands of the system shard.
type Client struct {
	*membership.Router
	// Registry supplies the response types. The methods that manage nodes need membership.Register.
	Registry *statemachine.Registry
}

// Call implements statemachine.Caller.
func (c Client) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	var response wire.Message
	err := c.Route(ctx, shard, func(conn *rpc.Conn) (err error) {
		response, err = executeRemotely(ctx, conn, c.Registry, shard, id, request)
		return err
	})
	return response, err
}

// SetNodeState runs membership.SetNodeState.
func (c Client) SetNodeState(ctx context.Context, id membership.NodeID, state membership.MemberState) error {
	topology, err := membership.SetNodeState.Call(ctx, c, statemachine.SystemShard,
		&membership.NodeStateRequest{ID: id, State: state})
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

// DrainNode returns once node id has no replica and has passed its drain checks or, if it is down,
// the other nodes lack no data. report receives the number of replicas that it still has.
func (c Client) DrainNode(ctx context.Context, id membership.NodeID, report func(remaining int)) error {
	return c.drainNode(ctx, id, false, report)
}

func (c Client) drainNode(
	ctx context.Context, id membership.NodeID, acceptsLoss bool, report func(remaining int),
) error {
	if err := c.SetNodeState(ctx, id, membership.StateDraining); err != nil {
		return err
	}
	var missingData error
	warning := rate.Sometimes{Interval: missingDataWarningInterval}
	err := c.pollTopology(ctx, func(topology *membership.Topology) (bool, error) {
		member, remaining := topology.GetMember(id), topology.CountReplicas(id)
		if member.State == membership.StateActive {
			return false, fmt.Errorf("the drain of node %d was cancelled", id)
		}
		report(remaining)
		isDone := remaining == 0 &&
			(member.IsDrained || member.State == membership.StateRemoved || member.IsDown && acceptsLoss)
		if isDone || remaining > 0 || !member.IsDown {
			missingData = nil
			return isDone, nil
		}
		err := c.checkRemainingCopies(ctx, topology)
		if err != nil && ctx.Err() == nil {
			missingData = fmt.Errorf(
				"gateway %d is down and may have the only copy of saved data: start it or, if its disk is gone for good, "+
					"run duplexfs node remove %d --accept-data-loss, then duplexfs fsck: %w", id, id, err)
			warning.Do(func() { slog.Warn("waiting until the other gateways have all data", "reason", missingData) })
		}
		return err == nil, nil
	})
	if err != nil {
		return errors.Join(err, missingData)
	}
	return nil
}

// checkRemainingCopies fails unless each node that is up has all data of its shards. Chunks follow the
// replicas, so a node without replicas can still have their only copy.
func (c Client) checkRemainingCopies(ctx context.Context, topology *membership.Topology) error {
	nodes := slices.DeleteFunc(topology.ListNodes(), func(id membership.NodeID) bool { return !topology.IsUp(id) })
	reports, leaders := fetchReports(ctx, c.Router, nodes)
	for _, report := range reports {
		if report.Err != nil || report.Response.TopologyVersion < topology.Version {
			return fmt.Errorf("gateway %d has not confirmed topology version %d", report.Node, topology.Version)
		}
	}
	if len(leaders) < len(topology.Shards) {
		return fmt.Errorf("shards without a leader: %d", len(topology.Shards)-len(leaders))
	}
	for _, check := range membership.CallNodes(ctx, c.Router, nodes, healthCheckTimeout, checkHealthMethod,
		&healthRequest{Leaders: leaders, IsDataOnly: true}) {
		if check.Err != nil {
			return fmt.Errorf("gateway %d: %w", check.Node, check.Err)
		}
		if problems := check.Response.Problems; len(problems) > 0 {
			return fmt.Errorf("gateway %d: %s", check.Node, strings.Join(problems, "; "))
		}
	}
	return nil
}

// RemoveNode drains and removes node id. A node that is down is drained too, so a node without
// which a shard has no quorum is never locked out. acceptsLoss removes it even if it has the only copy of a chunk.
func (c Client) RemoveNode(
	ctx context.Context, id membership.NodeID, acceptsLoss bool, report func(remaining int),
) error {
	if member := c.Topology().GetMember(id); member != nil && member.State == membership.StateRemoved {
		return nil
	}
	if id != 0 && id == c.Credentials().Identity().NodeID {
		return fmt.Errorf("this command uses the certificate of node %d: run it on another gateway", id)
	}
	for {
		if err := c.drainNode(ctx, id, acceptsLoss, report); err != nil {
			return err
		}
		// status.NotEmpty says that the node has returned since the drain.
		if err := c.SetNodeState(ctx, id, membership.StateRemoved); !status.Is(err, status.NotEmpty) {
			return err
		}
	}
}
