package remote

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// A gateway holds the check of a used name in memory for 40 s. The host keeps the name for longer, and reports
// it again unless its connection to that gateway has lasted, which shows that the process has.

const (
	// checkBatchDuration is how long one batch collects names, and maxCheckBatchLength bounds its memory.
	checkBatchDuration  = 5 * time.Second
	maxCheckBatchLength = 16384
	// checkCompletionDelay is the time from the end of a batch until its gateway has run all its checks.
	checkCompletionDelay = checkDelay + 3*time.Second
	checkDelay           = 40 * time.Second
	gatewayProbeTimeout  = 3 * time.Second
)

// queuedChecks has the names whose checks a gateway can still lose. One timer serves all gateways.
type queuedChecks struct {
	mutex sync.Mutex
	// collecting has the batch of each gateway that has answered in this interval, and waiting the earlier ones.
	collecting, waiting []*checkBatch
	isSupervised        bool
}

// findBatch returns the element of q.collecting for node, or nil.
func (q *queuedChecks) findBatch(node membership.NodeID) *checkBatch {
	for _, batch := range q.collecting {
		if batch.node == node {
			return batch
		}
	}
	return nil
}

// checkBatch is the names that one gateway has answered in one interval. Its times are on clock.Now.
type checkBatch struct {
	node membership.NodeID
	// conn is nil if there was none.
	conn *rpc.Conn
	// locations can have repetitions, because a set would cost each lookup several cache misses.
	locations []model.Location
	// lastTime is that of the last answer.
	lastTime time.Duration
}

// compactLocations leaves the first maxCheckBatchLength distinct locations.
func (b *checkBatch) compactLocations() {
	kept := map[model.Location]struct{}{}
	b.locations = slices.DeleteFunc(b.locations, func(location model.Location) bool {
		keptCount := len(kept)
		if keptCount < maxCheckBatchLength {
			kept[location] = struct{}{}
		}
		return len(kept) == keptCount
	})
}

// recordQueuedCheck follows the answer to a lookup of location, or to a listing if that has no name.
func (c *Client) recordQueuedCheck(location model.Location) {
	if c.config.Strict || location.Directory == model.RootParent {
		return
	}
	q, node := &c.queuedChecks, c.router.GetLeader(location.Directory.Home())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.findBatch(node)
	if batch == nil {
		batch = &checkBatch{node: node, conn: c.router.FindConn(node)}
		q.collecting = append(q.collecting, batch)
	}
	batch.lastTime, batch.locations = clock.Now(), append(batch.locations, location)
	if len(batch.locations) == 2*maxCheckBatchLength {
		batch.compactLocations()
	}
	if !q.isSupervised {
		q.isSupervised = true
		go clock.Repeat(c.ctx, checkBatchDuration, c.superviseChecks)
	}
}

// superviseChecks ends an interval, and reports whether any batch remains.
func (c *Client) superviseChecks() (continues bool) {
	q, now := &c.queuedChecks, clock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, q.collecting...)
	q.waiting = slices.DeleteFunc(q.waiting, func(batch *checkBatch) (isFinished bool) {
		completionTime, latest := batch.lastTime+checkCompletionDelay, q.findBatch(batch.node)
		switch {
		case batch.conn == nil || batch.conn.IsClosed():
		case now < completionTime:
			return false
		case latest != nil && latest.lastTime > completionTime:
			return true // The open connection has carried that answer.
		}
		go c.confirmChecks(batch) // ends at the latest when c closes
		return true
	})
	q.collecting = nil
	q.isSupervised = len(q.waiting) > 0
	return q.isSupervised
}

// confirmChecks reports the names of batch again, unless its connection still answers.
func (c *Client) confirmChecks(batch *checkBatch) {
	if batch.conn != nil {
		ctx, cancel := context.WithTimeout(c.ctx, gatewayProbeTimeout)
		defer cancel()
		_, err := mountrpc.ReportUsedNames.Call(ctx, batch.conn, &protocol.UsedNames{})
		if err == nil || c.ctx.Err() != nil {
			return
		}
	}
	batch.compactLocations()
	// The gateway authorizes each run of one directory once.
	slices.SortFunc(batch.locations, func(a, b model.Location) int { return cmp.Compare(a.Directory, b.Directory) })
	dueTime := batch.lastTime - checkBatchDuration + checkDelay
	for chunk := range slices.Chunk(batch.locations, protocol.MaxUsedNameCount) {
		c.sendUsedNames(c.ctx, &protocol.UsedNames{Locations: chunk, IsOverdue: true, Delay: dueTime - clock.Now()})
	}
}
