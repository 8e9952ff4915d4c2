package remote

import (
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// Directory leases are renewed in three ways:
//
//   - A lookup carries the renewals for all shards of its gateway, a few times a second. A busy host needs no other.
//   - A caller that meets an expired lease starts a round of one call per gateway, and waits for its own.
//   - While a host is active, periodic rounds spare it that wait at distant gateways. At a near one it costs less.

type directoryRenewals struct {
	dirlease.Rounds
	// isUsed means that the cache was used in the current interval. isPeriodic means that the rounds are running.
	isUsed, isPeriodic atomic.Bool
	// lookups has those of directories whose renewal has failed or whose lease was reset.
	lookups workqueue.ResultCoalescer[model.Location, Entry]
}

// GetLeasedDirectory returns the cached directory at location and how long it stays valid without
// a recall. The duration is not positive if there is none.
func (c *Client) GetLeasedDirectory(location model.Location) (model.Stat, time.Duration) {
	stat, remaining, _ := c.directories.Get(location)
	return stat, remaining
}

// UseLeasedDirectory is GetLeasedDirectory for a name that a program has looked up. It never waits.
func (c *Client) UseLeasedDirectory(location model.Location) (model.Stat, time.Duration) {
	stat, remaining, _ := c.directories.Lookup(location)
	c.recordDirectoryUse()
	return stat, remaining
}

// FindLeasedDirectory answers a lookup of location from the cache. It renews an expired lease first.
func (c *Client) FindLeasedDirectory(location model.Location) (model.Stat, bool) {
	if c.config.Strict { // only a lookup checks the bucket
		return model.Stat{}, false
	}
	stat, _, isTrusted := c.directories.Lookup(location)
	c.recordDirectoryUse()
	if !isTrusted && stat.Inode != 0 {
		c.directoryRenewals.AwaitRenewal(c.ctx, location.Directory.Home())
		stat, _, isTrusted = c.directories.Get(location)
	}
	return stat, isTrusted
}

// recordDirectoryUse starts the periodic rounds, which stop after an interval without a use.
func (c *Client) recordDirectoryUse() {
	r := &c.directoryRenewals
	r.isUsed.Store(true)
	if !r.isPeriodic.Load() && r.isPeriodic.CompareAndSwap(false, true) {
		go clock.Repeat(c.ctx, dirlease.RoundInterval, c.runPeriodicRound)
	}
}

func (c *Client) runPeriodicRound() (hasNextRound bool) {
	r := &c.directoryRenewals
	if !r.isUsed.Swap(false) {
		r.isPeriodic.Store(false)
		return false
	}
	c.recordUsedDirectories(c.directories.EndRound())
	now := clock.Now()
	r.StartRound(func(shard statemachine.ShardID) bool { return !c.roundTrip.isNear(c.router.GetLeader(shard), now) })
	return true
}

func (c *Client) sendRenewals(
	node membership.NodeID, request *dirlease.RenewalRequest,
) (*dirlease.RenewalReply, error) {
	sendTime := clock.Now()
	reply, err := membership.CallNode(c.NewCallContext(), c.router, node, mountrpc.RenewDirectories, request)
	if err == nil {
		now := clock.Now()
		c.roundTrip.addSample(now - sendTime)
		c.roundTrip.recordReply(node, sendTime, now)
	}
	return reply, err
}
