package governor

import (
	"log/slog"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// blockingProcessorCount exceeds the usual number of threads in system calls, so that one which returns finds a
	// processor even if the monitor thread is late.
	blockingProcessorCount = 512
	blockingMonitorSlack   = 2 * time.Millisecond
	// blockingHeadroomBytes makes collections rare: with so many processors each takes every core for 20 to 80 ms.
	blockingHeadroomBytes  = 2 << 30
	blockingSampleInterval = time.Second
)

// StartForBlockingCallers suits a process that allocates little, and whose goroutines are nearly always in system
// calls. Until stop is called, the runtime rarely wakes a thread to take over a processor.
func StartForBlockingCallers() (stop func()) {
	const initialSlack, minPercent = 0, 100 // For 0 the kernel restores the thread's initial value.
	g := &Governor{liveHeap: []metrics.Sample{{Name: "/gc/heap/live:bytes"}}}
	keepHeadroom := func() { g.collectEarly(max(int(100*blockingHeadroomBytes/g.readLiveBytes()), minPercent)) }
	previousPercent := debug.SetGCPercent(minPercent)
	previousCount := runtime.GOMAXPROCS(max(blockingProcessorCount, runtime.GOMAXPROCS(0)))
	runtime.GC() // The first collection starts a worker for each processor, which is slow.
	keepHeadroom()
	err := setMonitorSlack(blockingMonitorSlack)
	if err != nil {
		slog.Debug("cannot set the timer slack of the runtime's monitor thread", "error", err)
	}
	var sampler sync.WaitGroup
	stopped := make(chan struct{})
	sampler.Go(func() {
		for ticks := time.Tick(blockingSampleInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				keepHeadroom()
			}
		}
	})
	return func() {
		close(stopped)
		sampler.Wait()
		_ = setMonitorSlack(initialSlack) // It fails only if the first call has.
		runtime.GOMAXPROCS(previousCount)
		debug.SetGCPercent(previousPercent)
	}
}
