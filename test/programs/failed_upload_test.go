package programs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// writeThroughOutage writes a new file, and calls duringOutage while all gateways are paused for longer than the
// mount's timeout.
func writeThroughOutage(s scenario, content string, duringOutage func(*os.File) error) *os.File {
	file := s.openFile(filepath.Join(s.addMount(pki.Identity{}, "--timeout", "5s"), "f"), os.O_CREATE|os.O_WRONLY)
	s.writeAt(file, content, 0)
	for _, gateway := range s.cluster.Gateways {
		gateway.Pause()
	}
	err := duringOutage(file)
	for _, gateway := range s.cluster.Gateways {
		gateway.Resume()
	}
	require.ErrorIs(s, err, unix.EIO)
	return file
}

func TestNewFileIsSavedWholeAfterItsUploadTimesOut(t *testing.T) {
	runScenarios(t, map[string]func(scenario){"timeout": func(s scenario) {
		content := strings.Repeat("x", 200_000)
		file := writeThroughOutage(s, content, (*os.File).Sync)
		require.Eventually(s, func() bool { return file.Sync() == nil }, timeout, pollInterval)
		require.NoError(s, file.Close())
		require.Equal(s, content, s.readFile(s.getPath(0, "f")))
	}})
}

func TestNewFileIsWithdrawnAfterWriteThatFailedAndWasNotRepeated(t *testing.T) {
	runScenarios(t, map[string]func(scenario){"timeout": func(s scenario) {
		block := strings.Repeat("x", 200_000)
		file := writeThroughOutage(s, block, func(file *os.File) (err error) {
			for err == nil {
				_, err = file.WriteString(block)
			}
			return err
		})
		require.ErrorIs(s, file.Close(), unix.EIO)
		require.Eventually(s, func() bool { return len(s.listNames()) == 0 }, timeout, pollInterval)
	}})
}
