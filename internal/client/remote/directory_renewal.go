package remote

import (
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// Directory leases are renewed in three ways:
//
//   - A lookup carries the renewals for all shards of its gateway, a few times a second. A busy host needs no other.
//   - A caller that meets an expired lease starts a round of one call per gateway, and waits for its own.
//   - While a host is active, periodic rounds spare it that wait at distant gateways. At a near one it costs less.

const directoryRenewalInterval = dirlease.Duration * 6 / 10

type directoryRenewals struct {
	// isUsed means that the cache was used in the current interval. isPeriodic means that the rounds are running.
	isUsed, isPeriodic atomic.Bool

	mutex sync.Mutex
	// replies has a channel for each shard, which is closed once the latest call that renews its lease has ended.
	replies map[statemachine.ShardID]chan struct{}
}

// GetLeasedDirectory returns the cached directory at location and how long it stays valid without
// a recall. The duration is not positive if there is none.
func (c *Client) GetLeasedDirectory(location model.Location) (model.Stat, time.Duration) {
	stat, remaining, _ := c.directories.Get(location)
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
		c.awaitRenewal(location.Directory.Home())
		stat, _, isTrusted = c.directories.Get(location)
	}
	return stat, isTrusted
}

// recordDirectoryUse starts the periodic rounds, which stop after an interval without a use.
func (c *Client) recordDirectoryUse() {
	r := &c.directoryRenewals
	r.isUsed.Store(true)
	if !r.isPeriodic.Load() && r.isPeriodic.CompareAndSwap(false, true) {
		go clock.Repeat(c.ctx, directoryRenewalInterval, c.runPeriodicRound)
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.startRenewalRound(func(shard statemachine.ShardID) bool {
		return !c.roundTrip.isNear(c.router.GetLeader(shard), now)
	})
	return true
}

// awaitRenewal makes one attempt to renew the lease on shard, and those of the other shards in parallel.
func (c *Client) awaitRenewal(shard statemachine.ShardID) {
	r := &c.directoryRenewals
	r.mutex.Lock()
	c.startRenewalRound(func(statemachine.ShardID) bool { return true })
	reply := r.replies[shard]
	r.mutex.Unlock()
	if reply != nil {
		<-reply
	}
}

// startRenewalRound requires directoryRenewals.mutex.
func (c *Client) startRenewalRound(isSelected func(statemachine.ShardID) bool) {
	r := &c.directoryRenewals
	ticketsByNode := map[membership.NodeID][]dirlease.Ticket{}
	for _, ticket := range c.directories.BeginRenewals(isSelected) {
		node := c.router.GetLeader(ticket.Shard)
		ticketsByNode[node] = append(ticketsByNode[node], ticket)
	}
	if r.replies == nil {
		r.replies = map[statemachine.ShardID]chan struct{}{}
	}
	for node, tickets := range ticketsByNode {
		reply := make(chan struct{})
		for _, ticket := range tickets {
			r.replies[ticket.Shard] = reply
		}
		go func() { // A gateway answers without waiting, and a call to a silent one fails after about a second.
			defer close(reply)
			c.renewDirectories(node, tickets)
		}()
	}
}

// renewDirectories makes one attempt. The next lookup on a shard finds its new leader, and reports any error.
func (c *Client) renewDirectories(node membership.NodeID, tickets []dirlease.Ticket) {
	request := &dirlease.RenewalRequest{Renewals: listRenewals(tickets)}
	reply, err := membership.CallNode(c.NewCallContext(), c.router, node, mountrpc.RenewDirectories, request)
	if err == nil {
		c.roundTrip.addSample(clock.Now() - tickets[0].SendTime)
		c.finishRenewals(tickets, reply.Grants)
	}
}

// beginAttachedRenewals returns the renewals that travel with the lookup of ticket.
func (c *Client) beginAttachedRenewals(ticket dirlease.Ticket) []dirlease.Ticket {
	if !ticket.IsRenewalDue {
		return nil
	}
	node := c.router.GetLeader(ticket.Shard)
	return c.directories.BeginRenewals(func(shard statemachine.ShardID) bool {
		return c.router.GetLeader(shard) == node
	})
}

func listRenewals(tickets []dirlease.Ticket) (renewals []dirlease.Renewal) {
	for _, ticket := range tickets {
		renewals = append(renewals, ticket.Renewal)
	}
	return renewals
}

func (c *Client) finishRenewals(tickets []dirlease.Ticket, grants []*dirlease.Grant) {
	for index := range min(len(tickets), len(grants)) {
		if grants[index] != nil {
			c.directories.FinishLookup(tickets[index], grants[index], nil)
		}
	}
}
