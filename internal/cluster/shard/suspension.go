package shard

import (
	"context"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// startService reports whether the shard is in service. That holds for the life of l, because
// statemachine.SuspensionChanged replaces the Leader.
func (l *Leader) startService() bool {
	defer close(l.started)
	// fails only as the term ends
	_ = l.ReadLocal(func(view *statemachine.View) { l.isServing.Store(statemachine.GetSuspension(view) == nil) })
	return l.isServing.Load()
}

// IsSuspended reports whether the shard has a statemachine.Suspension.
func (l *Leader) IsSuspended() bool {
	if !l.isServing.Load() {
		<-l.started
	}
	return !l.isServing.Load()
}

func (l *Leader) newSuspendedError() error {
	return status.Errorf(status.Overloaded, "shard %d is suspended until duplexfs recover completes", l.Shard)
}

// RecoveryCaller runs commands on the shard of its Leader, even while that is suspended.
type RecoveryCaller struct{ *Leader }

// Call implements statemachine.Caller.
func (c RecoveryCaller) Call(
	ctx context.Context, _ statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	return c.runCommand(ctx, id, request, false)
}
