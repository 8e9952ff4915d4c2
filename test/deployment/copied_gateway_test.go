package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugCopyOfAllDisksServesBesideTheOriginal(t *testing.T) {
	s, gateway := newSite(t)
	original, duplicate := s.operator, s.newMachine()
	s.waitUntilHealthy()
	gateway.terminate(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(duplicate.directory, os.DirFS(original.directory)))
	configPath := filepath.Join(duplicate.directory, "duplexfs.yaml")
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	replacer := strings.NewReplacer(original.directory, duplicate.directory, original.address, duplicate.address)
	require.NoError(t, os.WriteFile(configPath, []byte(replacer.Replace(string(config))), 0o600))

	duplicate.startDaemon("gateway")
	original.startDaemon("gateway")
	isServing := func(m *machine) bool {
		output, _ := m.runCommand("", "status")
		return strings.Contains(output, "Hosts can read, save and lock files") && strings.Contains(output, m.address)
	}
	s.waitUntil(func() bool { return isServing(original) && isServing(duplicate) })
	devclustertest.ExpectViolation(t, "copied disks", errors.New("both gateways serve the prefix"))
}
