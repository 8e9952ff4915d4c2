package governor

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestAdviceForHugePagesMakesNoMemoryResident(t *testing.T) {
	AdviseHugeHeap()
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM, uint64(hugeHeapBytes/8))
}
