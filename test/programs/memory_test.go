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

func TestOpenFilesShareOneMemoryBound(t *testing.T) {
	runScenarios(t, map[string]func(scenario){
		"unsaved": func(s scenario) { checkMemoryOfOpenFiles(s, 0, 200_000, false) },
		"saved":   func(s scenario) { checkMemoryOfOpenFiles(s, 1, 130_000, true) },
	})
}

func checkMemoryOfOpenFiles(s scenario, hostIndex, fileBytes int, isSaved bool) {
	const fileCount, maxResidentBytes = 1500, 200 << 20
	makeContent := func(index int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%8d", index), fileBytes/8) }
	files := make([]*os.File, fileCount)
	for index := range files {
		files[index] = s.openFile(s.getPath(hostIndex, fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY)
		s.writeAt(files[index], string(makeContent(index)), 0)
		if isSaved {
			require.NoError(s, files[index].Sync())
		}
	}
	mount, err := procfs.NewProc(s.cluster.Hosts[hostIndex].PID())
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
		require.True(s, s.readFile(s.getPath(2, fmt.Sprint(index))) == string(makeContent(index)), "file %d", index)
	}
}
