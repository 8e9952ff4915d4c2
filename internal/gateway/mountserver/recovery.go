package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// awaitAnnotations keeps hosts from the shard of leader while a recovery has yet to restore extended attributes.
// Only the root's shard waits. That suffices, because a recovery replaces every directory below the root.
func awaitAnnotations(ctx context.Context, leader *shard.Leader) error {
	for {
		isPending := true
		_ = leader.ReadLocal(func(view *statemachine.View) { isPending = namespace.AwaitsAnnotations(view) })
		if !isPending {
			return nil
		}
		err := clock.Sleep(ctx, retryDelay)
		if err != nil {
			return err
		}
	}
}
