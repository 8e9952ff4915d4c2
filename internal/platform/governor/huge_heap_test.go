package governor

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

var allocation []byte

func TestAdviceForHugePagesMakesNoMemoryResident(t *testing.T) {
	// The runtime clears all of an ordinary allocation that begins in used memory, so some is freed first.
	for byteCount := 256 << 10; byteCount <= 16<<20; byteCount *= 2 {
		allocation = make([]byte, byteCount)
		allocation = nil
		runtime.GC()
		runtime.GC()
		allocation = allocateUntouched(hugeHeapBytes / 6)
		defer runtime.KeepAlive(allocation)
	}
	AdviseHugeHeap()
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM, uint64(hugeHeapBytes/8))
}
