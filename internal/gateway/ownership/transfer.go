package ownership

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// conflictRetryDelay follows a write of the record that another one has preceded.
const conflictRetryDelay = 100 * time.Millisecond

// Owner describes one claim of the record.
type Owner struct {
	Prefix  string
	Cluster string
	Gateway string
	// IsThisCluster marks the cluster that has answered.
	IsThisCluster bool
	// WaitSeconds is the whole wait that follows a transfer, until it has ended.
	WaitSeconds int64
}

// ListOwners reads the record.
func (w *Watcher) ListOwners(ctx context.Context) ([]Owner, error) {
	own, err := w.makeOwnClaim(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := w.refreshRecord(ctx, own)
	if err != nil {
		return nil, fmt.Errorf("read the ownership record: %w", err)
	}
	owners := make([]Owner, len(stored.Claims))
	for index, held := range stored.Claims {
		owners[index] = Owner{held.Prefix, held.Cluster, held.Gateway, held.Cluster == own.Cluster, held.WaitSeconds}
	}
	return owners, nil
}

// Transfer makes this cluster the owner of its prefix in place of every cluster whose prefix overlaps it.
// It returns before the wait, which skipsWait omits. It can be repeated. Unless acceptsLoss is set, it
// replaces only a cluster with the same prefix and default permissions.
func (w *Watcher) Transfer(ctx context.Context, skipsWait, acceptsLoss bool) error {
	own, err := w.makeOwnClaim(ctx)
	for err == nil && !w.canWrite() {
		err = clock.Sleep(ctx, pollInterval)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the gateway has not probed the bucket yet: %v", err)
	}
	for {
		isDone, err := w.tryTransfer(ctx, own, skipsWait, acceptsLoss)
		if isDone || err != nil && !status.Is(err, status.Stale) {
			return err
		}
		if err != nil && clock.Sleep(ctx, conflictRetryDelay) != nil {
			return ctx.Err()
		}
	}
}

// tryTransfer reports whether the record needed no change.
func (w *Watcher) tryTransfer(
	ctx context.Context, own claim, skipsWait, acceptsLoss bool,
) (isDone bool, err error) {
	stored, err := w.refreshRecord(ctx, own)
	if err != nil {
		return false, err
	}
	if w.isFormerOwner(stored, own) {
		return false, status.Errorf(status.InvalidArgument, "this cluster has lost prefix %q, and its state lacks the "+
			"later changes: create a new cluster with duplexfs init, and transfer the prefix to that", own.Prefix)
	}
	next := stored.clone()
	held := next.findClaim(own.Cluster)
	if w.isOutdated(held) {
		return false, status.Errorf(status.InvalidArgument, "%s", outdatedText)
	}
	if held != nil && (held.WaitSeconds == 0 || !skipsWait) {
		return true, nil
	}
	if other := next.findOverlap(own.Prefix); held == nil && other != nil && other.Prefix != own.Prefix &&
		!acceptsLoss {
		return false, status.Errorf(status.InvalidArgument, "the former owner serves prefix %q, and this cluster %q, so it "+
			"would not find the permissions of that root directory and of uploads, the revocations or the retained copies: "+
			"create a cluster with the same prefix, or add --accept-permission-loss and restrict the files and repeat the "+
			"revocations before hosts mount", other.Prefix, own.Prefix)
	}
	if held == nil && !acceptsLoss {
		err = w.checkSettings(next.findOverlap(own.Prefix))
	}
	if held == nil && err == nil {
		own.Lineage, own.DefaultSettings = w.proposeLineage(), w.proposeSettings()
		err = next.addClaim(own)
	}
	if err != nil {
		return false, status.Errorf(status.InvalidArgument, "%v", err)
	}
	if skipsWait {
		next.findClaim(own.Cluster).endWait()
	}
	return false, replaceRecord(ctx, w.root, stored, next)
}

// RewriteRecord gives the record a new version, so that each gateway repeats Config.CheckRemoval or stops serving.
func (w *Watcher) RewriteRecord(ctx context.Context) error {
	for {
		stored, err := readRecord(ctx, w.root, nil, w.config.CheckRemoval)
		if err == nil {
			err = replaceRecord(ctx, w.root, stored, stored.clone())
		}
		if !status.Is(err, status.Stale) || clock.Sleep(ctx, conflictRetryDelay) != nil {
			return err
		}
	}
}
