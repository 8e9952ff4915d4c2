package reconcile

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// eventBatchDelay trades import latency for fewer calls and commands.
	eventBatchDelay  = 20 * time.Millisecond
	eventBatchLength = 512
	// hintTimeout keeps one slow key from delaying the acknowledgement of the others in its batch.
	hintTimeout = 2 * time.Second
	// interactiveTimeout is long, because a repeated request waits for an import that begins after it.
	interactiveTimeout = time.Minute
	// eventTimeout covers a failover. Two are below the visibility timeout of a slow queue.
	eventTimeout      = 3 * time.Second
	hintRetryInterval = 100 * time.Millisecond
	// eventTimeMargin covers the resolution of the time of an event, and the error of the store's estimated clock.
	eventTimeMargin = 2 * time.Second
	// maxCauseBytes bounds the text of a failure, which can quote a response of the store.
	maxCauseBytes = 2048

	ambiguityCheckConcurrency = 16
)

func newHintResult(err error) HintResult {
	if err == nil {
		return HintResult{}
	}
	return HintResult{status.GetCode(err), formatCause(err)}
}

func formatCause(err error) string {
	cause := err.Error()
	return strings.ToValidUTF8(cause[:min(len(cause), maxCauseBytes)], "")
}

// makeError returns nil or a status.Unavailable error, since the work on key is repeated.
func (r HintResult) makeError(key string) error {
	if r.Code == status.OK {
		return nil
	}
	return status.Errorf(status.Unavailable, "synchronize key %q: %s", key, r.Cause)
}

func (s *Service) sendHints(ctx context.Context, request *HintRequest) ([]HintResult, error) {
	reply, err := membership.CallShard(ctx, s.node.Router(), request.Shard, submitHints, request)
	if err != nil {
		return nil, err
	}
	return reply.Results, nil
}

func makeHints(event *bucket.Event, storeTime time.Time) engine.Hints {
	switch {
	case event.Version != "" && event.Kind == bucket.EventCreated:
		hints := engine.Hints{Created: []model.VersionID{event.Version}}
		if event.ETag != "" && !event.Time.IsZero() && !event.IsAmbiguous {
			hints.Trusted = &engine.Announcement{ETag: event.ETag, Size: event.Size, WriteTime: event.Time.UnixNano()}
		}
		return hints
	case event.Version != "" && event.Kind == bucket.EventDeleteMarkerCreated:
		return engine.Hints{Markers: []model.VersionID{event.Version}}
	}
	if event.Time.IsZero() {
		return engine.Hints{HasOtherEvent: true}
	}
	return engine.Hints{HasOtherEvent: true, OtherEventAge: storeTime.Sub(event.Time) - eventTimeMargin}
}

// handleEvents is the bucket.EventHandler.
func (s *Service) handleEvents(ctx context.Context, events []bucket.Event) []error {
	keys := make([]engine.KeyHints, 0, len(events))
	var checks errgroup.Group
	checks.SetLimit(ambiguityCheckConcurrency)
	for index := range events {
		if event := &events[index]; !engine.IsReserved(event.Key) {
			keys = append(keys, engine.KeyHints{Key: event.Key, Hints: makeHints(event, s.bucket.GetTime())})
			if key := &keys[len(keys)-1]; event.IsAmbiguous && len(key.Hints.Created) > 0 {
				checks.Go(func() error { return s.verifyHints(ctx, key) })
			}
		}
	}
	_ = checks.Wait()
	results, errs := s.events.routeHints(ctx, keys), make([]error, len(events))
	for index := range events {
		if event := &events[index]; engine.IsReserved(event.Key) {
			s.health.ReceiveReservedKey(ctx, event.Key)
			errs[index] = s.bucket.UndoRecordDelete(ctx, event)
		} else {
			errs[index], results = s.finishEvent(event, results[0]), results[1:]
		}
	}
	return errs
}

// verifyHints clears the hints of key unless the bucket has the version that they announce, because they
// can create a directory with no further request. If the bucket does not answer, they become a forced check.
func (s *Service) verifyHints(ctx context.Context, key *engine.KeyHints) error {
	_, err := s.bucket.Head(ctx, key.Key, key.Hints.Created[0])
	if status.Is(err, status.NotFound) {
		key.Hints = engine.Hints{}
	} else if err != nil {
		key.Hints.IsForced = true
	}
	return err
}

func (s *Service) finishEvent(event *bucket.Event, result HintResult) error {
	// The event of a failing key returns for days. Its age says nothing about the feed.
	if result.Code == status.OK || result.Code == status.Pending || result.Code == status.Overloaded {
		// What the queue has delivered in time says nothing about other directories, however late it is by now.
		sampleName := event.Key
		if event.WasDeliveredInTime {
			sampleName = getKeyPrefix(event.Key)
		}
		age := s.bucket.GetTime().Sub(event.Time)
		if !event.Time.IsZero() {
			s.health.Feed.RecordEvent(sampleName, age)
		}
		s.health.Feed.RecordStartupEvent(event.Key, age)
		shard := keytable.GetShard(event.Key, s.node.ShardCount())
		isOfDirectory := event.WasDeliveredInTime && s.health.Directories.RecordEvent(shard, sampleName, age)
		if !isOfDirectory && !event.Time.IsZero() {
			s.health.Feed.RecordShardEvent(shard, event.Key, age)
		}
	}
	if result.Code == status.OK {
		eventCount.Inc()
	}
	if result.Code == status.Pending || result.Code == status.Overloaded { // These slow the consumer of the queue.
		return status.Errorf(result.Code, "synchronize key %q: %s", event.Key, result.Cause)
	}
	return result.makeError(event.Key)
}

// importKeys is the engine.Importer of file operations. It repeats failed imports until ctx ends or
// the bucket is unreachable.
func (s *Service) importKeys(ctx context.Context, keys []engine.KeyHints) error {
	stuck := getStuckKeys(ctx)
	for deadline := clock.Now() + stuckDuration; ; {
		failed, err := s.importOnce(ctx, stuck.filterKeys(keys), true)
		isOverdue := clock.Now() > deadline &&
			slices.ContainsFunc(failed, func(key failedKey) bool { return key.code != status.Pending })
		isBlocked := stuck.hasAnyKey() && clock.Now() > deadline-stuckDuration+furtherKeyTimeout
		if (isOverdue || isBlocked) && stuck != nil && ctx.Err() == nil && !s.health.IsBucketUnreachable() {
			stuck.addKeys(failed)
			return nil
		}
		if err == nil || isOverdue || s.health.IsBucketUnreachable() || clock.Sleep(ctx, hintRetryInterval) != nil {
			return err
		}
		keys = make([]engine.KeyHints, len(failed))
		for index := range failed {
			keys[index] = failed[index].KeyHints
		}
	}
}

type failedKey struct {
	engine.KeyHints
	code  status.Code
	cause error
}

// importOnce returns the keys that were not imported, and the cause for one of them.
func (s *Service) importOnce(
	ctx context.Context, keys []engine.KeyHints, isInteractive bool,
) (failed []failedKey, cause error) {
	getShard := func(key *engine.KeyHints) statemachine.ShardID {
		return keytable.GetShard(key.Key, s.node.ShardCount())
	}
	var timeout time.Duration
	if isInteractive && !getStuckKeys(ctx).hasAnyKey() {
		timeout = interactiveTimeout
	}
	keytable.GroupByShard(keys, getShard, func(shard statemachine.ShardID, group []engine.KeyHints) {
		for batch := range slices.Chunk(group, eventBatchLength) {
			request := &HintRequest{Shard: shard, Keys: batch, IsInteractive: isInteractive, Timeout: timeout}
			results, err := s.sendHints(ctx, request)
			for index, key := range batch {
				if err != nil {
					failed, cause = append(failed, failedKey{key, status.GetCode(err), err}), err
				} else if result := results[index]; result.Code != status.OK {
					cause = result.makeError(key.Key)
					failed = append(failed, failedKey{key, result.Code, cause})
				}
			}
		}
	})
	return failed, cause
}
