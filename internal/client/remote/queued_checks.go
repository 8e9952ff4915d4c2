package remote

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// A gateway holds the check of a used name in memory for 40 s. The host keeps the name for longer, and reports
// it again unless its connection to that gateway has lasted, which shows that the process has.

const (
	// checkBatchDuration is how long one batch collects names, and maxCheckBatchLength bounds its memory.
	checkBatchDuration  = 5 * time.Second
	maxCheckBatchLength = 16384
	// checkCompletionDelay is the time from the end of a batch until its gateway has run all its checks.
	checkCompletionDelay = 43 * time.Second
	gatewayProbeTimeout  = 3 * time.Second
)

// queuedChecks has the batch that is collecting names for each gateway.
type queuedChecks struct {
	mutex   sync.Mutex
	batches map[membership.NodeID]map[model.Location]struct{}
}

// recordQueuedCheck follows the answer to a lookup of location, or to a listing if that has no name.
func (c *Client) recordQueuedCheck(location model.Location) {
	if c.config.Strict || location.Directory == model.RootParent {
		return
	}
	q, node := &c.queuedChecks, c.router.GetLeader(location.Directory.Home())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.batches == nil {
		q.batches = map[membership.NodeID]map[model.Location]struct{}{}
	}
	if q.batches[node] == nil {
		q.batches[node] = map[model.Location]struct{}{}
		go c.superviseChecks(node) // ends at the latest when c closes
	}
	if len(q.batches[node]) < maxCheckBatchLength {
		q.batches[node][location] = struct{}{}
	}
}

func (q *queuedChecks) takeBatch(node membership.NodeID) []model.Location {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer delete(q.batches, node)
	return slices.Collect(maps.Keys(q.batches[node]))
}

// superviseChecks reports the current batch of node again if that gateway can have lost its checks.
func (c *Client) superviseChecks(node membership.NodeID) {
	connectCtx, cancelConnect := context.WithTimeout(c.ctx, checkBatchDuration)
	defer cancelConnect()
	conn, err := c.router.GetConn(connectCtx, node)
	<-connectCtx.Done()
	locations := c.queuedChecks.takeBatch(node)
	if err == nil {
		delayCtx, cancelDelay := context.WithTimeout(c.ctx, checkCompletionDelay)
		defer cancelDelay()
		select {
		case <-conn.Done():
		case <-delayCtx.Done():
		}
		probeCtx, cancelProbe := context.WithTimeout(c.ctx, gatewayProbeTimeout)
		defer cancelProbe()
		_, err = mountrpc.ReportUsedNames.Call(probeCtx, conn, &protocol.UsedNames{})
	}
	if err == nil || c.ctx.Err() != nil {
		return
	}
	// The gateway authorizes each run of one directory once.
	slices.SortFunc(locations, func(a, b model.Location) int { return cmp.Compare(a.Directory, b.Directory) })
	for chunk := range slices.Chunk(locations, protocol.MaxUsedNameCount) {
		c.sendUsedNames(c.ctx, &protocol.UsedNames{Locations: chunk, IsOverdue: true})
	}
}
