package deployment

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfAllDisksServesOnlyWithoutTheOriginal(t *testing.T) {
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

	hasStatus := func(m *machine, text string) bool {
		output, _ := m.runCommand("", "status")
		return strings.Contains(output, text) && strings.Contains(output, m.address)
	}
	const servingText = "Hosts can read, save and lock files"
	const refusalText = "serve the prefix as the same cluster"
	gateway = original.startDaemon("gateway")
	s.waitUntil(func() bool { return hasStatus(original, servingText) })
	copiedGateway := duplicate.startDaemon("gateway")
	s.waitUntil(func() bool {
		require.False(t, hasStatus(duplicate, servingText))
		return hasStatus(duplicate, refusalText)
	})
	s.waitUntil(func() bool { return hasStatus(original, servingText) })

	// The copy is also how a machine moves, or returns from a reboot.
	gateway.terminate(syscall.SIGTERM)
	copiedGateway.terminate(syscall.SIGTERM)
	duplicate.startDaemon("gateway")
	s.waitUntil(func() bool { return hasStatus(duplicate, servingText) })
	original.startDaemon("gateway")
	s.waitUntil(func() bool { return hasStatus(original, refusalText) })
}
