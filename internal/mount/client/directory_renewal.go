package client

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	directoryRenewalInterval = dirlease.Duration * 6 / 10
	// minRenewalWait is the least time for which a lookup waits for a renewal before it asks the shard itself.
	minRenewalWait = 5 * time.Millisecond
)

// directoryRenewals renews all directory leases in rounds of one call per gateway. The first lookup
// after an idle period starts a round, and the rounds stop after an interval without a lookup. Later rounds
// skip near gateways, where the lookups that a lapsed lease causes cost less than the renewals.
type directoryRenewals struct {
	mutex             sync.Mutex
	isRunning, isUsed bool
	cancelRound       context.CancelFunc
	// replies has a channel for each shard of the latest round, which is closed once its call has ended.
	replies map[statemachine.ShardID]chan struct{}
}

// findLeasedDirectory returns the cached directory at location, if its lease is valid or is being renewed.
func (c *Client) findLeasedDirectory(location model.Location) (model.Stat, bool) {
	if c.config.Strict { // only a lookup checks the bucket
		return model.Stat{}, false
	}
	stat, _, isTrusted := c.directories.Get(location)
	r := &c.directoryRenewals
	r.mutex.Lock()
	if r.isUsed = true; !r.isRunning {
		c.startRenewalRound()
		go clock.Repeat(c.ctx, directoryRenewalInterval, c.finishRenewalRound)
	}
	reply := r.replies[location.Directory.Home()]
	r.mutex.Unlock()
	if !isTrusted && stat.Inode != 0 && reply != nil {
		_, roundTrip := c.roundTrip.getEstimate()
		awaitClose(reply, minRenewalWait+roundTrip)
		stat, _, isTrusted = c.directories.Get(location)
	}
	if isTrusted {
		c.recordUsedDirectory(location)
	}
	return stat, isTrusted
}

// startRenewalRound requires directoryRenewals.mutex.
func (c *Client) startRenewalRound() {
	r := &c.directoryRenewals
	ticketsByNode, now := map[membership.NodeID][]dirlease.Ticket{}, clock.Now()
	for _, ticket := range c.directories.BeginRenewals(func(statemachine.ShardID) bool { return true }) {
		node := c.router.GetLeader(ticket.Shard)
		if !r.isRunning || !c.roundTrip.isNear(node, now) {
			ticketsByNode[node] = append(ticketsByNode[node], ticket)
		}
	}
	r.isRunning, r.isUsed, r.replies = true, false, map[statemachine.ShardID]chan struct{}{}
	ctx, cancel := context.WithCancel(c.ctx)
	r.cancelRound = cancel
	for node, tickets := range ticketsByNode {
		reply := make(chan struct{})
		for _, ticket := range tickets {
			r.replies[ticket.Shard] = reply
		}
		go func() { // ends with the round
			defer close(reply)
			c.renewDirectories(ctx, node, tickets)
		}()
	}
}

func (c *Client) finishRenewalRound() (hasNextRound bool) {
	r := &c.directoryRenewals
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelRound()
	if r.isRunning = r.isUsed; r.isRunning {
		c.startRenewalRound()
	}
	return r.isRunning
}

// renewDirectories makes one attempt. The next lookup on a shard finds its new leader, and reports any error.
func (c *Client) renewDirectories(ctx context.Context, node membership.NodeID, tickets []dirlease.Ticket) {
	request := &dirlease.RenewalRequest{Renewals: make([]dirlease.Renewal, len(tickets))}
	for index, ticket := range tickets {
		request.Renewals[index] = ticket.Renewal
	}
	sendTime := clock.Now()
	reply, err := membership.CallNode(ctx, c.router, node, mountrpc.RenewDirectories, request)
	if err != nil || len(reply.Grants) != len(tickets) {
		return
	}
	c.roundTrip.addSample(clock.Now() - sendTime)
	for index, grant := range reply.Grants {
		if grant != nil {
			c.directories.FinishLookup(tickets[index], grant, nil)
		}
	}
}
