package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// Every mutation carries a deadline, which the shard that applies it enforces on its own clock. The
// deadline precedes the return of the call and the earliest expiry of any lock of the host. So a lock
// passes on, by an unlock or by expiry, only once every change of its holder has taken effect or
// never can. See journal/unknown-outcomes.md.

// discountDrift returns the least that one clock can advance while another advances by duration.
func discountDrift(duration time.Duration) time.Duration { return duration - duration.Abs()/10 }

// shardClocks holds the latest reading of each shard leader's clock.
type shardClocks struct {
	mutex    sync.Mutex
	readings map[statemachine.ShardID]clockReading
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
	if s.readings == nil {
		s.readings = map[statemachine.ShardID]clockReading{}
	}
	s.readings[reading.Shard] = clockReading{reading, now}
}

// convertTime returns, for each shard, a time that its clock reaches no later than clock.Now reaches
// local. A shard without a reading gets term 0, which it answers with one.
func (s *shardClocks) convertTime(local time.Duration, shards []statemachine.ShardID) []model.ShardTime {
	times := make([]model.ShardTime, len(shards))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, shard := range shards {
		reading := s.readings[shard]
		times[index] = model.ShardTime{Shard: shard, Term: reading.Term, Uptime: reading.Uptime + int64(discountDrift(local-reading.receiveTime))}
	}
	return times
}

// mutate sends request under a new id of held, which it stores in *id.
func mutate[Request any](ctx context.Context, c *Client, held *lease,
	method rpc.Method[Request, protocol.FileReply], request *Request, id *model.RequestID,
) (reply *protocol.FileReply, err error) {
	if *id, err = held.takeSlot(ctx); err != nil {
		return nil, err
	}
	defer held.freeSlot(*id)
	return sendMutation(ctx, c, held, method, request, id)
}

// sendMutation sends request under *id, which is part of it. When it returns, the request has taken
// effect or never will, unless it is sent again. After an unknown outcome, doing so tells which.
// The router owns every repetition.
func sendMutation[Request any](ctx context.Context, c *Client, held *lease,
	method rpc.Method[Request, protocol.FileReply], request *Request, id *model.RequestID,
) (*protocol.FileReply, error) {
	shards := []statemachine.ShardID{any(request).(protocol.Routed).GetShard()}
	if rename, isRename := any(request).(*protocol.RenameRequest); isRename {
		shards = slices.Compact(append(shards, rename.Target.Directory.Home()))
	}
	if removed := c.findRemovedDirectory(request); removed != 0 && !slices.Contains(shards, removed.Home()) {
		shards = append(shards, removed.Home())
	}
	_, isLockRequest := any(request).(*protocol.LockRequest)
	needsTrust := !isLockRequest && !failpoint.IsDisabled(failpoint.Fencing)
	callDeadline := clock.Now() + c.config.Timeout
	if end, isSet := ctx.Deadline(); isSet {
		callDeadline = clock.Now() + time.Until(end)
	}
	deadline := callDeadline
	setDeadlines := func() {
		if needsTrust {
			deadline = min(callDeadline, c.getChangeDeadline(held), c.getPeerDeadline(ctx))
		}
		id.Deadlines = c.clocks.convertTime(deadline, shards)
	}
	setDeadlines()
	c.releasePages(request)
	var reply *protocol.FileReply
	err := c.router.Route(ctx, shards[0], func(conn *rpc.Conn) (err error) {
		if reply, err = method.Call(ctx, conn, request); err != nil {
			return err
		}
		if c.clocks.recordReading(reply.Clock); reply.Outcome != protocol.OutcomeLate {
			return nil
		}
		if needsTrust {
			err = c.awaitChangeTrust(ctx, held)
		}
		if !slices.Contains(shards, reply.Clock.Shard) { // The file has moved there.
			shards = append(shards, reply.Clock.Shard)
		}
		setDeadlines()
		return cmp.Or(err, membership.ErrRepeat)
	})
	if isOutcomeUnknown(err) {
		_ = clock.Sleep(c.ctx, deadline+model.SettleTime-clock.Now())
	}
	if err != nil {
		c.noteFencing(held, err)
		return nil, err
	}
	return reply, nil
}

// findRemovedDirectory returns the cached directory that request would remove or replace, or 0.
func (c *Client) findRemovedDirectory(request any) model.InodeID {
	var stat model.Stat
	switch request := request.(type) {
	case *protocol.RemoveRequest:
		stat, _, _ = c.directories.Get(request.Location)
	case *protocol.RenameRequest:
		stat, _, _ = c.directories.Get(request.Target)
	}
	return stat.Inode
}

// getChangeDeadline returns the time on clock.Now before which neither held nor any of its locks expires.
func (c *Client) getChangeDeadline(held *lease) time.Duration {
	return min(time.Duration(held.trustedUntil.Load()), held.locks.getDeadline(held.duration))
}

// awaitChangeTrust waits until the change deadline of held is in the future. It fails if held has expired.
func (c *Client) awaitChangeTrust(ctx context.Context, held *lease) error {
	if err := c.awaitLease(ctx, held, func() bool { return held.isFenced() || clock.Now() < c.getChangeDeadline(held) }); err != nil {
		return err
	}
	if held.isFenced() {
		return errFenced
	}
	return c.awaitPeerLocks(ctx, getCallers(ctx)...)
}
