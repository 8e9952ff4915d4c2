package reconcile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A key is stuck only after stuckDuration, and a rename or a new leader starts that time again. Meanwhile the status
// must not be "in sync", so it also reports the keys that fail, and the shard stores the oldest ones.

const (
	// minReportedFailureCount excludes a single lost request. It does not apply to a refusal.
	minReportedFailureCount = 3
	maxStoredFailureCount   = 64
	minStoredFailureAge     = 5 * time.Second
	failureStoreInterval    = 2 * time.Second
)

// keyFailure is a copy of the failure of a task.
type keyFailure struct {
	failure
	key string
}

func isRefusal(err error) bool { return status.Is(err, status.PermissionDenied) }

// listFailures returns the oldest first.
func (s *scheduler) listFailures() (failures []keyFailure) {
	s.mutex.Lock()
	if s.failingCount > 0 {
		for key, t := range s.tasks {
			if f := t.failure; f != nil && !engine.IsWaitForKeys(f.err) &&
				(f.count >= minReportedFailureCount || isRefusal(f.err)) {
				copied := failure{err: f.err, startTime: f.startTime, needsExport: f.needsExport || t.markTime != 0}
				failures = append(failures, keyFailure{copied, key})
			}
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(failures, func(a, b keyFailure) int {
		return cmp.Or(cmp.Compare(a.startTime, b.startTime), cmp.Compare(a.key, b.key))
	})
	return failures
}

// FindFailingKeys returns a key of the led shards that the store refuses, and one that fails in another way or has not
// been retried since a change of leader. Neither is stuck, and each is zero if there is none.
func (s *Service) FindFailingKeys() (refused, failing StuckKey) {
	now := clock.Now()
	for _, t := range s.terms.ListTerms(s.node) {
		if inherited := t.inheritedFailures.Load(); inherited != nil && len(*inherited) > 0 {
			first := (*inherited)[0]
			failing = StuckKey{first.Key, "it failed under the previous leader", now - convertMarkTime(first.StartTime)}
		}
		for _, f := range t.scheduler.listFailures() {
			found := &failing
			if isRefusal(f.err) {
				found = &refused
			}
			if found.Key == "" && !f.isStuck(now) {
				*found = StuckKey{f.key, formatCause(f.err), now - f.startTime}
			}
		}
	}
	return refused, failing
}

// loadFailingKeys must precede the first report of the term.
func (t *term) loadFailingKeys() {
	// The read fails only as the term ends.
	_ = t.leader.ReadLocal(func(view *statemachine.View) {
		t.inheritedFailures.Store(new(keytable.LoadFailingKeys(view)))
	})
}

// trackFailingKeys retries the keys of loadFailingKeys, and then keeps the stored list current until ctx ends.
func (t *term) trackFailingKeys(ctx context.Context) {
	stored := *cmp.Or(t.inheritedFailures.Load(), new([]keytable.FailingKey))
	if len(stored) > 0 {
		t.scheduler.retryInheritedKeys(ctx, stored)
		t.inheritedFailures.Store(nil)
	}
	for clock.Sleep(ctx, failureStoreInterval) == nil {
		var current []keytable.FailingKey
		for _, f := range t.scheduler.listFailures() {
			age := clock.Now() - f.startTime
			if len(current) < maxStoredFailureCount && age >= minStoredFailureAge {
				current = append(current, keytable.FailingKey{
					Key: f.key, StartTime: time.Now().Add(-age).UnixNano(), IsExport: f.needsExport,
				})
			}
		}
		isUnchanged := slices.EqualFunc(current, stored, func(a, b keytable.FailingKey) bool { return a.Key == b.Key })
		if isUnchanged || version.GetActive() < 5 {
			continue
		}
		_, err := keytable.StoreFailingKeys.Call(ctx, t.leader, t.leader.Shard, &keytable.FailingKeys{Keys: current})
		if err == nil { // Otherwise the next round repeats it.
			stored = current
		}
	}
}

// retryInheritedKeys gives each key that the store still refuses the age of its failure.
func (s *scheduler) retryInheritedKeys(ctx context.Context, keys []keytable.FailingKey) {
	hints := make([]engine.KeyHints, len(keys))
	for index, key := range keys {
		hints[index] = engine.KeyHints{Key: key.Key, Hints: engine.Hints{IsForced: !key.IsExport, NeedsExport: key.IsExport}}
	}
	s.awaitHints(ctx, s.startHints(hints, false), stuckDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		if t := s.tasks[key.Key]; t != nil && t.failure != nil {
			t.failure.count = max(t.failure.count, minReportedFailureCount)
			if isRefusal(t.failure.err) {
				t.failure.startTime = min(t.failure.startTime, convertMarkTime(key.StartTime))
			}
		}
	}
}
