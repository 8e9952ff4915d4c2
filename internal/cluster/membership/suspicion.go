package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	hintPollInterval = 40 * time.Millisecond
	hintTimeout      = 200 * time.Millisecond
)

// FetchLeaders returns the leaders that a node's replicas follow.
var FetchLeaders = rpc.NewMethod[wire.Empty, LeaderHints](790, "cluster.fetch_leaders")

// awaitReplacement reports whether another node takes over a shard of the node at address while
// isSilent holds. Silence alone can be load, and calls that are abandoned and repeated would add to it.
func (r *Router) awaitReplacement(address string, isSilent func() bool) bool {
	topology := r.Topology()
	index := slices.IndexFunc(topology.Members, func(member Member) bool {
		return member.Address == address && member.State != StateRemoved
	})
	if index < 0 {
		return false
	}
	suspect := topology.Members[index].ID
	var ledShards []int
	var followers []NodeID
	for shard, placement := range topology.Shards {
		if placement.Leader == suspect || r.leaders[shard].Load() == suspect {
			ledShards, followers = append(ledShards, shard), append(followers, placement.Voters...)
		}
	}
	followers = slices.DeleteFunc(followers, func(node NodeID) bool { return node == suspect || !topology.IsUp(node) })
	for len(followers) > 0 && isSilent() {
		if r.adoptSuccessors(followers[rand.N(len(followers))], suspect, ledShards) {
			return isSilent()
		}
		if clock.Sleep(r.ctx, hintPollInterval) != nil {
			break
		}
	}
	return false
}

// adoptSuccessors reports whether follower knows another leader than suspect for any of shards.
func (r *Router) adoptSuccessors(follower, suspect NodeID, shards []int) (isReplaced bool) {
	ctx, cancel := context.WithTimeout(r.ctx, hintTimeout)
	defer cancel()
	hints, err := CallNode(ctx, &Router{routerState: r.routerState}, follower, FetchLeaders, &wire.Empty{})
	if err != nil {
		return false
	}
	for shard, leader := range hints.Leaders {
		if leader != 0 && leader != suspect && slices.Contains(shards, shard) {
			r.leaders[shard].CompareAndSwap(suspect, leader)
			isReplaced = true
		}
	}
	return isReplaced
}
