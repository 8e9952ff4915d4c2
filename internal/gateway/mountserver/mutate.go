package mountserver

import (
	"context"
	"log/slog"
	"math/rand/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// admission says what a mutation waits for before it is proposed.
type admission uint8

const (
	admitWithExport admission = iota // contact with the bucket, and room in the export backlog
	admitWithBucket                  // contact with the bucket
	admitAlways
)

type command interface {
	wire.Message
	namespace.Mutation
}

// mutation describes one request to runMutation.
type mutation struct {
	operation statemachine.OperationID
	command   command
	admission admission
	// fileSize is the size of the file after a save.
	fileSize uint64
	// file is the file of a command that can answer status.NeedsExport.
	file *model.FileRef
	// isReadOnly permits the mutation to a read-only host.
	isReadOnly bool
	// hasGrantedEarly is set for an unlock whose successor already has the lock.
	hasGrantedEarly bool
	// isUrgent is set by runMutation, and exempts the command from the pacing of Raft rounds.
	isUrgent bool
	// mayRetain means that the command is likely enough to make a retained copy in a directory of names.
	mayRetain bool
	// names are checked in the bucket if their directory is unlisted.
	names []model.Location
	// prepare, if not nil, runs before the leases of the directory that changes are recalled.
	prepare func(ctx context.Context, directory model.InodeID) error
}

// runMutation takes a mutation through the steps that the namespace asks for.
func (c *call) runMutation(ctx context.Context, m *mutation) (*protocol.FileReply, error) {
	origin, id, location := m.command.GetHeader()
	*origin = makeOrigin(c.identity)
	origin.CanRefreshPrefix = !m.mayRetain || !c.hasCurrentPrefixes(m.names)
	if err := c.admitMutation(ctx, m, id); err != nil {
		return nil, err
	}
	// Other hosts can be waiting for the save of a lock holder.
	if save, isSave := m.command.(*namespace.SaveCommand); m.admission != admitAlways && !c.isRepetition &&
		(!isSave || !save.Request.Locked) {
		defer c.throttle.EndMutation(c.identity.Name)
		if err := c.throttle.BeginMutation(ctx, c.identity.Name); err != nil {
			return nil, err
		}
	}
	streak := c.streaks.getStreak(id.Epoch)
	streak.beginCall()
	defer streak.endCall()
	isAlone := c.loneHost.recordMutation(id.Epoch)
	// In an overload every host has a streak, and the rounds that they share save more time than they cost.
	m.isUrgent = streak.countMutation() && c.Gate.IsOpen() || isAlone || c.delaysLockWaiter(m)
	for {
		result, err := namespace.FollowRenames(ctx, origin, location, func(statemachine.ShardID) (*namespace.Result, error) {
			return c.proposeMutation(ctx, m)
		})
		switch {
		case err != nil:
		case result.Step == namespace.StepPrepare:
			origin.PreparedDirectory = result.Reply.Snapshot.Stat.Inode
			if m.prepare != nil {
				err = m.prepare(ctx, origin.PreparedDirectory)
			}
		case result.UncheckedDirectory != 0:
			origin.Attempt, origin.CanRefreshPrefix = result.NextAttempt, false
			_, err = c.Syncer.GetPrefix(ctx, result.UncheckedDirectory)
			if status.Is(err, status.Stale) { // The directory is gone, which the next attempt reports.
				err = nil
			}
		case result.Unordered != nil:
			origin.Attempt = result.NextAttempt
			var order *namespace.WriteOrder
			order, err = ClockReader{c.Node}.OrderWrites(ctx, result.Unordered)
			origin.AddOrder(order)
		case result.Reply.Outcome == protocol.OutcomeLate && id.IsValidAt(result.Reply.Clock):
			// the result of an earlier call
			origin.Attempt = result.NextAttempt
		case result.Code == status.OK:
			if result.Reply.Outcome == protocol.OutcomeLate {
				c.lateMutations.keepAdmission(&id)
			}
			c.auditChange(m.command, result)
			return &result.Reply, nil
		default:
			origin.Attempt, err = result.NextAttempt, result.GetError()
		}
		switch status.GetCode(err) {
		case status.Unlisted:
			origin.NamesChecked, err = true, c.checkNames(ctx, m.names)
		case status.NeedsExport:
			origin.HasAwaitedExport, err = true, c.Syncer.AwaitExport(ctx, *m.file)
		case status.Pending: // the target of a rename is busy, possibly with a rename that waits for this one
			err = clock.Sleep(ctx, rand.N(retryDelay))
		case status.Fenced:
			fencedCount.Inc()
			slog.Warn("fenced write rejected", "audit", true, "host", origin.Host, "epoch", id.Epoch, "name", location.Name)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c *call) admitMutation(ctx context.Context, m *mutation, id model.RequestID) error {
	if !m.isReadOnly {
		if err := checkWritable(c.identity); err != nil {
			return err
		}
	}
	if id.Slot >= model.SlotCount {
		return status.Errorf(status.InvalidArgument, "request slot %d is not below %d", id.Slot, model.SlotCount)
	}
	if count := len(id.Deadlines); count > c.Node.ShardCount() {
		return status.Errorf(status.InvalidArgument, "the request has %d deadlines for %d shards", count, c.Node.ShardCount())
	}
	switch {
	case m.admission == admitWithExport && !c.isRepetition:
		_, _, location := m.command.GetHeader()
		return c.Syncer.AdmitExport(ctx, c.term.leader.Shard, c.identity.Name, location.Directory, m.fileSize)
	case m.admission != admitAlways:
		return c.Syncer.Admit(ctx, c.term.leader.Shard)
	}
	return nil
}

func (c *call) checkNames(ctx context.Context, names []model.Location) error {
	for _, location := range names {
		if err := c.Syncer.CheckName(ctx, location); err != nil {
			return err
		}
	}
	return nil
}

// proposeMutation makes one attempt, and waits until it is no longer in progress.
func (c *call) proposeMutation(ctx context.Context, m *mutation) (*namespace.Result, error) {
	origin, id, location := m.command.GetHeader()
	home := location.Directory.Home()
	if err := c.refreshMutationPrefixes(ctx, m, location.Directory); err != nil {
		return nil, err
	}
	if err := c.authorizeNames(ctx, m.command); err != nil {
		return nil, err
	}
	if save, isSave := m.command.(*namespace.SaveCommand); isSave {
		if err := c.confirmForeignChunks(ctx, &save.Request); err != nil {
			return nil, err
		}
	}
	proposalCtx := ctx
	if directory := origin.PreparedDirectory; directory != 0 {
		if home != c.term.leader.Shard {
			return nil, status.Errorf(status.Stale, "directory %d has been renamed", directory)
		}
		defer c.term.directories.EndChange(directory)
		if err := c.term.directories.BeginChange(ctx, directory); err != nil {
			return nil, err
		}
		// The directory must stay uncacheable until the command has applied or the term has ended.
		proposalCtx = context.WithoutCancel(ctx)
	}
	commandCount.Inc()
	response, err := c.term.leader.CallWithUrgency(proposalCtx, home, m.operation, m.command, m.isUrgent)
	if err != nil {
		return nil, err
	}
	if result := response.(*namespace.Result); result.Step != namespace.StepInProgress {
		return result, nil
	}
	return namespace.AwaitResult.Call(ctx, c.term.leader, home, &id)
}
