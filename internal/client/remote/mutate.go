package remote

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// Every mutation carries a deadline, which the shard that applies it enforces on its own clock. The
// deadline precedes the return of the call and the earliest expiry of any lock of the host. So a lock
// passes on, by an unlock or by expiry, only once every change of its holder has taken effect or never can.

// DiscountDrift returns the least that one clock can advance while another advances by duration.
func DiscountDrift(duration time.Duration) time.Duration { return duration - duration.Abs()/10 }

// shardClocks holds the latest reading of each shard leader's clock.
type shardClocks struct {
	mutex sync.Mutex
	// readings is indexed by shard.
	readings []clockReading
}

type clockReading struct {
	model.ShardTime
	// receiveTime is on clock.Now.
	receiveTime time.Duration
}

func (s *shardClocks) recordReading(reading model.ShardTime) {
	now := clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*s.getReading(reading.Shard) = clockReading{reading, now}
}

// getReading requires s.mutex.
func (s *shardClocks) getReading(shard statemachine.ShardID) *clockReading {
	if shard > membership.MaxShardCount { // A call to that shard fails.
		return &clockReading{}
	}
	if missingCount := int(shard) + 1 - len(s.readings); missingCount > 0 {
		s.readings = append(s.readings, make([]clockReading, missingCount)...)
	}
	return &s.readings[shard]
}

// convertTime returns, for each shard, a time that its clock reaches no later than clock.Now reaches
// local. A shard without a reading gets term 0, which it answers with one.
func (s *shardClocks) convertTime(local time.Duration, shards []statemachine.ShardID) []model.ShardTime {
	times := make([]model.ShardTime, len(shards))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, shard := range shards {
		reading := s.getReading(shard)
		uptime := reading.Uptime + int64(DiscountDrift(local-reading.receiveTime))
		times[index] = model.ShardTime{Shard: shard, Term: reading.Term, Uptime: uptime}
	}
	return times
}

// ConvertToShardTime returns a time that the clock of shard reaches no later than clock.Now reaches local.
func (c *Client) ConvertToShardTime(local time.Duration, shard statemachine.ShardID) model.ShardTime {
	return c.clocks.convertTime(local, []statemachine.ShardID{shard})[0]
}

// ChangeGuard returns the time on clock.Now before which no lock expires that the caller of a change holds through
// another Client. It waits until that time is in the future, and fails with ErrLockLost if such a lock is lost.
type ChangeGuard func(context.Context) (deadline time.Duration, err error)

type changeGuardKey struct{}

// WithChangeGuard returns a context whose mutations guard bounds.
func WithChangeGuard(ctx context.Context, guard ChangeGuard) context.Context {
	return context.WithValue(ctx, changeGuardKey{}, guard)
}

// Mutate sends request under a new id of held, which it stores in *id.
func Mutate[Request any](ctx context.Context, c *Client, held *Lease,
	method rpc.Method[Request, protocol.FileReply], request *Request, id *model.RequestID,
) (reply *protocol.FileReply, err error) {
	if *id, err = held.TakeSlot(ctx); err != nil {
		return nil, err
	}
	defer held.FreeSlot(*id)
	return SendMutation(ctx, c, held, method, request, id)
}

// SendMutation sends request under *id, which is part of it. When it returns, the request has taken
// effect or never will, unless it is sent again. After an unknown outcome, doing so tells which.
// The router owns every repetition.
func SendMutation[Request any](ctx context.Context, c *Client, held *Lease,
	method rpc.Method[Request, protocol.FileReply], request *Request, id *model.RequestID,
) (*protocol.FileReply, error) {
	shards := c.listDecidingShards(request)
	_, isLockRequest := any(request).(*protocol.LockRequest)
	needsTrust := !isLockRequest && !failpoint.IsDisabled(failpoint.Fencing)
	callDeadline := clock.Now() + c.config.Timeout
	if end, isSet := ctx.Deadline(); isSet {
		callDeadline = clock.Now() + time.Until(end)
	}
	deadline := callDeadline
	if needsTrust {
		// After a failure the deadline has passed. The shard still tells whether an earlier attempt has applied.
		guardDeadline, _ := getGuardDeadline(ctx)
		deadline = min(callDeadline, getChangeDeadline(held), guardDeadline)
	}
	isSequential, largeDirectory := c.mutations.beginMutation()
	defer c.mutations.endMutation()
	paged := c.planMutationPage(request, isSequential, largeDirectory)
	c.releasePages(request)
	var reply *protocol.FileReply
	err := c.router.Route(ctx, shards[0], func(conn *rpc.Conn) (err error) {
		// After a failover, the reading from another call's reply spares this attempt protocol.OutcomeLate.
		id.Deadlines = c.clocks.convertTime(deadline, shards)
		if paged != nil {
			reply, err = mountrpc.MutateWithPage.Call(ctx, conn, &paged.request)
		} else {
			reply, err = method.Call(ctx, conn, request)
		}
		if err != nil {
			return err
		}
		c.clocks.recordReading(reply.Clock)
		if reply.Outcome != protocol.OutcomeLate {
			return nil
		}
		if needsTrust {
			changeDeadline, err := c.awaitChangeDeadline(ctx, held)
			if err != nil {
				return err
			}
			deadline = min(changeDeadline, callDeadline)
		}
		if !slices.Contains(shards, reply.Clock.Shard) { // The file has moved there.
			shards = append(shards, reply.Clock.Shard)
		}
		return membership.ErrRepeat
	})
	if IsOutcomeUnknown(err) {
		_ = clock.Sleep(c.ctx, deadline+model.SettleTime-clock.Now())
	}
	if err != nil {
		c.NoteFencing(held, err)
		return nil, err
	}
	c.keepMutationPage(paged, reply)
	return reply, nil
}

// listDecidingShards returns the shards that check the deadline of request. The first receives it.
func (c *Client) listDecidingShards(request any) []statemachine.ShardID {
	shards := []statemachine.ShardID{request.(protocol.Routed).GetShard()}
	var removed model.Stat
	switch request := request.(type) {
	case *protocol.RemoveRequest:
		removed, _, _ = c.directories.Get(request.Location)
	case *protocol.RenameRequest:
		shards = slices.Compact(append(shards, request.Target.Directory.Home()))
		removed, _, _ = c.directories.Get(request.Target)
	}
	if removed.Inode != 0 && !slices.Contains(shards, removed.Inode.Home()) {
		shards = append(shards, removed.Inode.Home())
	}
	return shards
}

// getChangeDeadline returns the time on clock.Now before which neither held nor any of its locks expires.
func getChangeDeadline(held *Lease) time.Duration {
	return min(time.Duration(held.trustedUntil.Load()), held.locks.getDeadline(held.duration))
}

// getGuardDeadline returns 0 with an error.
func getGuardDeadline(ctx context.Context) (time.Duration, error) {
	guard, _ := ctx.Value(changeGuardKey{}).(ChangeGuard)
	if guard == nil {
		return math.MaxInt64, nil
	}
	deadline, err := guard(ctx)
	if err != nil {
		return 0, err
	}
	return deadline, nil
}

// awaitChangeDeadline waits until a change under held can have a deadline in the future, and returns it.
// It fails if held has expired.
func (c *Client) awaitChangeDeadline(ctx context.Context, held *Lease) (time.Duration, error) {
	err := c.awaitLease(ctx, held, func() bool { return held.IsFenced() || clock.Now() < getChangeDeadline(held) })
	if err != nil {
		return 0, err
	}
	if held.IsFenced() {
		return 0, ErrFenced
	}
	guardDeadline, err := getGuardDeadline(ctx)
	return min(getChangeDeadline(held), guardDeadline), err
}
