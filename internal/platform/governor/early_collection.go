package governor

import (
	"runtime"
	"runtime/metrics"
)

// collectEarly runs a collection once the heap has grown by percent, and sets the runtime's own goal half as far again.
//
// The runtime starts a collection only a few MiB below its goal. One large buffer uses up that distance, and every
// goroutine that allocates must then mark until the collection ends. See journal/decisions/early-collections.md.
func (g *Governor) collectEarly(percent int) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	if heap[0].Value.Uint64() > max(g.readLiveBytes(), minHeapBytes)*uint64(100+percent)/100 {
		runtime.GC()
	}
	g.setGCPercent(percent * 3 / 2)
}
