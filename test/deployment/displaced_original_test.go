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

func TestKnownBugCopyDisplacesAnOriginalThatDoesNotReachTheBucket(t *testing.T) {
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
	gateway = original.startDaemon("gateway")
	s.waitUntilHealthy()

	// A pause stops the requests of the original alone, whose access key the copy shares.
	require.NoError(t, gateway.process.Signal(syscall.SIGSTOP))
	duplicate.startDaemon("gateway")
	var violation error
	s.waitUntil(func() bool {
		output, _ := duplicate.runCommand("", "status")
		if strings.Contains(output, "Hosts can read, save and lock files") {
			violation = errors.New("the copy serves although the original has not stopped")
		}
		return violation != nil || strings.Contains(output, "serve the prefix as the same cluster")
	})
	devclustertest.ExpectViolation(t, "displaced original", violation)
}
