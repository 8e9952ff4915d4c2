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

// Drain returns once the bucket has every saved change, and reports the number of remaining keys
// meanwhile. It fails if only stuck keys remain. Hosts that keep writing delay it.
func (c *Client) Drain(ctx context.Context, reportRemaining func(keyCount uint64)) (*Status, error) {
	for quietCount := 0; ; {
		current := c.GetStatus(ctx)
		remainingCount := current.ExportBacklog + current.MoveBacklog
		reportRemaining(remainingCount)
		quietCount++
		if remainingCount > current.StuckCount || len(current.Moves) > 0 || current.hasTransitions || !current.IsBacklogKnown {
			quietCount = 0
		}
		if quietCount == quietPollCount {
			if remainingCount == 0 {
				return current, nil
			}
			first := current.StuckKeys[0]
			return nil, fmt.Errorf("keys that cannot be exported: %d, such as %q: %s", remainingCount, first.Key, first.Cause)
		}
		if err := clock.Sleep(ctx, drainPollInterval); err != nil {
			return nil, fmt.Errorf("the export has not finished; see duplexfs status: %w", err)
		}
	}
}
