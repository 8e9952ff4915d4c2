package admin

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// quietPollCount exceeds 1 because shards are not read at one instant, and work passes between them.
	quietPollCount = 3
)

// Drain returns once the bucket has every saved change and the conflict copy of every race with one, and
// reports the number of remaining keys meanwhile. It fails if only stuck keys remain. Hosts that keep writing delay it.
func (c *Client) Drain(ctx context.Context, reportRemaining func(keyCount uint64)) (*Status, error) {
	var current *Status
	var stepStart time.Duration
	for _, step := range []struct {
		name   string
		isDone func() bool
	}{
		{"the export", func() bool { return current.areExportsIdle() }},
		{"the race window of the last export", func() bool { return current.areExportsIdle() && current.unconfirmedCount <= current.StuckCount }},
		{"the import of the change feed", func() bool { return current.hasImportedWritesOlderThan(clock.Now() - stepStart) }},
		{"the export of conflict copies", func() bool { return current.areExportsIdle() }},
	} {
		stepStart = clock.Now()
		for quietCount := 0; quietCount < quietPollCount; {
			if err := clock.Sleep(ctx, drainPollInterval); err != nil {
				return nil, fmt.Errorf("%s has not finished; see duplexfs status: %w", step.name, err)
			}
			current = c.GetStatus(ctx)
			reportRemaining(current.ExportBacklog + current.MoveBacklog)
			if quietCount++; !current.IsBacklogKnown || !step.isDone() {
				quietCount = 0
			}
		}
		if remainingCount := current.ExportBacklog + current.MoveBacklog; remainingCount > 0 && current.areExportsIdle() {
			first := current.StuckKeys[0]
			return nil, fmt.Errorf("keys that cannot be exported: %d, such as %q: %s", remainingCount, first.Key, first.Cause)
		}
	}
	return current, nil
}

// areExportsIdle reports whether no key other than stuck ones waits for an export.
func (s *Status) areExportsIdle() bool {
	return s.ExportBacklog+s.MoveBacklog <= s.StuckCount && len(s.Moves) == 0 && !s.hasTransitions
}

// hasImportedWritesOlderThan reports whether the events of the object writes that are at least age old have been processed.
// The queue is not ordered, so the lag counts twice: a canary can overtake an earlier event.
func (s *Status) hasImportedWritesOlderThan(age time.Duration) bool {
	return !s.hasUnmeasuredFeed && 2*s.ImportLagSeconds+s.importOverdue.Seconds() < age.Seconds()
}
