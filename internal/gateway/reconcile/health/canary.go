package health

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const (
	canaryInterval = 2 * time.Second

	// Lookups check the bucket until the first canary arrives, so the first rounds are short.
	startupCanaryInterval = 50 * time.Millisecond
	startupCanaryCount    = 60

	// A canary is a delete marker, so that no listing of objects shows it. Its name holds the id of
	// the process that sent it and that process's clock.
	canaryPrefix     = bucket.ReservedPrefix + "canary/"
	canaryNameFormat = "%x-%d"
)

var (
	// canaryShard is the shard whose leader sends the canaries.
	canaryShard  = model.RootDirectory.Home()
	reportCanary = rpc.NewMethod[canaryReport, canaryLag](312, "reconcile.report_canary")
)

// ReceiveReservedKey processes the event of a key below bucket.ReservedPrefix.
func (m *Monitor) ReceiveReservedKey(ctx context.Context, key string) {
	if name, isCanary := strings.CutPrefix(key, canaryPrefix); isCanary {
		m.sendReport(ctx, &canaryReport{Name: name})
	}
}

func (m *Monitor) monitorFeed(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for round := 0; ; round++ {
		_, err := m.node.GetLeader(canaryShard)
		if err == nil {
			requests.Go(func() { m.sendCanary(ctx) })
		}
		requests.Go(func() {
			m.sendReport(ctx, &canaryReport{
				ServedShards: m.listServedShards(ctx), LateShards: m.Feed.getLateShards(),
				LateDirectories: m.Directories.takeUnreported(),
			})
		})
		interval := canaryInterval
		if round < startupCanaryCount && !m.Feed.IsMeasured() {
			interval = startupCanaryInterval
		}
		if clock.Sleep(ctx, interval) != nil {
			return
		}
		m.Feed.finishInterval()
	}
}

func (m *Monitor) sendCanary(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxFeedLag)
	defer cancel()
	_, err := m.bucket.GetCapabilities()
	if err != nil || !m.bucket.IsOwner() { // The write would be refused, and status reports why.
		return
	}
	key := canaryPrefix + fmt.Sprintf(canaryNameFormat, m.processID, clock.Now())
	marker, err := m.bucket.Delete(ctx, key, bucket.Condition{Unconditional: true})
	m.canaryWrites.recordResult(err, "cannot write the canaries that measure the lag of the change feed")
	if err == nil {
		err = m.bucket.RemoveReservedVersion(ctx, key, marker)
		m.canaryRemovals.recordResult(err, "cannot remove canaries, so delete markers accumulate below "+canaryPrefix)
	}
}

// GetCanaryFailures returns the errors of writing and of removing canaries, each if it is persistent.
func (m *Monitor) GetCanaryFailures() (write, removal string) {
	return m.canaryWrites.getCause(), m.canaryRemovals.getCause()
}

// sendReport exchanges lags with the sender of canaries.
func (m *Monitor) sendReport(ctx context.Context, report *canaryReport) {
	ctx, cancel := context.WithTimeout(ctx, canaryInterval)
	defer cancel()
	start := clock.Now()
	reply, err := membership.CallShard(ctx, m.node.Router(), canaryShard, reportCanary, report)
	if err != nil || clock.Now()-start > canaryInterval { // A process that was paused reads old replies.
		return
	}
	// The table precedes the canary, which can end the staleness of the whole feed.
	_, err = m.node.GetLeader(canaryShard)
	if err != nil && len(reply.Shards) == m.node.ShardCount()+1 {
		m.Shards.setTable(reply.Shards, start)
		m.Directories.mergeTable(reply.Directories, clock.Now())
	}
	if reply.IsMeasured {
		m.Feed.recordCanary(start - reply.Lag)
	}
}

func (m *Monitor) serveCanary(_ context.Context, _ *rpc.Conn, canary *canaryReport) (*canaryLag, error) {
	if _, err := m.node.GetLeader(canaryShard); err != nil {
		return nil, err
	}
	var processID uint64
	var sendTime time.Duration
	if _, err := fmt.Sscanf(canary.Name, canaryNameFormat, &processID, &sendTime); err == nil && processID == m.processID {
		m.Feed.recordCanary(sendTime)
	}
	directories := m.Directories.addReport(canary)
	shards := m.Shards.addReport(canary)
	return &canaryLag{
		Lag: m.Feed.getCanaryAge(), IsMeasured: m.Feed.IsMeasured(), Shards: shards, Directories: directories,
	}, nil
}
