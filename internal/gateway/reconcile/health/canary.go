package health

import (
	"context"
	"fmt"
	"log/slog"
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
		m.forwardCanary(ctx, name)
	}
}

func (m *Monitor) monitorFeed(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for round := 0; ; round++ {
		requests.Go(func() {
			if _, err := m.node.GetLeader(canaryShard); err == nil {
				m.sendCanary(ctx)
			} else {
				m.forwardCanary(ctx, "")
			}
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
	key := canaryPrefix + fmt.Sprintf(canaryNameFormat, m.processID, clock.Now())
	marker, err := m.bucket.Delete(ctx, key, bucket.Condition{Unconditional: true})
	if err == nil {
		err = m.bucket.RemoveReservedVersion(ctx, key, marker)
	}
	if err != nil {
		slog.Debug("a feed canary failed", "key", key, "error", err)
	}
}

// forwardCanary passes the name of a canary that arrived, if any, to the sender, and exchanges lags with it.
func (m *Monitor) forwardCanary(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, canaryInterval)
	defer cancel()
	start := clock.Now()
	if reply, err := membership.CallShard(ctx, m.node.Router(), canaryShard, reportCanary, &canaryReport{Name: name}); err == nil && reply.IsMeasured {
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
	return &canaryLag{Lag: m.Feed.getCanaryAge(), IsMeasured: m.Feed.IsMeasured()}, nil
}
