package programs

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestUnsavedWritesShareOneMemoryBound(t *testing.T) {
	runScenarios(t, map[string]func(scenario){"open-files": func(s scenario) {
		const fileCount, fileBytes, maxResidentBytes = 1500, 200_000, 200 << 20
		makeContent := func(index int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%8d", index), fileBytes/8) }
		files := make([]*os.File, fileCount)
		for index := range files {
			files[index] = s.openFile(s.getPath(0, fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
			s.writeAt(files[index], string(makeContent(index)), 0)
		}
		mount, err := procfs.NewProc(s.cluster.Hosts[0].PID())
		require.NoError(s, err)
		status, err := mount.NewStatus()
		require.NoError(s, err)
		s.Logf("the mount's resident set peaked at %d MiB", status.VmHWM>>20)
		require.Less(s, status.VmHWM, uint64(maxResidentBytes))

		var closers errgroup.Group
		closers.SetLimit(16)
		for _, file := range files {
			closers.Go(file.Close)
		}
		require.NoError(s, closers.Wait())
		for index := 0; index < fileCount; index += 7 {
			require.True(s, s.readFile(s.getPath(1, fmt.Sprint(index))) == string(makeContent(index)), "file %d", index)
		}
	}})
}
