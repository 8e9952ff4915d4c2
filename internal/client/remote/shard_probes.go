package remote

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// minProbeWait is how long a shard must have ignored a probe to count as unavailable.
const minProbeWait = time.Second

// shardProbe is a query without work, which is repeated until its shard answers. Any answer ends it,
// so a shard that is only slow does not stay unavailable.
type shardProbe struct {
	startTime time.Duration
	answered  chan struct{}
}

// StartShardProbe starts a probe of the shard that has the entries of directory, unless one is outstanding.
func (c *Client) StartShardProbe(directory model.InodeID) {
	shard, probe := directory.Home(), &shardProbe{clock.Now(), make(chan struct{})}
	if _, isOutstanding := c.shardProbes.LoadOrStore(shard, probe); isOutstanding {
		return
	}
	go func() {
		defer close(probe.answered)
		defer c.shardProbes.Delete(shard)
		for {
			_, err := Call(c.ctx, c, mountrpc.TraceFiles, &protocol.TraceRequest{Shard: shard})
			if !status.Is(err, status.Unavailable) || clock.Sleep(c.ctx, RetryDelay) != nil {
				return
			}
		}
	}()
}

// AwaitShardProbe fails if the shard of directory leaves a probe unanswered for timeout, and for minProbeWait in all.
func (c *Client) AwaitShardProbe(directory model.InodeID, timeout time.Duration) error {
	stored, isOutstanding := c.shardProbes.Load(directory.Home())
	if !isOutstanding {
		return nil
	}
	probe := stored.(*shardProbe)
	select {
	case <-probe.answered:
		return nil
	case <-time.After(max(timeout, probe.startTime+minProbeWait-clock.Now())):
		return status.Errorf(status.Unavailable, "shard %d has not answered since a call timed out", directory.Home())
	}
}
