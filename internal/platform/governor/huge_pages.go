package governor

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mount sleeps between requests, so each finds the TLB empty, and a miss is dear in a virtual machine. A heap in huge
// pages saves 3 to 7% of its CPU for 5 MiB. See journal/decisions/request-loop.md.

const (
	hugePageBytes = 2 << 20
	// maxHugeHeapBytes bounds the memory that can stay resident although the runtime has released it.
	maxHugeHeapBytes = 64 << 20
	// minHugeRequestCount spares the memory of a mount that is hardly used.
	minHugeRequestCount = 512
)

// followHeapGrowth starts collapseHeap if the runtime has mapped more memory since the last time.
func (g *Governor) followHeapGrowth() {
	if g.requestCount < minHugeRequestCount || g.collapsedBytes > maxHugeHeapBytes {
		return
	}
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	if mapped[0].Value.Uint64() < g.collapsedBytes+hugePageBytes {
		return
	}
	g.collapsedBytes = mapped[0].Value.Uint64()
	if g.collapsedBytes <= maxHugeHeapBytes {
		go collapseHeap(unsafe.Pointer(g)) // ends after its system calls
	}
}

// collapseHeap moves the mappings of the heap around object to huge pages, if the kernel permits that. The runtime
// resets the advice whenever it maps more.
func collapseHeap(object unsafe.Pointer) {
	mappings, _ := os.ReadFile("/proc/self/maps")
	address := uintptr(object)
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		isHeap := start >= address-maxHugeHeapBytes && end <= address+maxHugeHeapBytes && (start|end)%hugePageBytes == 0
		if isHeap && permissions == "rw-p" {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
