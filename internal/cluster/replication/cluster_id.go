package replication

import "context"

// AwaitClusterID returns the random id that the cluster got at its founding, once this node knows it.
func (rt *Runtime) AwaitClusterID(ctx context.Context) (uint64, error) {
	select {
	case <-rt.founded: // rt.founding is set before, and never changes.
		return rt.founding.ClusterID, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
