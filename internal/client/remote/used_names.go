package remote

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	usedNameDelay = time.Second
	// usedNameBatchLength is the number of queued names that starts a report before usedNameDelay.
	usedNameBatchLength = protocol.MaxUsedNameCount / 4
)

// usedNames tells the gateways which names and listings were answered from pages and leases, because a lost
// event heals only for those that a host uses.
type usedNames struct {
	mutex  sync.Mutex
	queued []model.Location
	// unconfirmedCount includes the names of reports in flight.
	unconfirmedCount int
}

// recordUsedDirectories follows the lookups of directories that were the last name of a path. A lookup at a gateway
// schedules no check of a directory that the host may cache, because most are only part of the path to a file.
func (c *Client) recordUsedDirectories(locations []model.Location) {
	for _, location := range locations {
		if !c.config.Strict && c.recordUsedName(location) {
			c.recordQueuedCheck(location)
		}
	}
}

// recordUsedName reports false if the reports are behind, and the caller must then ask the shard.
func (c *Client) recordUsedName(location model.Location) bool {
	n := &c.usedNames
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if count := len(n.queued); count > 0 && n.queued[count-1] == location {
		return true
	}
	if n.unconfirmedCount == protocol.MaxUsedNameCount {
		return false
	}
	n.queued, n.unconfirmedCount = append(n.queued, location), n.unconfirmedCount+1
	switch len(n.queued) {
	case 1:
		time.AfterFunc(usedNameDelay, func() { c.reportUsedNames(c.ctx) })
	case usedNameBatchLength:
		go c.reportUsedNames(c.ctx) // ends at the latest when c closes
	}
	return true
}

// reportUsedNames sends each name to the leader of its shard, where all hosts share one check.
func (c *Client) reportUsedNames(ctx context.Context) {
	n := &c.usedNames
	locationsByNode := map[membership.NodeID][]model.Location{}
	n.mutex.Lock()
	for _, location := range n.queued {
		node := c.router.GetLeader(location.Directory.Home())
		locationsByNode[node] = append(locationsByNode[node], location)
	}
	n.queued = n.queued[:0]
	n.mutex.Unlock()
	var calls sync.WaitGroup
	for _, locations := range locationsByNode {
		calls.Go(func() {
			c.sendUsedNames(ctx, &protocol.UsedNames{Locations: locations})
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.unconfirmedCount -= len(locations)
		})
	}
	calls.Wait()
}

func (c *Client) sendUsedNames(ctx context.Context, report *protocol.UsedNames) {
	shard := report.Locations[0].Directory.Home()
	_, err := membership.CallShard(ctx, c.router, shard, mountrpc.ReportUsedNames, report)
	if err != nil && ctx.Err() == nil {
		slog.Warn("used names could not be checked against the bucket", "error", err)
	}
}
