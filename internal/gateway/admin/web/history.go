package web

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	sampleInterval = 5 * time.Second
	sampleTimeout  = 2 * time.Second
	// maxSampleAge is the age at which a sample or a point no longer describes the present.
	maxSampleAge = 3 * sampleInterval
	historySpan  = 10 * time.Minute
)

var (
	historyMethod = rpc.NewMethod[wire.Empty, pointList](510, "admin.history")
	sampleMethod  = rpc.NewMethod[wire.Empty, nodeSample](714, "admin.sample")
)

// history holds this gateway's latest sample, and its own record of the whole cluster. So the loss of
// another gateway changes no earlier point.
type history struct {
	router  *membership.Router
	syncer  *reconcile.Service
	pageURL string

	mutex      sync.Mutex
	sample     nodeSample
	sampleTime time.Duration
	// points is oldest first. Its elements are immutable.
	points   []point
	pageURLs map[membership.NodeID]string
}

func (h *history) serveSample(context.Context, *rpc.Conn, *wire.Empty) (*nodeSample, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var sample nodeSample
	if clock.Now()-h.sampleTime < maxSampleAge {
		sample = h.sample
	}
	sample.PageURL = h.pageURL
	return &sample, nil
}

func (h *history) servePoints(context.Context, *rpc.Conn, *wire.Empty) (*pointList, error) {
	points, _ := h.getRecords()
	return &pointList{shiftPoints(points, -clock.Now())}, nil
}

func shiftPoints(points []point, offset time.Duration) []point {
	points = slices.Clone(points)
	for index := range points {
		points[index].Time += offset
	}
	return points
}

// getRecords returns the points, and the last known page of each gateway.
func (h *history) getRecords() ([]point, map[membership.NodeID]string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.points, maps.Clone(h.pageURLs)
}

func (h *history) recordSamples(ctx context.Context) {
	for previous := readCounters(); clock.Sleep(ctx, sampleInterval) == nil; {
		sampleCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		current := readCounters()
		sample := makeSample(sampleCtx, h.syncer, previous, current)
		cancel()
		h.mutex.Lock()
		h.sample, h.sampleTime, previous = *sample, current.time, current
		h.mutex.Unlock()
		if h.pageURL != "" {
			h.recordPoint(ctx)
		}
	}
}

// fetchSamples asks every gateway, and remembers the address of its page.
func (h *history) fetchSamples(ctx context.Context) (samples []*nodeSample) {
	replies := membership.CallNodes(ctx, h.router, h.router.Topology().ListNodes(), sampleTimeout, sampleMethod,
		&wire.Empty{})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, reply := range replies {
		if reply.Err == nil {
			samples, h.pageURLs[reply.Node] = append(samples, reply.Response), reply.Response.PageURL
		}
	}
	return samples
}

// recordPoint first continues the longest history of any gateway, if this one has just started.
func (h *history) recordPoint(ctx context.Context) {
	points, _ := h.getRecords()
	if len(points) == 0 {
		for _, reply := range membership.CallNodes(ctx, h.router, h.router.Topology().ListNodes(), sampleTimeout,
			historyMethod, &wire.Empty{}) {
			if reply.Err == nil && len(reply.Response.Points) > len(points) {
				points = shiftPoints(reply.Response.Points, clock.Now())
			}
		}
	}
	values := combineSamples(h.fetchSamples(ctx), h.router.ShardCount())
	now := clock.Now()
	for points = append(points, point{now, values}); now-points[0].Time > historySpan-sampleInterval; {
		points = points[1:]
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.points = points
}
