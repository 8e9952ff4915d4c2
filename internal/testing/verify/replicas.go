package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

// maxReportedValueBytes bounds each value in the message of a violation.
const maxReportedValueBytes = 512

// shardDumps has the replicas of one shard.
type shardDumps map[replication.NodeID]replication.ReplicaDump

// compareReplicas requires that the voters of each shard reach one log index within ConvergenceTimeout, and have the
// same rows there. Evictions and loads are commands, so the resident rows and the page index must also be equal.
func (r *run) compareReplicas(ctx context.Context) {
	if r.cluster == nil {
		return
	}
	limit, cancel := context.WithTimeout(ctx, r.ConvergenceTimeout)
	defer cancel()
	isCompared := map[replication.GroupID]bool{}
	err := r.pollCondition(ctx, limit, func() error {
		dumpsByShard, err := r.dumpReplicas(limit)
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		for shard, dumps := range dumpsByShard {
			if !isCompared[shard] {
				shardErr := r.compareShard(shard, dumps)
				isCompared[shard], err = shardErr == nil, errors.Join(err, shardErr)
			}
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		r.report.addViolation(check.ReplicaAgreement, "the replicas could not be compared: "+err.Error())
	}
}

func (r *run) dumpReplicas(ctx context.Context) (map[replication.GroupID]shardDumps, error) {
	dumpsByGateway := make([][]replication.ReplicaDump, len(r.cluster.Gateways))
	var group errgroup.Group
	for index, gateway := range r.cluster.Gateways {
		if gateway.IsRunning() {
			group.Go(func() (err error) {
				dumpsByGateway[index], err = gateway.DumpReplicas(ctx)
				return err
			})
		}
	}
	err := group.Wait()
	dumpsByShard := map[replication.GroupID]shardDumps{}
	for index, dumps := range dumpsByGateway {
		for _, dump := range dumps {
			if dumpsByShard[dump.Status.Group] == nil {
				dumpsByShard[dump.Status.Group] = shardDumps{}
			}
			dumpsByShard[dump.Status.Group][replication.NodeID(r.cluster.Gateways[index].ID)] = dump
		}
	}
	return dumpsByShard, err
}

// compareShard returns an error, and compares nothing, unless each voter that is not destroyed has the leader's index.
func (r *run) compareShard(shard replication.GroupID, dumps shardDumps) error {
	nodes := slices.Sorted(maps.Keys(dumps))
	leaderIndex := slices.IndexFunc(nodes, func(node replication.NodeID) bool { return dumps[node].Status.IsLeader })
	if leaderIndex < 0 {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	leader := dumps[nodes[leaderIndex]]
	followers := slices.DeleteFunc(slices.Clone(leader.Status.Voters), func(node replication.NodeID) bool {
		return node == nodes[leaderIndex] || !r.cluster.Gateways[node-1].IsRunning()
	})
	for _, node := range followers {
		if dumps[node].Index != leader.Index {
			return fmt.Errorf("shard %d has index %d on gateway %d, and %d on its leader", shard, dumps[node].Index, node,
				leader.Index)
		}
	}
	for _, node := range followers {
		addCount(&r.report.CheckCounts, check.ReplicaAgreement, len(leader.Rows))
		keys := listDifferentKeys(r.cluster.Config.WriteCheck, leader.Rows, dumps[node].Rows)
		if len(keys) > 0 {
			r.report.addViolation(check.ReplicaAgreement, fmt.Sprintf(
				"%d rows of shard %d differ at index %d: key %x is [%.*x] on gateway %d, and [%.*x] on the leader, gateway %d",
				len(keys), shard, leader.Index, keys[0], maxReportedValueBytes, dumps[node].Rows[keys[0]], node,
				maxReportedValueBytes, leader.Rows[keys[0]], nodes[leaderIndex]))
		}
	}
	return nil
}

func listDifferentKeys(comparison replication.Comparison, first, second map[string][]byte) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(first)), maps.Keys(second))
	keys = slices.DeleteFunc(keys, func(key string) bool { return comparison.AreEqual(first[key], second[key]) })
	slices.Sort(keys)
	return slices.Compact(keys)
}
