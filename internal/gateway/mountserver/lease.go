package mountserver

import (
	"context"
	"log/slog"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// leaseKeeper decides when the host leases of one shard expire. Renewals are not replicated: a new
// leader starts every lease afresh, which can only make it last longer than its host believes.
type leaseKeeper struct {
	clock      *serviceClock
	expire     func(namespace.LeaseRecord)
	isHarmless func(*namespace.LeaseRecord) bool

	mutex sync.Mutex
	// Invariant: a timer that has fired is never started again.
	timers map[model.LeaseEpoch]*serviceTimer
	// standbyTimers has those of standby.go, for a part of the keys of timers.
	standbyTimers map[model.LeaseEpoch]*serviceTimer
	// connections has that of the last renewal in this term, for a part of the keys of timers.
	connections map[model.LeaseEpoch]*rpc.Conn
}

func newLeaseKeeper(ctx context.Context, leader *shard.Leader, shardCount int, serviceTime *serviceClock) *leaseKeeper {
	expire := func(lease namespace.LeaseRecord) {
		for ctx.Err() == nil {
			if _, err := namespace.ExpireLease.Call(ctx, leader, leader.Shard,
				&protocol.LeaseRequest{Epoch: lease.Epoch}); err == nil {
				expiredCount.Inc()
				slog.Warn("host lease expired", "audit", true, "host", lease.Host, "epoch", lease.Epoch)
				return
			}
			_ = clock.Sleep(ctx, retryDelay)
		}
	}
	return &leaseKeeper{
		clock: serviceTime, expire: expire, standbyTimers: map[model.LeaseEpoch]*serviceTimer{},
		isHarmless: func(lease *namespace.LeaseRecord) bool { return isLeaseHarmless(ctx, leader, shardCount, lease) },
		timers:     map[model.LeaseEpoch]*serviceTimer{}, connections: map[model.LeaseEpoch]*rpc.Conn{},
	}
}

func (k *leaseKeeper) addLease(lease namespace.LeaseRecord) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.timers[lease.Epoch] == nil {
		k.timers[lease.Epoch] = k.clock.AfterFunc(lease.Duration, func() { k.expire(lease) })
		k.startStandbyTimer(&lease, maxStandbyDuration)
	}
}

// extendLease reports false if the lease's expiry has begun.
func (k *leaseKeeper) extendLease(lease *namespace.LeaseRecord) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.restartTimer(lease) {
		return false
	}
	k.startStandbyTimer(lease, maxStandbyDuration)
	return true
}

// restartTimer is extendLease without the standby. It requires k.mutex.
func (k *leaseKeeper) restartTimer(lease *namespace.LeaseRecord) bool {
	timer := k.timers[lease.Epoch]
	if timer == nil || !timer.Stop() {
		return false
	}
	timer.Reset(lease.Duration)
	return true
}

func (k *leaseKeeper) removeLease(epoch model.LeaseEpoch) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if timer := k.timers[epoch]; timer != nil {
		timer.Stop()
		delete(k.timers, epoch)
		delete(k.connections, epoch)
		k.stopStandbyTimer(epoch)
	}
}

func (c *call) acquireLease(ctx context.Context, request *protocol.AcquireLeaseRequest) (_ *protocol.Lease, err error) {
	lease := &namespace.LeaseRecord{Host: c.identity.Name, Duration: c.LeaseDuration, HasDeadlines: true}
	if request.Claim == nil {
		lease, err = namespace.AcquireLease.Call(ctx, c.term.leader, request.Shard, lease)
	} else {
		lease, err = c.claimHost(ctx, request.Claim, *lease)
	}
	if err != nil {
		return nil, err
	}
	c.term.leases.recordConnection(lease.Epoch, c.conn)
	return &protocol.Lease{
		Epoch: lease.Epoch, Duration: lease.Duration, PinInterval: c.PinInterval, AdoptionCount: lease.AdoptionCount,
		Host: lease.Host, Prefix: c.identity.Prefix, ReadOnly: c.identity.ReadOnly, RootSquash: c.identity.RootSquash,
	}, nil
}

func (c *call) getOwnLease(ctx context.Context, epoch model.LeaseEpoch) (lease *namespace.LeaseRecord, err error) {
	if readError := c.term.leader.Read(ctx, func(view *statemachine.View) {
		lease, err = namespace.GetLease(view, epoch), namespace.CheckLease(view, epoch, c.identity.Name)
	}); readError != nil {
		return nil, readError
	}
	if lease == nil {
		return nil, status.Errorf(status.Fenced, "lease epoch %d does not exist", epoch)
	}
	return lease, err
}

func (c *call) renewLease(ctx context.Context, request *protocol.LeaseRequest) (*wire.Empty, error) {
	lease, err := c.getOwnLease(ctx, request.Epoch)
	if err == nil && lease.AdoptionCount != request.AdoptionCount {
		err = namespace.NewAdoptedError(request.Epoch)
	}
	if err == nil && lease.RefusesRenewals { // status.Fenced would be premature
		err = status.Errorf(status.Unavailable, "an operator is ending lease epoch %d", request.Epoch)
	}
	if err == nil && !c.term.leases.extendLease(lease) {
		err = status.Errorf(status.Fenced, "lease epoch %d was not renewed within %v", request.Epoch, lease.Duration)
	}
	if err == nil {
		c.term.leases.recordConnection(request.Epoch, c.conn)
	}
	return nil, err
}

func (c *call) releaseLease(ctx context.Context, request *protocol.LeaseRequest) (*wire.Empty, error) {
	lease, err := c.getOwnLease(ctx, request.Epoch)
	if err != nil && !status.Is(err, status.Fenced) {
		return nil, err
	}
	if lease != nil && lease.AdoptionCount != request.AdoptionCount {
		return nil, nil // It now belongs to another client.
	}
	return namespace.ExpireLease.Call(ctx, c.term.leader, request.GetShard(), request)
}
