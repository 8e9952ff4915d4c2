package mountserver

import (
	"context"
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
	m := &mutation{
		operation: namespace.SetLock.ID, command: c.newLockCommand(request),
		admission: admitWithBucket, isReadOnly: request.Lock.Mode != model.LockExclusive,
	}
	if request.Lock.Mode == model.LockNone || request.Cancel {
		m.admission = admitAlways
	}
	reply, err := c.runMutation(ctx, m)
	if err != nil || request.Lock.Mode == model.LockNone || reply.Outcome != protocol.OutcomeApplied || reply.Snapshot.Stat.Revision == request.KnownRevision {
		return reply, err
	}
	return c.addContent(ctx, reply)
}

// addContent replaces the reply of a grant with the current snapshot of its inode.
func (c *call) addContent(ctx context.Context, reply *protocol.FileReply) (*protocol.FileReply, error) {
	query := &namespace.FileQuery{File: model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}, Origin: makeOrigin(c.identity)}
	result, err := namespace.FindFile(ctx, c.term.leader, query)
	switch {
	case status.Is(err, status.NotFound):
		return &protocol.FileReply{Outcome: protocol.OutcomeUnlinked}, nil
	case err != nil:
		return nil, err
	}
	trimReply(&result.Reply, true, false)
	return &result.Reply, nil
}

func (c *call) awaitLock(ctx context.Context, request *protocol.LockRequest) (*protocol.FileReply, error) {
	waitCtx, cancel := context.WithTimeout(ctx, awaitTimeout)
	defer cancel()
	command := c.newLockCommand(request)
	location := &command.Request.File.Location
	result, err := c.queryLocks(waitCtx, namespace.AwaitLock, command)
	switch {
	case err != nil && waitCtx.Err() != nil:
		return &protocol.FileReply{Outcome: protocol.OutcomeQueued, Location: *location}, nil
	case err != nil:
		return nil, err
	}
	trimReply(&result.Reply, result.Reply.Snapshot.Stat.Revision != request.KnownRevision, false)
	return &result.Reply, nil
}

func (c *call) testLock(ctx context.Context, request *protocol.LockRequest) (*model.Lock, error) {
	result, err := c.queryLocks(ctx, namespace.TestLock, c.newLockCommand(request))
	if err != nil {
		return nil, err
	}
	return result.Lock, nil
}

func (c *call) queryLocks(ctx context.Context, query statemachine.Query[namespace.LockCommand, namespace.Result], command *namespace.LockCommand) (*namespace.Result, error) {
	return namespace.FollowRenames(ctx, &command.Origin, &command.Request.File.Location, func(shard statemachine.ShardID) (*namespace.Result, error) {
		return query.Call(ctx, c.term.leader, shard, command)
	})
}
