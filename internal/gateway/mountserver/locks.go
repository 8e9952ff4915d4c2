package mountserver

import (
	"context"
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// awaitTimeout bounds how late a waiter notices that its file moved to another shard or its lease ended.
const awaitTimeout = time.Second

func (c *call) newLockCommand(request *protocol.LockRequest) *namespace.LockCommand {
	command := &namespace.LockCommand{Origin: makeOrigin(c.identity), Request: *request}
	command.Request.Lock.Epoch = request.ID.Epoch
	return command
}

func (c *call) setLock(ctx context.Context, request *protocol.LockRequest) (*protocol.FileReply, error) {
	if err := checkLock(&request.Lock, model.LockExclusive); err != nil {
		return nil, err
	}
	if c.identity.RootSquash && request.Lock.Mode != model.LockNone && !request.Cancel {
		if _, err := c.getFile(ctx, &protocol.GetFileRequest{File: request.File, Content: true}); status.Is(err,
			status.PermissionDenied) {
			return nil, err
		}
	}
	c.expireOverdueConflicts(ctx, request)
	m := &mutation{
		operation: namespace.SetLock.ID, command: c.newLockCommand(request),
		admission: admitWithBucket, isReadOnly: request.Lock.Mode != model.LockExclusive,
	}
	if request.Lock.Mode == model.LockNone || request.Cancel {
		m.admission = admitAlways
	}
	if request.IsFinal && !request.Cancel && request.Lock.IsEntire(model.LockNone) {
		m.hasGrantedEarly = c.grantEarly(ctx, request)
	}
	reply, err := c.runMutation(ctx, m)
	if err != nil || request.Lock.Mode == model.LockNone {
		return reply, err
	}
	return c.addContent(ctx, request, reply)
}

// addContent replaces the reply of a grant with the current snapshot of its inode, unless the host has that.
func (c *call) addContent(
	ctx context.Context, request *protocol.LockRequest, reply *protocol.FileReply,
) (*protocol.FileReply, error) {
	if reply.Outcome != protocol.OutcomeApplied || reply.Snapshot.Stat.Revision == request.KnownRevision {
		return reply, nil
	}
	query := &namespace.FileQuery{
		File: model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}, Origin: makeOrigin(c.identity),
	}
	result, err := namespace.FindFile(ctx, c.term.leader, query)
	switch {
	case status.Is(err, status.NotFound):
		unlinked := &protocol.FileReply{Outcome: protocol.OutcomeUnlinked, IsEarlyGrant: reply.IsEarlyGrant}
		unlinked.Snapshot.Stat.SeparationCount = reply.Snapshot.Stat.SeparationCount
		return unlinked, nil
	case err != nil:
		return nil, err
	}
	if err := c.withholdContent(ctx, result, true); err != nil {
		return nil, err
	}
	trimReply(&result.Reply, true, false)
	c.inlineContent(ctx, &result.Reply.Snapshot)
	result.Reply.IsEarlyGrant = reply.IsEarlyGrant
	return &result.Reply, nil
}

// holderUrgency covers a short edit by the next holder of a contended lock, for which the other waiters wait.
const holderUrgency = 25 * time.Millisecond

func (c *call) awaitLock(ctx context.Context, request *protocol.LockRequest) (*protocol.FileReply, error) {
	streak := c.streaks.getStreak(request.ID.Epoch)
	streak.beginCall()
	defer streak.endCall()
	timeoutCtx, cancel := context.WithTimeout(ctx, awaitTimeout)
	defer cancel()
	waitCtx, endWait := context.WithCancelCause(timeoutCtx)
	defer c.term.waiters.addWaiter(c.conn, request, endWait)()
	command := c.newLockCommand(request)
	result, err := c.queryLocks(waitCtx, namespace.AwaitLock, command)
	var grant earlyGrant
	switch {
	case err == nil:
		grant.reply = &result.Reply
	case errors.As(context.Cause(waitCtx), &grant):
	case waitCtx.Err() != nil:
		return &protocol.FileReply{Outcome: protocol.OutcomeQueued, Location: command.Request.File.Location}, nil
	default:
		return nil, err
	}
	if c.Syncer.Admit(timeoutCtx, c.term.leader.Shard) != nil { // Another cluster can own the prefix by now.
		return &protocol.FileReply{Outcome: protocol.OutcomeQueued, Location: command.Request.File.Location}, nil
	}
	if err := c.checkGrantPrefix(ctx, command); err != nil {
		return nil, err
	}
	c.conn.Expedite(holderUrgency)
	return c.addContent(ctx, request, grant.reply)
}

// checkGrantPrefix refuses a grant if its file has left the host's prefix during the wait. An early grant was checked
// only against the prefix of the holder, and the prefix of a moved directory is updated after its rename.
func (c *call) checkGrantPrefix(ctx context.Context, command *namespace.LockCommand) error {
	if c.identity.Prefix == "" {
		return nil
	}
	if _, err := c.getFile(ctx, &protocol.GetFileRequest{File: command.Request.File}); !status.Is(err, status.NotFound) {
		return err
	}
	return nil
}

func (c *call) testLock(ctx context.Context, request *protocol.LockRequest) (*model.Lock, error) {
	c.expireOverdueConflicts(ctx, request)
	result, err := c.queryLocks(ctx, namespace.TestLock, c.newLockCommand(request))
	if err != nil {
		return nil, err
	}
	return result.Lock, nil
}

func (c *call) queryLocks(
	ctx context.Context, query statemachine.Query[namespace.LockCommand, namespace.Result], command *namespace.LockCommand,
) (*namespace.Result, error) {
	return namespace.FollowRenames(ctx, &command.Origin, &command.Request.File.Location,
		func(shard statemachine.ShardID) (*namespace.Result, error) {
			return query.Call(ctx, c.term.leader, shard, command)
		})
}
