package shard

import "context"

// AwaitClusterID is replication.Runtime.AwaitClusterID. It may be called before Run.
func (n *Node) AwaitClusterID(ctx context.Context) (uint64, error) {
	select {
	case <-n.opened:
		return n.runtime.AwaitClusterID(ctx)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
