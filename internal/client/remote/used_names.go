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
	// unconfirmed has the queued names and those of reports in flight, so that a shard that does not answer gets no
	// further report for each use of a popular name.
	unconfirmed map[model.Location]usedNameState
}

type usedNameState uint8

const (
	usedNameQueued usedNameState = iota + 1
	usedNameSent
	// usedNameReused is queued again after its report, whose check can be older than the last use.
	usedNameReused
)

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
	switch state := n.unconfirmed[location]; {
	case state == usedNameSent:
		n.unconfirmed[location] = usedNameReused
	case state != 0:
	case len(n.unconfirmed) == protocol.MaxUsedNameCount:
		return false
	default:
		c.queueUsedName(location)
	}
	return true
}

// queueUsedName requires c.usedNames.mutex.
func (c *Client) queueUsedName(location model.Location) {
	n := &c.usedNames
	if n.unconfirmed == nil {
		n.unconfirmed = map[model.Location]usedNameState{}
	}
	n.queued, n.unconfirmed[location] = append(n.queued, location), usedNameQueued
	switch len(n.queued) {
	case 1:
		time.AfterFunc(usedNameDelay, func() { c.reportUsedNames(c.ctx) })
	case usedNameBatchLength:
		go c.reportUsedNames(c.ctx) // ends at the latest when c closes
	}
}

// reportUsedNames sends each name to the leader of its shard, where all hosts share one check.
func (c *Client) reportUsedNames(ctx context.Context) {
	n := &c.usedNames
	locationsByNode := map[membership.NodeID][]model.Location{}
	n.mutex.Lock()
	for _, location := range n.queued {
		node := c.router.GetLeader(location.Directory.Home())
		locationsByNode[node] = append(locationsByNode[node], location)
		n.unconfirmed[location] = usedNameSent
	}
	n.queued = n.queued[:0]
	n.mutex.Unlock()
	var calls sync.WaitGroup
	for _, locations := range locationsByNode {
		calls.Go(func() {
			c.sendUsedNames(ctx, &protocol.UsedNames{Locations: locations})
			c.confirmUsedNames(locations)
		})
	}
	calls.Wait()
}

func (c *Client) confirmUsedNames(locations []model.Location) {
	n := &c.usedNames
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, location := range locations {
		if n.unconfirmed[location] == usedNameReused {
			c.queueUsedName(location)
		} else {
			delete(n.unconfirmed, location)
		}
	}
}

func (c *Client) sendUsedNames(ctx context.Context, report *protocol.UsedNames) {
	shard := report.Locations[0].Directory.Home()
	_, err := membership.CallShard(ctx, c.router, shard, mountrpc.ReportUsedNames, report)
	if err != nil && ctx.Err() == nil {
		slog.Warn("used names could not be checked against the bucket", "error", err)
	}
}
