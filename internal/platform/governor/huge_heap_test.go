package governor

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

var usedMemory []byte

func TestAdviceForHugePagesMakesNoMemoryResident(t *testing.T) {
	usedMemory = make([]byte, 64<<20) // The runtime would clear all of an allocation that begins in used memory.
	usedMemory = nil
	runtime.GC()
	AdviseHugeHeap()
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM, uint64(hugeHeapBytes/8))
}
