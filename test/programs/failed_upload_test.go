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

func TestNewFileIsWithdrawnAfterItsUploadFails(t *testing.T) {
	runScenarios(t, map[string]func(scenario){"timeout": func(s scenario) {
		file := s.openFile(filepath.Join(s.addMount(pki.Identity{}, "--timeout", "5s"), "f"), os.O_CREATE|os.O_WRONLY)
		s.writeAt(file, strings.Repeat("x", 200_000), 0)
		for _, gateway := range s.cluster.Gateways {
			gateway.Pause()
		}
		err := file.Sync()
		for _, gateway := range s.cluster.Gateways {
			gateway.Resume()
		}
		require.ErrorIs(s, err, unix.EIO)
		require.ErrorIs(s, file.Close(), unix.EIO)
		require.Eventually(s, func() bool { return len(s.listNames()) == 0 }, timeout, pollInterval)
	}})
}
