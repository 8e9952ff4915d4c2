package mountserver

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// targetCheckTimeout keeps a key or a shard that does not answer from blocking the call.
const targetCheckTimeout = 3 * time.Second

// checkTarget is Syncer.CheckTarget, but sends no request for a host that may not change the directory.
func (c *call) checkTarget(ctx context.Context, target engine.Target) *namespace.TargetCheck {
	ctx, cancel := context.WithTimeout(ctx, targetCheckTimeout)
	defer cancel()
	origin, id := makeOrigin(c.identity), target.Location.Directory
	_ = c.Node.ReadLocal(id.Home(), func(view *statemachine.View) { // The HEAD then waits for no other gateway.
		target.Directory, _ = namespace.LoadDirectory(view, id)
	})
	var err error
	if target.Directory != nil {
		err = origin.CheckPrefix(target.Directory.Prefix)
	} else {
		_, err = c.getDirectory(ctx, origin, id)
	}
	if err != nil || checkWritable(c.identity) != nil { // The mutation reports a refusal, but can outlast a timeout.
		return engine.NewFailedCheck(c.Syncer.GetStoreTime())
	}
	return c.Syncer.CheckTarget(ctx, target)
}

// checkTargetDuring runs checkTarget and checkSource at once, so that their requests to the bucket overlap.
func (c *call) checkTargetDuring(
	ctx context.Context, target engine.Target, checkSource func(),
) (check *namespace.TargetCheck) {
	var group sync.WaitGroup
	group.Go(func() { check = c.checkTarget(ctx, target) })
	checkSource()
	group.Wait()
	return check
}
