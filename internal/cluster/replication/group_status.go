package replication

import (
	"cmp"
	"slices"
)

// GroupStatus describes a group as one of its replicas sees it.
type GroupStatus struct {
	Group GroupID
	Term  uint64
	// Leader is 0 if the replica knows no leader.
	Leader   NodeID
	IsLeader bool
	Applied  uint64
	// WorkCount is the number of reads and of written keys for which this replica was the leader.
	WorkCount uint64
	// Target is the last argument of SetReplicas. Voters and Learners are sorted.
	Target, Voters, Learners []NodeID
	// Current lists, on the leader, the voters that are live, lag by at most a few seconds and know the membership.
	Current []NodeID
	// Healthy is set on the leader if the voters equal the target and all are current.
	Healthy bool
	// IsUnverified is set while a restarted replica lacks the proof that it is current. Awaited lists
	// the members whose answers or entries it waits for.
	IsUnverified bool
	Awaited      []NodeID
}

// GetStatus describes each replica of this node, in the order of the groups.
func (rt *Runtime) GetStatus() []GroupStatus {
	var groups []GroupStatus
	// A closed runtime has no replicas.
	_ = rt.callOnLoop(func() error {
		for _, replica := range rt.getReplicas() {
			groups = append(groups, replica.getStatus())
		}
		return nil
	})
	slices.SortFunc(groups, func(a, b GroupStatus) int { return cmp.Compare(a.Group, b.Group) })
	return groups
}

func (r *replica) getStatus() GroupStatus {
	group := GroupStatus{
		Group:     r.group,
		Term:      r.hardState.Term,
		Leader:    r.leaderHint.Load(),
		IsLeader:  r.leadership != nil && r.leadership.isAnnounced,
		Applied:   r.applier.appliedIndex.Load(),
		WorkCount: r.workCount.Load(),
		Target:    slices.Clone(r.membership.Target),
	}
	for _, each := range r.membership.Members {
		if each.IsLearner {
			group.Learners = append(group.Learners, getNodeID(each.ID))
		} else {
			group.Voters = append(group.Voters, getNodeID(each.ID))
		}
	}
	slices.Sort(group.Voters)
	slices.Sort(group.Learners)
	if group.IsLeader {
		group.Current = []NodeID{r.runtime.config.NodeID}
		for _, remote := range r.remotes {
			if !remote.IsLearner && remote.maxCommitIndex >= r.membershipIndex &&
				r.hasReachedIndex(remote, r.leadership.lagIndexes[0]) {
				group.Current = append(group.Current, remote.peer.node)
			}
		}
	}
	group.Healthy = r.membership.isAtTarget() && len(group.Current) == len(group.Target)
	group.IsUnverified = !r.mayElect(r.getLastPosition())
	if group.IsUnverified {
		group.Awaited = r.listAwaitedWitnesses()
		for _, remote := range r.listAwaited(r.getLastPosition()) {
			group.Awaited = append(group.Awaited, remote.peer.node)
		}
	}
	return group
}
