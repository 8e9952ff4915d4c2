package replication

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// leaderLeaseDuration is shorter than supportDuration, which tolerates clock rates that differ by 10%.
	leaderLeaseDuration = supportDuration * 9 / 10
	leasePollInterval   = 5 * time.Millisecond
)

// grant states that a peer keeps the promises that it made in epoch at least until expiry, on this node's clock.
type grant struct {
	epoch  uint64
	expiry time.Duration
}

type supporter struct {
	peer  *peer
	epoch uint64
}

// leaderLease is an immutable list of the voters that support a leader. No other leader can be elected
// while it is valid.
type leaderLease struct {
	term uint64
	// requiredCount is the quorum without the leader.
	requiredCount int
	supporters    []supporter
	// outgoing is the lease in the old half of a joint configuration, or nil.
	outgoing *leaderLease
}

func (l *leaderLease) isValid(now time.Duration) bool {
	count := 0
	for _, supporter := range l.supporters {
		if grant := supporter.peer.grant.Load(); grant.epoch == supporter.epoch && now < grant.expiry {
			count++
		}
	}
	return count >= l.requiredCount && (l.outgoing == nil || l.outgoing.isValid(now))
}

func (r *replica) recordSupport(remote *remoteReplica, epoch uint64) {
	if remote.supportEpoch != epoch {
		remote.supportEpoch = epoch
		r.publishLeaderLease()
	}
}

func (r *replica) publishLeaderLease() {
	if r.leadership == nil || r.leadership.isLeaseRevoked {
		return
	}
	current := r.makeLeaderLease(r.membership.Outgoing)
	if r.membership.isJoint() {
		current.outgoing = r.makeLeaderLease(r.membership.Incoming)
	}
	r.leaderLease.Store(current)
}

// makeLeaderLease returns the lease among the voters other than excluded, which can be the leader.
func (r *replica) makeLeaderLease(excluded uint64) *leaderLease {
	lease := &leaderLease{term: r.leadership.term}
	for _, remote := range r.remotes {
		if !remote.IsLearner && remote.ID != excluded {
			lease.supporters = append(lease.supporters, supporter{remote.peer, remote.supportEpoch})
		}
	}
	if lease.requiredCount = (len(lease.supporters) + 1) / 2; excluded == r.id {
		lease.requiredCount = len(lease.supporters)/2 + 1
	}
	return lease
}

// revokeLeaderLease ends the lease for the rest of the term, because successor may now win at any time.
func (r *replica) revokeLeaderLease(successor NodeID) {
	if r.leadership != nil {
		r.leadership.isLeaseRevoked = true
		r.leaderHint.Store(successor)
		r.leaderLease.Store(nil)
	}
}

// getLeaderLease returns the replica of group and its lease, or status.NotLeader unless it leads in term.
func (rt *Runtime) getLeaderLease(group GroupID, term uint64) (*replica, *leaderLease, error) {
	if r := rt.getReplicas()[group]; r != nil {
		if current := r.leaderLease.Load(); current != nil && current.term == term {
			return r, current, nil
		}
	}
	return nil, nil, rt.newNotLeaderError(group)
}

// Read calls read with a linearizable view of group, which this node must lead in term. It needs no
// message. While the lease is not valid it waits, until the term or ctx ends.
func (rt *Runtime) Read(ctx context.Context, group GroupID, term uint64, read func(kv.Reader)) error {
	for {
		r, current, err := rt.getLeaderLease(group, term)
		if err != nil {
			return err
		}
		if current.isValid(clock.Now()) {
			r.workCount.Add(1)
			return rt.readReplica(group, r, read)
		}
		if err := clock.Sleep(ctx, leasePollInterval); err != nil {
			return status.Errorf(status.Unavailable, "the leader of group %d has no contact with its quorum: %v", group, err)
		}
	}
}

// ReadLocal calls read with the state of this node's replica, which may be stale. It returns
// status.NotLeader if the node has no replica of group.
func (rt *Runtime) ReadLocal(group GroupID, read func(kv.Reader)) error {
	return rt.readReplica(group, rt.getReplicas()[group], read)
}

func (rt *Runtime) readReplica(group GroupID, r *replica, read func(kv.Reader)) error {
	if r == nil || !r.partition.Read(read) {
		return rt.newNotLeaderError(group)
	}
	return nil
}
