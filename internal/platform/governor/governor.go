// Package governor sizes the Go runtime of a mount or a node to its load.
//
// Most mounts are nearly idle. With more than one processor, each hand-off between goroutines then
// wakes a second thread, which costs more than the request itself. A busy mount needs several
// processors and a larger heap. See journal/decisions/mount-cpu.md and journal/decisions/node-runtime.md.
package governor

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sampleInterval    = 50 * time.Millisecond
	requestsPerSample = 64
	// With one processor, the transfers of a large file are sampled more often: 64 of them take 100 ms.
	transferSampleInterval = 4 * time.Millisecond
	transfersPerSample     = 4
	maxProcessorCount      = 12
	// A mount becomes busy above busyCores and idle below idleCores. A busy one keeps its processors
	// at targetUtilization, because callers wait whenever all are in use.
	busyCores         = 0.7
	idleCores         = 0.6
	targetUtilization = 0.3
	// The heap may grow by these amounts between collections.
	idleHeadroomBytes = 10 << 20
	busyHeadroomBytes = 32 << 20
	// minHeapBytes is the live heap that the runtime assumes at least.
	minHeapBytes = 4 << 20
	// Below quietCores the heap changes slowly.
	quietCores              = 0.05
	quietHeapSampleInterval = time.Second
)

// Governor is not safe for concurrent use.
type Governor struct {
	processorLimit int
	processorCount int
	gcPercent      int
	requestCount   uint
	transferCount  uint
	sampleTime     time.Time
	cpuTime        time.Duration
	liveHeap       []metrics.Sample
	heapSampleTime time.Time
}

// New takes over GOMAXPROCS and GOGC. It returns nil if the environment sets either.
func New() *Governor { return newGovernor(1, maxProcessorCount) }

func newGovernor(processorCount, processorLimit int) *Governor {
	if os.Getenv("GOMAXPROCS") != "" || os.Getenv("GOGC") != "" {
		return nil
	}
	g := &Governor{
		processorLimit: min(runtime.GOMAXPROCS(0), processorLimit),
		sampleTime:     time.Now(), cpuTime: getCPUTime(), liveHeap: []metrics.Sample{{Name: "/gc/heap/live:bytes"}},
	}
	g.setProcessorCount(processorCount)
	return g
}

// NoteWork is called for each request, so that an idle process needs no timer. g may be nil.
func (g *Governor) NoteWork() {
	if g == nil {
		return
	}
	g.requestCount++
	if g.requestCount == minCommitRequestCount {
		go commitHeap() // ends after its system calls
	}
	if g.requestCount%requestsPerSample == 0 && time.Since(g.sampleTime) >= sampleInterval {
		g.adjustRuntime()
	}
}

// NoteTransfer follows NoteWork for a request that moves about a megabyte. g may be nil.
func (g *Governor) NoteTransfer() {
	if g == nil || g.processorCount > 1 {
		return
	}
	g.transferCount++
	if g.transferCount%transfersPerSample == 0 && time.Since(g.sampleTime) >= transferSampleInterval {
		g.adjustRuntime()
	}
}

func (g *Governor) adjustRuntime() {
	usedCores := g.measureUsedCores()
	g.setProcessorCount(chooseProcessorCount(g.processorCount, usedCores))
	if usedCores > quietCores || g.sampleTime.Sub(g.heapSampleTime) > quietHeapSampleInterval {
		g.heapSampleTime = g.sampleTime
		g.setGCPercent(chooseGCPercent(g.readLiveBytes(), g.processorCount > 1))
	}
}

// measureUsedCores returns the average since the previous call.
func (g *Governor) measureUsedCores() float64 {
	now, cpuTime := time.Now(), getCPUTime()
	usedCores := float64(cpuTime-g.cpuTime) / float64(now.Sub(g.sampleTime))
	g.sampleTime, g.cpuTime = now, cpuTime
	return usedCores
}

func (g *Governor) readLiveBytes() uint64 {
	metrics.Read(g.liveHeap)
	return g.liveHeap[0].Value.Uint64()
}

func (g *Governor) setProcessorCount(count int) {
	if count = min(count, g.processorLimit); count != g.processorCount {
		g.processorCount = count
		runtime.GOMAXPROCS(count)
	}
}

func (g *Governor) setGCPercent(percent int) {
	if difference := percent - g.gcPercent; 4*max(difference, -difference) > percent { // each change stops the world
		g.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

func chooseProcessorCount(current int, usedCores float64) int {
	needed := int(math.Ceil(usedCores / targetUtilization))
	switch {
	case usedCores < idleCores, current == 1 && usedCores < busyCores:
		return 1
	case needed > current, 2*needed <= current:
		return needed
	}
	return current
}

func chooseGCPercent(liveBytes uint64, isBusy bool) int {
	const minPercent = 10
	liveBytes = max(liveBytes, minHeapBytes)
	if isBusy {
		return max(int(100*busyHeadroomBytes/liveBytes), 2*minPercent)
	}
	return max(int(100*idleHeadroomBytes/liveBytes), minPercent)
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
