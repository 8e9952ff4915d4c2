package governor

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mount sleeps between requests, so each finds the TLB empty, and a miss is dear in a virtual machine. A heap in huge
// pages saves 9% of its CPU. But the first use of a huge page can take milliseconds, so the mount commits its
// usual heap at once, and no request waits for one later. See journal/decisions/mount-cache-misses.md.

const (
	hugePageBytes = 2 << 20
	// committedHeapBytes covers idleHeadroomBytes above the caches of a mount that has been in use for minutes.
	committedHeapBytes = 24 << 20
	// minCommitRequestCount spares the memory of a mount that is hardly used.
	minCommitRequestCount = 256
	// maxArenaDistance tells the heap from other mappings.
	maxArenaDistance = 64 << 20
)

// commitHeap backs the first committedHeapBytes of the heap with huge pages, if the kernel permits that.
func commitHeap() {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if stats.HeapSys >= committedHeapBytes {
		return
	}
	// The runtime maps this block, and releases it again. It then does not release the pages that follow here.
	block := make([]byte, committedHeapBytes-stats.HeapSys)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(block)))
	debug.FreeOSMemory()
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		isHeap := start >= address-maxArenaDistance && end <= address+maxArenaDistance && (start|end)%hugePageBytes == 0
		if isHeap && permissions == "rw-p" {
			commitRange(start, end)
		}
	}
}

// commitRange stops at the first page that the kernel cannot make huge. Each call locks the address space only briefly.
func commitRange(start, end uintptr) {
	for page := start; page < end; page += hugePageBytes {
		for _, advice := range [...]uintptr{unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE} {
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, advice)
			if errno != 0 && errno != unix.EAGAIN {
				return
			}
		}
	}
}
