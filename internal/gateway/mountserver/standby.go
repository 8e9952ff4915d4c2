package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The lease of an NFS host has its drafts, which only a takeover can continue. So while no gateway renews it, its
// home extends it by itself: it is on standby. That ends if a shard has freed its locks, and never begins if it has a
// name or a share reservation that excludes other hosts.

// maxStandbyDuration is also how long a working gateway keeps the opens of a silent host.
const maxStandbyDuration = time.Hour

// startStandbyTimer follows a renewal of lease, or an extension that leaves it remaining of its standby. It requires
// k.mutex.
func (k *leaseKeeper) startStandbyTimer(lease *namespace.LeaseRecord, remaining time.Duration) {
	k.stopStandbyTimer(lease.Epoch)
	delay := lease.Duration * 2 / 3
	if !lease.IsClaimed || remaining < delay {
		return
	}
	var timer *serviceTimer
	timer = k.clock.AfterFunc(delay, func() {
		if !k.isHarmless(lease) {
			return
		}
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if k.standbyTimers[lease.Epoch] == timer && k.restartTimer(lease) {
			k.startStandbyTimer(lease, remaining-delay)
		}
	})
	k.standbyTimers[lease.Epoch] = timer
}

// stopStandbyTimer requires k.mutex.
func (k *leaseKeeper) stopStandbyTimer(epoch model.LeaseEpoch) {
	if timer := k.standbyTimers[epoch]; timer != nil {
		timer.Stop()
		delete(k.standbyTimers, epoch)
	}
}

// isLeaseHarmless reports whether every shard says that lease excludes nobody. A name that an earlier gateway still
// creates is found before the next extension.
func isLeaseHarmless(ctx context.Context, leader *shard.Leader, shardCount int, lease *namespace.LeaseRecord) bool {
	ctx, cancel := context.WithTimeout(ctx, lease.Duration/3)
	defer cancel()
	request := &protocol.LeaseRequest{Epoch: lease.Epoch}
	for index := range shardCount {
		_, err := namespace.CheckStandby.Call(ctx, leader, statemachine.ShardID(index+1), request)
		if err != nil {
			return false
		}
	}
	return true
}
