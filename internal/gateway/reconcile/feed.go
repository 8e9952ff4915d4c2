package reconcile

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// eventBatchDelay trades import latency for fewer calls and commands.
	eventBatchDelay  = 20 * time.Millisecond
	eventBatchLength = 512
	// hintTimeout keeps one slow key from delaying the acknowledgement of the others in its batch.
	hintTimeout = 2 * time.Second
	// eventTimeout covers a failover, and is below the visibility timeout of the queue.
	eventTimeout      = 8 * time.Second
	hintRetryInterval = 100 * time.Millisecond
	// maxTrustedEventAge ensures that the tombstone of any later delete still exists.
	maxTrustedEventAge = generationInterval / 2
)

func (s *Service) newEventBatcher(shard statemachine.ShardID) *workqueue.Batcher[engine.KeyHints, string] {
	return workqueue.NewBatcher(eventBatchDelay, eventBatchLength, func(keys []engine.KeyHints) ([]string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), eventTimeout)
		defer cancel()
		return s.sendHints(ctx, &HintRequest{Shard: shard, Keys: keys})
	})
}

func (s *Service) sendHints(ctx context.Context, request *HintRequest) ([]string, error) {
	reply, err := membership.CallShard(ctx, s.node.Router(), request.Shard, submitHints, request)
	if err != nil {
		return nil, err
	}
	return reply.Failures, nil
}

func (s *Service) makeHints(event *bucket.Event) engine.Hints {
	switch {
	case event.Version != "" && event.Kind == bucket.EventCreated:
		hints := engine.Hints{Created: []model.VersionID{event.Version}}
		if s.config.TrustsEvents && event.ETag != "" && time.Since(event.Time) < maxTrustedEventAge {
			hints.Trusted = &engine.Announcement{ETag: event.ETag, Size: event.Size, WriteTime: event.Time.UnixNano()}
		}
		return hints
	case event.Version != "" && event.Kind == bucket.EventDeleteMarkerCreated:
		return engine.Hints{Markers: []model.VersionID{event.Version}}
	}
	return engine.Hints{HasOtherEvent: true}
}

// handleEvents is the bucket.EventHandler.
func (s *Service) handleEvents(ctx context.Context, events []bucket.Event) error {
	s.health.recordEventAges(events)
	futures := make([]workqueue.Future[string], 0, len(events))
	for index := range events {
		event := &events[index]
		if !engine.IsReserved(event.Key) {
			batcher := s.eventBatchers[keytable.GetShard(event.Key, s.node.ShardCount())]
			futures = append(futures, batcher.Add(engine.KeyHints{Key: event.Key, Hints: s.makeHints(event)}))
		} else if name, isCanary := strings.CutPrefix(event.Key, canaryPrefix); isCanary {
			s.forwardCanary(ctx, name)
		}
	}
	for _, future := range futures {
		failure, err := future.Wait(ctx)
		if err != nil {
			return err
		}
		if failure != "" {
			return errors.New(failure)
		}
	}
	eventCount.Add(float64(len(futures)))
	return nil
}

func (s *Service) serveHints(_ context.Context, request *HintRequest) (*HintReply, error) {
	t, err := s.getTerm(request.Shard)
	if err != nil {
		return nil, err
	}
	failures := t.scheduler.submitHints(request.Keys, request.IsInteractive, hintTimeout)
	if t.leader.Context().Err() != nil {
		return nil, errTermEnded
	}
	return &HintReply{Failures: failures}, nil
}

// importKeys is the engine.Importer of file operations. It repeats failed imports until ctx ends or
// the bucket is unreachable.
func (s *Service) importKeys(ctx context.Context, keys []engine.KeyHints) error {
	for deadline := clock.Now() + stuckDuration; ; {
		failed, err := s.importOnce(ctx, keys, true)
		isOverdue := clock.Now() > deadline && err != nil && !strings.HasSuffix(err.Error(), causeInProgress)
		if err == nil || isOverdue || s.health.isBucketUnreachable.Load() || clock.Sleep(ctx, hintRetryInterval) != nil {
			return err
		}
		keys = failed
	}
}

// importOnce returns the keys that were not imported, and the cause for one of them.
func (s *Service) importOnce(ctx context.Context, keys []engine.KeyHints, isInteractive bool) (failed []engine.KeyHints, cause error) {
	getShard := func(key *engine.KeyHints) statemachine.ShardID {
		return keytable.GetShard(key.Key, s.node.ShardCount())
	}
	keytable.GroupByShard(keys, getShard, func(shard statemachine.ShardID, group []engine.KeyHints) {
		for batch := range slices.Chunk(group, eventBatchLength) {
			failures, err := s.sendHints(ctx, &HintRequest{Shard: shard, Keys: batch, IsInteractive: isInteractive})
			if err != nil {
				failed, cause = append(failed, batch...), err
			}
			for index, failure := range failures {
				if failure != "" {
					failed, cause = append(failed, batch[index]), status.Errorf(status.Unavailable, "synchronize key %q: %s", batch[index].Key, failure)
				}
			}
		}
	})
	return failed, cause
}
