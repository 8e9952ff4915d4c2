package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// quietPollCount exceeds 1 because shards are not read at one instant, and work passes between them.
	quietPollCount = 3
)

var (
	stuckWorkMethod  = rpc.NewMethod[stuckWorkRequest, stuckWork](736, "admin.count_stuck_work")
	uploadWaitMethod = rpc.NewMethod[stuckWorkRequest, uploadWait](1005, "admin.get_upload_wait")
)

// Drain returns once the bucket has every saved change and the copy of every race with one, and
// reports the number of remaining keys meanwhile. It fails if only stuck keys or drafts remain. Hosts that keep
// writing delay it.
func (c *Client) Drain(ctx context.Context, reportRemaining func(keyCount uint64)) (*Status, error) {
	current, err := c.awaitExports(ctx, reportRemaining)
	if err != nil {
		return nil, err
	}
	deadline := clock.Now() + publicationTimeout
	for len(current.drafts) > 0 && clock.Now() < deadline && clock.Sleep(ctx, drainPollInterval) == nil {
		current = c.GetStatus(ctx)
	}
	_, err = CallGateway(ctx, c, "", storePermissionsMethod, &wire.Empty{})
	if err != nil {
		return nil, fmt.Errorf("store the permissions that objects lack: %w", err)
	}
	final, err := c.awaitExports(ctx, reportRemaining)
	// A young draft is that of a host that keeps writing.
	for err == nil && len(final.drafts) > 0 && final.drafts[0].Seconds < publicationTimeout.Seconds() {
		final, err = c.awaitExports(ctx, reportRemaining)
	}
	switch {
	case err != nil:
		return nil, err
	case len(final.drafts) > 0:
		return nil, newUnpublishedError(final.drafts)
	case final.hasSkippedMessages:
		return nil, errors.New("a message between shards has failed, so the bucket can lack its change; see duplexfs status")
	case final.NeedsRecovery():
		return nil, errors.New("evicted state is lost, or a recovery has not finished; see duplexfs status")
	}
	return final, nil
}

func (c *Client) awaitExports(ctx context.Context, reportRemaining func(keyCount uint64)) (*Status, error) {
	var current *Status
	var stuck stuckWork
	var stepStart time.Duration
	for _, step := range []struct {
		name   string
		isDone func() bool
	}{
		{"the export", func() bool { return current.areExportsIdle(stuck) }},
		{"the wait for uploads that overlap the last export", func() bool {
			return current.areExportsIdle(stuck) && c.haveOverlappingUploadsEnded(ctx)
		}},
		{"the import of the change feed", func() bool { return current.hasImportedWritesOlderThan(clock.Now() - stepStart) }},
		{"the export of conflict copies", func() bool { return current.areExportsIdle(stuck) }},
	} {
		stepStart = clock.Now()
		for quietCount := 0; quietCount < quietPollCount; {
			if err := clock.Sleep(ctx, drainPollInterval); err != nil {
				return nil, fmt.Errorf("%s has not finished; see duplexfs status: %w", step.name, err)
			}
			current = c.GetStatus(ctx)
			reportRemaining(current.ExportBacklog + current.MoveBacklog)
			var err error
			stuck, err = c.sumStuckWork(ctx, current)
			if quietCount++; err != nil || !current.IsBacklogKnown || !step.isDone() {
				quietCount = 0
			}
		}
		if stuck.ExportCount > 0 && current.areExportsIdle(stuck) {
			return nil, fmt.Errorf("keys that cannot be exported: %d, such as %q: %s", stuck.ExportCount, stuck.Key, stuck.Cause)
		}
	}
	if stuck.UncheckedCount > 0 {
		return nil, fmt.Errorf("exported saves that cannot be checked for a race: %d, such as %q: %s",
			stuck.UncheckedCount, stuck.Key, stuck.Cause)
	}
	return current, nil
}

// haveOverlappingUploadsEnded is false if a shard does not answer.
func (c *Client) haveOverlappingUploadsEnded(ctx context.Context) bool {
	listWaits := func(ctx context.Context, shard statemachine.ShardID) ([]uploadWait, error) {
		wait, err := membership.CallShard(ctx, c.Router, shard, uploadWaitMethod, &stuckWorkRequest{uint32(shard)})
		if err != nil || wait.Remaining == 0 {
			return nil, err
		}
		return []uploadWait{*wait}, nil
	}
	waits, err := collectFromShards(ctx, c.Caller, listWaits)
	return err == nil && len(waits) == 0
}

func (s *Server) serveUploadWait(_ context.Context, _ *rpc.Conn, request *stuckWorkRequest) (*uploadWait, error) {
	remaining, err := s.Syncer.GetRemainingUploadWait(statemachine.ShardID(request.Shard))
	return &uploadWait{remaining}, err
}

// sumStuckWork sends no request unless current has stuck keys.
func (c *Client) sumStuckWork(ctx context.Context, current *Status) (total stuckWork, err error) {
	if current.StuckCount == 0 {
		return total, nil
	}
	parts, err := collectFromShards(ctx, c.Caller,
		func(ctx context.Context, shard statemachine.ShardID) ([]stuckWork, error) {
			part, err := membership.CallShard(ctx, c.Router, shard, stuckWorkMethod, &stuckWorkRequest{uint32(shard)})
			if err != nil {
				return nil, err
			}
			return []stuckWork{*part}, nil
		})
	for _, part := range parts {
		total.UncheckedCount += part.UncheckedCount
		if part.ExportCount > 0 {
			total.ExportCount, total.Key, total.Cause = total.ExportCount+part.ExportCount, part.Key, part.Cause
		} else if total.ExportCount == 0 && part.Key != "" {
			total.Key, total.Cause = part.Key, part.Cause
		}
	}
	return total, err
}

func (s *Server) serveStuckWork(ctx context.Context, _ *rpc.Conn, request *stuckWorkRequest) (*stuckWork, error) {
	leader, err := s.Node.GetLeader(statemachine.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	keys, err := s.Syncer.ListStuckKeys(leader.Shard)
	if err != nil {
		return nil, err
	}
	work := &stuckWork{}
	return work, leader.Read(ctx, func(view *statemachine.View) {
		*work = stuckWork{}
		for _, stuck := range keys {
			record := keytable.InspectRecord(view, stuck.Key)
			if record.Mark != nil {
				work.ExportCount, work.Key, work.Cause = work.ExportCount+1, stuck.Key, stuck.Cause
			}
			if record.Save != nil || record.FormerSave != nil {
				work.UncheckedCount++
				if work.ExportCount == 0 {
					work.Key, work.Cause = stuck.Key, stuck.Cause
				}
			}
		}
	})
}

// areExportsIdle reports whether no key other than stuck ones waits for an export.
func (s *Status) areExportsIdle(stuck stuckWork) bool {
	return s.ExportBacklog+s.MoveBacklog <= stuck.ExportCount && len(s.Moves) == 0 && !s.hasTransitions
}

// hasImportedWritesOlderThan reports whether the events of the object writes that are at least age old have been
// processed. The queue is not ordered, so the lag counts twice: a canary can overtake an earlier event.
func (s *Status) hasImportedWritesOlderThan(age time.Duration) bool {
	return !s.hasUnmeasuredFeed && 2*s.FeedLagSeconds+s.importOverdue.Seconds() < age.Seconds()
}
