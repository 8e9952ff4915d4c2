package load

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	waitWindowLength = 2 * time.Second
	// A gateway is overloaded if calls of hosts wait for overloadWait on average, and minOverloadCallCount of them do
	// so at a time. Less than that is a burst or a stall.
	overloadWait         = 100 * time.Millisecond
	minOverloadCallCount = 16
)

var classNames = [classCount]string{"lock_holder", "import", "feed", "host", "check", "move"}

var waitSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "duplexfs_cpu_wait_seconds_total", Help: "Time for which new work waited because the gateway lacked CPU.",
}, []string{"class"})

var classWaitSeconds = func() (counters [classCount]prometheus.Counter) {
	for class, name := range classNames {
		counters[class] = waitSeconds.WithLabelValues(name)
	}
	return counters
}()

// WaitMeter tells whether the waits of calls in one queue are an overload. Its zero value is ready, and it is safe for
// concurrent use. Its times are on clock.Now.
type WaitMeter struct {
	mutex sync.Mutex
	// windows holds the current and the previous window, by the parity of their index.
	windows [2]waitWindow
}

type waitWindow struct {
	index     int64
	callCount int
	totalWait time.Duration
}

// RecordWait counts a wait that has ended at now.
func (m *WaitMeter) RecordWait(wait, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := int64(now / waitWindowLength)
	window := &m.windows[index%2]
	if window.index < index {
		*window = waitWindow{index: index}
	}
	window.callCount++
	window.totalWait += wait
}

// GetOverloadWait returns the mean wait in the last seconds before now, or 0 unless that is an overload.
func (m *WaitMeter) GetOverloadWait(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var total waitWindow
	for _, window := range m.windows {
		if window.index >= int64(now/waitWindowLength)-1 {
			total.callCount += window.callCount
			total.totalWait += window.totalWait
		}
	}
	meanWait := total.totalWait / time.Duration(max(total.callCount, 1))
	if meanWait < overloadWait || total.totalWait < minOverloadCallCount*(waitWindowLength+now%waitWindowLength) {
		return 0
	}
	return meanWait
}
