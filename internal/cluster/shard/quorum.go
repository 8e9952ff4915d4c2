package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const survivorRetryDelay = 500 * time.Millisecond

var (
	listSurvivorsMethod = rpc.NewMethod[wire.Empty, survivorList](700, "shard.list_survivors")
	forceQuorumMethod   = rpc.NewMethod[Survivor, wire.Empty](701, "shard.force_quorum")
)

// QuorumPlan says how a cluster continues without its lost nodes and disks.
type QuorumPlan struct {
	// Survivors has the most current replica of each shard that has lost its majority.
	Survivors []Survivor
	topology  *membership.Topology
}

func (n *Node) registerQuorumRecovery() {
	statemachine.RegisterSuspension(n.config.Registry)
	rpc.Handle(n.Mux(), listSurvivorsMethod, pki.RoleNode|pki.RoleAdmin, n.serveListSurvivors)
	rpc.Handle(n.Mux(), forceQuorumMethod, pki.RoleNode|pki.RoleAdmin, n.serveForceQuorum)
}

func (n *Node) serveListSurvivors(context.Context, *rpc.Conn, *wire.Empty) (*survivorList, error) {
	ends, err := n.runtime.ListLogEnds()
	list := &survivorList{Topology: n.router.Topology()}
	for _, end := range ends {
		survivor := Survivor{
			Shard: end.Group, Node: n.ID(), Replica: end.Replica, Term: end.Term, Index: end.Index, Voters: end.Voters,
		}
		if end.LastCommand != nil {
			survivor.LastCommandTime = int64(binary.BigEndian.Uint64(end.LastCommand[commandTimeOffset:]))
		}
		list.Survivors = append(list.Survivors, survivor)
	}
	return list, err
}

// serveForceQuorum suspends a data shard before it can have a leader, because its state can contradict
// that of the other shards.
func (n *Node) serveForceQuorum(ctx context.Context, _ *rpc.Conn, survivor *Survivor) (*wire.Empty, error) {
	var command []byte
	if survivor.Shard != statemachine.SystemShard {
		command = encodeCommand(statemachine.Suspend.ID, n.ShardCount(), &statemachine.Suspension{
			IsBehind: true, LastCommandTime: survivor.LastCommandTime,
		})
	}
	return nil, n.runtime.ForceSoleVoter(ctx, survivor.Shard, command)
}

// survivorTimeout is long, because a gateway that is only slow must not pass for lost.
const survivorTimeout = 5 * time.Second

// PlanQuorums changes nothing. It fails unless lost names exactly the nodes that do not answer.
func (c Client) PlanQuorums(ctx context.Context, lost []membership.NodeID) (*QuorumPlan, error) {
	known := c.Topology()
	replies := membership.CallNodes(ctx, c.Router, known.ListNodes(), survivorTimeout, listSurvivorsMethod, &wire.Empty{})
	// A call waits only briefly for a handshake, and a slow one must not suggest that a gateway is lost.
	deadline := clock.Now() + survivorTimeout
	for index := range replies {
		for isRetried := false; replies[index].Err != nil && !slices.Contains(lost, replies[index].Node) &&
			ctx.Err() == nil && (!isRetried || clock.Now() < deadline); isRetried = true {
			time.Sleep(survivorRetryDelay)
			replies[index] = membership.CallNodes(ctx, c.Router, []membership.NodeID{replies[index].Node}, survivorTimeout,
				listSurvivorsMethod, &wire.Empty{})[0]
		}
	}
	for _, reply := range replies {
		if reply.Err == nil {
			c.OfferTopology(reply.Response.Topology)
		}
	}
	plan := &QuorumPlan{topology: c.Topology().Clone()}
	if !slices.Equal(plan.topology.ListNodes(), known.ListNodes()) {
		return c.PlanQuorums(ctx, lost)
	}
	for _, id := range lost {
		if plan.topology.GetMember(id) == nil {
			if !canHaveJoined(known, id) {
				return nil, fmt.Errorf("--lost %d is not a gateway of this cluster: see duplexfs node list", id)
			}
			plan.topology.AddMember(membership.Member{ID: id})
		}
		member := plan.topology.GetMember(id)
		member.State, member.IsDown = membership.StateRemoved, true
	}
	replicas := make([][]Survivor, len(known.Shards))
	for _, reply := range replies {
		switch isLost := slices.Contains(lost, reply.Node); {
		case reply.Err != nil && !isLost:
			return nil, fmt.Errorf("gateway %d does not answer: start it or, if it is gone for good, name it in --lost: %w",
				reply.Node, reply.Err)
		case reply.Err == nil && isLost:
			return nil, fmt.Errorf("gateway %d answers: leave it out of --lost, even if its disk is empty", reply.Node)
		case reply.Err == nil:
			for _, survivor := range reply.Response.Survivors {
				replicas[survivor.Shard] = append(replicas[survivor.Shard], survivor)
			}
		}
	}
	if len(replicas[statemachine.SystemShard]) == 0 {
		return nil,
			fmt.Errorf("no gateway has a replica of shard %d, which holds the certificate authority: "+
				"create a new cluster on the bucket", statemachine.SystemShard)
	}
	for shard := range replicas {
		plan.addShard(statemachine.ShardID(shard), replicas[shard], lost)
	}
	return plan, nil
}

// canHaveJoined reports whether the lost nodes can have issued id while the survivors, which have topology, were down.
// Its removal refuses its certificate, and keeps a later node from getting the id.
func canHaveJoined(topology *membership.Topology, id membership.NodeID) bool {
	const maxUnseenCount = 100
	return id >= membership.GetFirstNodeID(topology.Site) &&
		id <= topology.Members[len(topology.Members)-1].ID+maxUnseenCount
}

func (p *QuorumPlan) addShard(shard statemachine.ShardID, replicas []Survivor, lost []membership.NodeID) {
	nodes, placement := p.topology.ListNodes(), &p.topology.Shards[shard]
	newest := slices.MaxFunc(append(replicas, Survivor{Shard: shard, Node: nodes[int(shard)%len(nodes)]}),
		func(left, right Survivor) int {
			return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
		})
	voters := slices.DeleteFunc(replicas, func(replica Survivor) bool {
		return !slices.Contains(newest.Voters, replica.Replica)
	})
	if len(voters) <= len(newest.Voters)/2 {
		p.Survivors = append(p.Survivors, newest)
		*placement = membership.Placement{
			Replicas: []membership.NodeID{newest.Node}, Voters: []membership.NodeID{newest.Node}, Leader: newest.Node,
		}
	} else if slices.Contains(lost, placement.Leader) {
		placement.Leader = newest.Node
	}
}

// RestoreQuorums gives every shard a quorum, and removes the lost nodes. The data shards of
// plan.Survivors are then suspended.
func (c Client) RestoreQuorums(ctx context.Context, plan *QuorumPlan) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, survivor := range plan.Survivors {
		group.Go(func() error {
			_, err := membership.CallNode(groupCtx, c.Router, survivor.Node, forceQuorumMethod, &survivor)
			return err
		})
	}
	for _, node := range plan.topology.ListNodes() {
		group.Go(func() error { return c.VouchForNode(groupCtx, node) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	topology, err := membership.ForceTopology.Call(ctx, c, statemachine.SystemShard, plan.topology)
	if err == nil {
		c.OfferTopology(topology)
	}
	return err
}
