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

// shardProbe is a query without work, which is repeated until its shard answers, and then until that has contact with
// the bucket. Any answer ends each step, so a shard that is only slow does not stay unavailable.
type shardProbe struct {
	startTime          time.Duration
	answered, admitted chan struct{}
}

// StartShardProbe follows a timeout in directory. It starts a probe of the shard that has its entries, unless one is
// outstanding.
func (c *Client) StartShardProbe(directory model.InodeID) {
	shard := directory.Home()
	probe := &shardProbe{startTime: clock.Now(), answered: make(chan struct{}), admitted: make(chan struct{})}
	_, isOutstanding := c.shardProbes.LoadOrStore(shard, probe)
	if isOutstanding {
		return
	}
	go func() {
		defer close(probe.admitted)
		defer c.shardProbes.Delete(shard)
		c.repeatProbe(&protocol.TraceRequest{Shard: shard})
		close(probe.answered)
		c.repeatProbe(&protocol.TraceRequest{Shard: shard, AwaitsBucket: true})
	}()
}

func (c *Client) repeatProbe(request *protocol.TraceRequest) {
	for {
		_, err := Call(c.ctx, c, mountrpc.TraceFiles, request)
		if !status.Is(err, status.Unavailable) || clock.Sleep(c.ctx, RetryDelay) != nil {
			return
		}
	}
}

// AwaitShardProbe fails if the shard of directory leaves a probe unanswered for timeout, and for minProbeWait in all.
func (c *Client) AwaitShardProbe(directory model.InodeID, isQuery bool, timeout time.Duration) error {
	stored, isOutstanding := c.shardProbes.Load(directory.Home())
	if !isOutstanding {
		return nil
	}
	probe := stored.(*shardProbe)
	done := probe.admitted
	if isQuery { // A shard that accepts no change can still answer many queries.
		done = probe.answered
	}
	select {
	case <-done:
		return nil
	case <-time.After(max(timeout, probe.startTime+minProbeWait-clock.Now())):
		return status.Errorf(status.Unavailable,
			"shard %d has not answered, or has had no contact with the bucket, since a call timed out", directory.Home())
	}
}
