package replication

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// leaseDuration is shorter than supportDuration, which tolerates clock rates that differ by 10%.
	leaseDuration     = supportDuration * 9 / 10
	leasePollInterval = 5 * time.Millisecond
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

// lease is an immutable list of the voters that support a leader. No other leader can be elected
// while it is valid.
type lease struct {
	term uint64
	// requiredCount is the quorum without the leader.
	requiredCount int
	supporters    []supporter
}

func (l *lease) isValid(now time.Duration) bool {
	count := 0
	for _, supporter := range l.supporters {
		if grant := supporter.peer.grant.Load(); grant.epoch == supporter.epoch && now < grant.expiry {
			count++
		}
	}
	return count >= l.requiredCount
}

func (r *replica) recordSupport(remote *remoteReplica, epoch uint64) {
	if remote.supportEpoch != epoch {
		remote.supportEpoch = epoch
		r.publishLease()
	}
}

func (r *replica) publishLease() {
	if r.leadership == nil || r.leadership.isLeaseRevoked {
		return
	}
	current := &lease{term: r.leadership.term}
	for _, remote := range r.remotes {
		if !remote.IsLearner {
			current.supporters = append(current.supporters, supporter{remote.peer, remote.supportEpoch})
		}
	}
	current.requiredCount = (len(current.supporters) + 1) / 2
	r.lease.Store(current)
}

// revokeLease ends the lease for the rest of the term, because successor may now win at any time.
func (r *replica) revokeLease(successor NodeID) {
	if r.leadership != nil {
		r.leadership.isLeaseRevoked = true
		r.leaderHint.Store(successor)
		r.lease.Store(nil)
	}
}

// getLease returns the replica of group and its lease, or status.NotLeader unless it leads in term.
func (h *Host) getLease(group GroupID, term uint64) (*replica, *lease, error) {
	if r := h.getReplicas()[group]; r != nil {
		if current := r.lease.Load(); current != nil && current.term == term {
			return r, current, nil
		}
	}
	return nil, nil, h.newNotLeaderError(group)
}

// Read calls read with a linearizable view of group, which this node must lead in term. It needs no
// message. While the lease is not valid it waits, until the term or ctx ends.
func (h *Host) Read(ctx context.Context, group GroupID, term uint64, read func(kv.Reader)) error {
	for {
		r, current, err := h.getLease(group, term)
		if err != nil {
			return err
		}
		if current.isValid(clock.Now()) {
			r.workCount.Add(1)
			return h.readReplica(group, r, read)
		}
		if err := clock.Sleep(ctx, leasePollInterval); err != nil {
			return status.Errorf(status.Unavailable, "the leader of group %d has no contact with its quorum: %v", group, err)
		}
	}
}

// ReadLocal calls read with the state of this node's replica, which may be stale. It returns
// status.NotLeader if the node has no replica of group.
func (h *Host) ReadLocal(group GroupID, read func(kv.Reader)) error {
	return h.readReplica(group, h.getReplicas()[group], read)
}

func (h *Host) readReplica(group GroupID, r *replica, read func(kv.Reader)) error {
	if r == nil || !r.partition.Read(read) {
		return h.newNotLeaderError(group)
	}
	return nil
}
