package shard

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A leader measures its shard with a scan, and adds the changes of the paged tables from then on. A stored counter
// would cost each command a row on every replica.

const (
	measuredRowCount = 512
	// A scan pauses for measurementPauseFactor times its work.
	measurementPauseFactor = 4
	// measurementIntervalPerRow gives the scans about a thousandth of the time. A measured duration would include the
	// waits for a processor.
	measurementIntervalPerRow = time.Millisecond
	// minMeasurementPause spares the scan of a small shard its timers.
	minMeasurementPause = 4 * time.Millisecond
)

var stateBytesGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "duplexfs_state_bytes",
	Help: "State of each shard that this node leads. The kinds are resident, limit, unevictable and evicted.",
}, []string{"shard", "kind"})

// StateStatus describes the state of one shard. Sizes are those of keys and values, in bytes.
type StateStatus struct {
	// IsMeasured is false until the leader's first scan has ended.
	IsMeasured    bool
	ResidentBytes int64
	// LimitBytes is 0 without a limit.
	LimitBytes  int64
	PinnedBytes map[statemachine.PinReason]int64
	Evicted     statemachine.PageTotals
	// Failure is the cause of the last failed eviction, unless one has succeeded since.
	Failure string
	// LostPage describes a page that an operation of this term has found missing or corrupt.
	LostPage string
	// PageChange describes a page that the last check found deleted, overwritten or archived.
	PageChange string
}

// evictionState is what a leader's goroutines share about the size of its shard.
type evictionState struct {
	// sizeChange is the sum of Txn.GetSizeChange since the last scan. hasGrown is signalled once it exceeds alarm.
	sizeChange, alarm atomic.Int64
	hasGrown          chan struct{}
	hasChanged        atomic.Bool
	hasSkippedPage    atomic.Bool
	// nextScanTime is on clock.Now, and belongs to the goroutine that scans.
	nextScanTime time.Duration

	mutex             sync.Mutex
	measured          *statemachine.StateSize
	failure, lostPage string
	lostObjectID      uint64
	pageChange        string
}

func (e *evictionState) initialize() {
	e.hasGrown = make(chan struct{}, 1)
	e.alarm.Store(math.MaxInt64)
	e.hasChanged.Store(true)
}

// recordCommand does not block.
func (e *evictionState) recordCommand(sizeChange int64) {
	if !e.hasChanged.Load() {
		e.hasChanged.Store(true)
	}
	if sizeChange == 0 || e.sizeChange.Add(sizeChange) <= e.alarm.Load() {
		return
	}
	e.alarm.Store(math.MaxInt64)
	select {
	case e.hasGrown <- struct{}{}:
	default:
	}
}

// setGrowthAlarm makes recordCommand signal hasGrown when the size rises above totalBytes.
func (e *evictionState) setGrowthAlarm(totalBytes int64) {
	currentBytes, _ := e.getSize()
	if currentBytes <= totalBytes {
		e.alarm.Store(e.sizeChange.Load() + totalBytes - currentBytes)
	}
}

// getSize returns zeros before the first scan.
func (e *evictionState) getSize() (totalBytes, pinnedBytes int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.measured == nil {
		return 0, 0
	}
	for _, byteCount := range e.measured.PinnedBytes {
		pinnedBytes += byteCount
	}
	return max(0, e.measured.TotalBytes+e.sizeChange.Load()), pinnedBytes
}

// recordFailure takes nil after a success.
func (e *evictionState) recordFailure(err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failure = ""
	if err != nil {
		e.failure = err.Error()
	}
}

func (e *evictionState) recordLostPage(objectID uint64, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lostPage != err.Error() {
		slog.Error("evicted state is lost; restore the object or run duplexfs recover", "error", err)
	}
	e.lostPage, e.lostObjectID = err.Error(), objectID
}

func (e *evictionState) recordFoundPage(objectID uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if objectID == e.lostObjectID {
		e.lostPage = ""
	}
}

func (l *Leader) getTime() statemachine.LeaderTime {
	return statemachine.LeaderTime{Term: l.Term, Uptime: int64(clock.Now())}
}

// measureIfDue scans the shard, unless it has done so recently or no command has applied since.
func (l *Leader) measureIfDue(ctx context.Context) {
	e := &l.eviction
	if clock.Now() < e.nextScanTime || !e.hasChanged.Swap(false) {
		return
	}
	size := &statemachine.StateSize{}
	var cursor []byte
	var interval, pause time.Duration
	for isFirst := true; isFirst || cursor != nil; isFirst = false {
		startTime := clock.Now()
		err := l.ReadLocal(func(view *statemachine.View) {
			cursor = view.MeasureRows(l.getTime(), cursor, measuredRowCount, size)
		})
		interval += measuredRowCount * measurementIntervalPerRow
		pause += (clock.Now() - startTime) * measurementPauseFactor
		if err == nil && pause >= minMeasurementPause {
			err, pause = clock.Sleep(ctx, pause), 0
		}
		if err != nil { // The term has ended.
			return
		}
	}
	e.nextScanTime = clock.Now() + interval
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.measured = size
	e.sizeChange.Store(0)
}

// GetStateStatus describes the shard without a scan.
func (l *Leader) GetStateStatus() StateStatus {
	e := &l.eviction
	report := StateStatus{LimitBytes: l.node.getShardLimit()}
	report.ResidentBytes, _ = e.getSize()
	// The read fails only as the term ends.
	_ = l.ReadLocal(func(view *statemachine.View) { report.Evicted = statemachine.GetPageTotals(view) })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	report.Failure, report.LostPage, report.PageChange = e.failure, e.lostPage, e.pageChange
	if e.measured != nil {
		report.IsMeasured, report.PinnedBytes = true, maps.Clone(e.measured.PinnedBytes)
	}
	return report
}

// publishStateMetrics sets the gauges of the shard.
func (l *Leader) publishStateMetrics() {
	report, label := l.GetStateStatus(), strconv.Itoa(int(l.Shard))
	if !report.IsMeasured {
		return
	}
	_, pinnedBytes := l.eviction.getSize()
	stateBytesGauge.WithLabelValues(label, "resident").Set(float64(report.ResidentBytes))
	stateBytesGauge.WithLabelValues(label, "limit").Set(float64(report.LimitBytes))
	stateBytesGauge.WithLabelValues(label, "unevictable").Set(float64(pinnedBytes))
	stateBytesGauge.WithLabelValues(label, "evicted").Set(float64(report.Evicted.ByteCount))
}

// removeStateMetrics leaves the gauges of the shard to its next leader.
func (l *Leader) removeStateMetrics() {
	stateBytesGauge.DeletePartialMatch(prometheus.Labels{"shard": strconv.Itoa(int(l.Shard))})
}
