package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/load"
)

// The CPU time of each kind of work on all gateways. Only the ratios matter.
const (
	// receiveCost is that of one batch of events, with the imports that need no request.
	receiveCost = 1200 * time.Microsecond
	importCost  = 300 * time.Microsecond
	checkCost   = 150 * time.Microsecond
	// scanItemCost is that of one listed version.
	scanItemCost = 10 * time.Microsecond
	moveCost     = 400 * time.Microsecond
)

// awaitFeedTurn leaves the events in the queue while the gateway is short of CPU, where they cost nothing.
func (s *Service) awaitFeedTurn(ctx context.Context) error {
	return s.workers.gate.AwaitTurn(ctx, load.ClassFeed, "", receiveCost)
}
