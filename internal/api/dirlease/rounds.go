package dirlease

import (
	"context"
	"sync"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// RoundInterval is that of a holder's periodic rounds. It leaves 0.3 s for their replies.
const RoundInterval = Duration * 6 / 10

// Rounds renews the leases of a Cache with one call per gateway. It is safe for concurrent use.
type Rounds struct {
	Cache *Cache
	// GetLeader returns the id of the gateway that probably leads a shard. It must not block.
	GetLeader func(statemachine.ShardID) uint64
	// Send makes one attempt, and fails within a few seconds if the gateway is silent.
	Send func(gateway uint64, request *RenewalRequest) (*RenewalReply, error)

	mutex sync.Mutex
	// replies has a channel for each shard, which is closed once the latest call that renews its lease has ended.
	replies map[statemachine.ShardID]chan struct{}
}

// StartRound starts the renewals of Cache.BeginRenewals, and reports whether there are any.
func (r *Rounds) StartRound(isSelected func(statemachine.ShardID) bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.startRound(isSelected)
}

// AwaitRenewal makes one attempt to renew the lease on shard, and those of the other shards in parallel. After a
// failure, a lookup on the shard finds its new leader and reports any error.
func (r *Rounds) AwaitRenewal(ctx context.Context, shard statemachine.ShardID) {
	r.mutex.Lock()
	r.startRound(SelectAll)
	reply := r.replies[shard]
	r.mutex.Unlock()
	if reply != nil {
		select {
		case <-reply:
		case <-ctx.Done():
		}
	}
}

// SelectAll selects every shard.
func SelectAll(statemachine.ShardID) bool { return true }

func (r *Rounds) startRound(isSelected func(statemachine.ShardID) bool) bool {
	ticketsByGateway := map[uint64][]Ticket{}
	for _, ticket := range r.Cache.BeginRenewals(isSelected) {
		gateway := r.GetLeader(ticket.Shard)
		ticketsByGateway[gateway] = append(ticketsByGateway[gateway], ticket)
	}
	if r.replies == nil {
		r.replies = map[statemachine.ShardID]chan struct{}{}
	}
	for gateway, tickets := range ticketsByGateway {
		done := make(chan struct{})
		for _, ticket := range tickets {
			r.replies[ticket.Shard] = done
		}
		go func() { // ends with Send
			defer close(done)
			reply, err := r.Send(gateway, &RenewalRequest{Renewals: ListRenewals(tickets)})
			if err == nil {
				r.Cache.FinishRenewals(tickets, reply.Grants)
			}
		}()
	}
	return len(ticketsByGateway) > 0
}

// BeginAttachedRenewals returns the renewals that travel with the lookup of ticket.
func (r *Rounds) BeginAttachedRenewals(ticket Ticket) []Ticket {
	if !ticket.isRenewalDue {
		return nil
	}
	gateway := r.GetLeader(ticket.Shard)
	return r.Cache.BeginRenewals(func(shard statemachine.ShardID) bool { return r.GetLeader(shard) == gateway })
}

// ListRenewals returns the part of each ticket that goes in a request.
func ListRenewals(tickets []Ticket) (renewals []Renewal) {
	for _, ticket := range tickets {
		renewals = append(renewals, ticket.Renewal)
	}
	return renewals
}

// FinishRenewals applies the reply to the renewals of tickets.
func (c *Cache) FinishRenewals(tickets []Ticket, grants []*Grant) {
	for index := range min(len(tickets), len(grants)) {
		if grants[index] != nil {
			c.FinishLookup(tickets[index], grants[index], nil)
		}
	}
}
