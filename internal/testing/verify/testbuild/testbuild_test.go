package testbuild

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOffsetShiftsOnlyTheWallClockOfATestBuild(t *testing.T) {
	directory := t.TempDir()
	binaryPath := filepath.Join(directory, "printclock")
	require.NoError(t, BuildPackage(t.Context(), "./testdata/printclock", binaryPath))
	command := exec.Command(binaryPath)
	command.Env = []string{ClockVariable + "=" + directory}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	requireOffset := func(expected time.Duration) {
		fmt.Fprintln(input)
		var wallSeconds, monotonicSeconds int64
		_, err := fmt.Fscan(output, &wallSeconds, &monotonicSeconds)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(expected), time.Unix(wallSeconds, 0), time.Hour)
		require.InDelta(t, 0, monotonicSeconds, time.Hour.Seconds())
	}
	requireOffset(0)
	for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		require.NoError(t, SetClockOffset(directory, command.Process.Pid, offset))
		requireOffset(offset)
	}
	require.ErrorIs(t, SetClockOffset(directory, os.Getpid(), time.Hour), fs.ErrNotExist)
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
}
