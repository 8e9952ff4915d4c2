package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/admission"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	contactPollInterval = 20 * time.Millisecond
	lateQueueTime       = 100 * time.Millisecond
)

// Admit waits while this node has no contact with the bucket, or has not confirmed that its cluster owns the prefix.
func (s *Service) Admit(ctx context.Context, shard statemachine.ShardID) error {
	if s.isAdmitting() {
		return nil
	}
	return s.waitAsLeader(ctx, shard, func(ctx context.Context) error {
		for !s.isAdmitting() {
			if clock.Sleep(ctx, contactPollInterval) != nil {
				return status.Errorf(status.Unavailable, "the gateway has no contact with the bucket")
			}
		}
		return nil
	})
}

func (s *Service) isAdmitting() bool { return s.health.HasBucketContact() && s.bucket.IsOwner() }

// AdmitExport also waits while the export of a file of fileSize bytes that host saves in directory would be late.
func (s *Service) AdmitExport(
	ctx context.Context, shard statemachine.ShardID, host string, directory model.InodeID, fileSize uint64,
) error {
	_, pacedRate := s.workers.throttle.GetPacing()
	if pacedRate > 0 {
		err := s.waitAsLeader(ctx, shard, func(ctx context.Context) error {
			return s.awaitThrottledBacklog(ctx, host, directory)
		})
		if err != nil {
			return err
		}
	}
	if backlog := s.workers.backlog; !backlog.HasCapacity(fileSize) {
		startTime := clock.Now()
		err := s.waitAsLeader(ctx, shard, func(ctx context.Context) error {
			return backlog.AwaitCapacity(ctx, host, fileSize)
		})
		s.backlogWaits.RecordWait(clock.Now()-startTime, clock.Now())
		if err != nil {
			return err
		}
	}
	return s.Admit(ctx, shard)
}

// waitAsLeader runs wait with a context that also ends when this node stops leading shard.
func (s *Service) waitAsLeader(
	ctx context.Context, shard statemachine.ShardID, wait func(context.Context) error,
) error {
	leader, err := s.node.GetLeader(shard)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.Context(), cancel)()
	startTime := time.Now()
	waitErr := wait(ctx)
	admitWaitSeconds.Add(time.Since(startTime).Seconds())
	if _, err := s.node.GetLeader(shard); err != nil {
		return err
	}
	return waitErr
}

// HasLateExports reports whether small exports wait so long for a worker that their lag grows.
func (s *Service) HasLateExports() bool {
	return s.workers.backlog.GetQueueTime(admission.ClassSmall) > lateQueueTime
}
