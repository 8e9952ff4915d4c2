package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestBusyDirectoryIsFoundAmongManyInBoundedMemory(t *testing.T) {
	var meter Meter
	const busy, callCount = model.InodeID(1), 100_000
	for index := range callCount {
		call := Call{Host: "host1", Directory: model.InodeID(2 + index)}
		if index%20 == 19 {
			call = Call{Host: "host2", Directory: busy, LockedName: "index"}
		}
		meter.RecordCall(call, 10*Window)
	}
	rates := meter.GetRates(11 * Window)
	expected := callCount / 20 / Window.Seconds()
	require.Equal(t, map[string]float64{"host1": 19 * expected, "host2": expected}, rates.Hosts)
	require.Equal(t, map[model.Location]float64{{Directory: busy, Name: "index"}: expected}, rates.Locks)
	require.InEpsilon(t, expected, rates.Directories[busy], 0.02)
	require.LessOrEqual(t, len(rates.Directories), maxKeyCount)
	require.Empty(t, meter.GetRates(12*Window).Hosts)
}

func TestRepeatedCallAllocatesNothing(t *testing.T) {
	var meter Meter
	require.Zero(t, testing.AllocsPerRun(100, func() { meter.RecordCall(Call{"host1", 1, "index"}, Window) }))
}
