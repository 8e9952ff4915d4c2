package governor

import (
	"math"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes exceeds the heap of a busy node with the default caches.
const hugeHeapBytes = 3 << 30

// AdviseHugeHeap makes the kernel back the next hugeHeapBytes of the heap with huge pages, as it does by itself where
// transparent huge pages are set to "always". It must precede StartForNode. A node's profile is one of cache misses,
// and in a virtual machine each also misses two levels of page tables. See journal/decisions/gateway-peak.md.
func AdviseHugeHeap() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil || isAddressSpaceLimited() || debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return
	}
	// The kernel refuses a mapping that exceeds its memory.
	byteCount := min(hugeHeapBytes, uint64(system.Totalram)*uint64(system.Unit)/4) //nolint:unconvert // 32-bit types
	// The runtime unmaps no memory, so the advice outlasts this allocation. A kernel without huge pages refuses it.
	_ = unix.Madvise(allocateUntouched(int(byteCount)), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

// allocateUntouched is make without clearing, which would make all of byteCount resident.
func allocateUntouched(byteCount int) []byte {
	var builder strings.Builder
	builder.Grow(byteCount)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), byteCount)
}

// isAddressSpaceLimited reports whether a mapping can fail although it is never touched, which would end the process.
func isAddressSpaceLimited() bool {
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
			return true
		}
	}
	const strictAccounting = "2"
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return err != nil || strings.TrimSpace(string(mode)) == strictAccounting
}
