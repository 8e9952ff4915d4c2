package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsOfOneNodePreferDifferentSuccessors(t *testing.T) {
	const replicaCount, groupsPerNode = 5, 4
	for _, nodeCount := range []int{5, 10, 20, 40, 60} {
		successors := map[[2]int]bool{}
		for group := range nodeCount * groupsPerNode {
			for id := uint64(2); id <= replicaCount; id++ {
				follower := &replica{group: GroupID(group), id: id, support: support{leader: 1}}
				for other := uint64(1); other <= replicaCount; other++ {
					if remote := new(remoteReplica); other != id {
						remote.ID = other
						follower.remotes = append(follower.remotes, remote)
					}
				}
				if follower.getElectionRank() == 0 {
					successors[[2]int{group % nodeCount, int(id)}] = true
				}
			}
		}
		require.Greater(t, len(successors), 2*nodeCount, "%d nodes", nodeCount)
	}
}
