package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// configurePrivateDefaults restarts gateway, which runs on s.operator, with settings that keep uploads private.
func (s *site) configurePrivateDefaults(gateway *daemon) *daemon {
	gateway.terminate(syscall.SIGTERM)
	path := filepath.Join(s.operator.directory, "duplexfs.yaml")
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	settings := fmt.Sprintf("  default-uid: %d\n  default-directory-mode: 700\n  default-file-mode: 600\n", os.Getuid())
	content = []byte(strings.Replace(string(content), "\ngateway:\n", "\ngateway:\n"+settings, 1))
	require.NoError(s.t, os.WriteFile(path, content, 0o644))
	return s.operator.startDaemon("gateway")
}

func TestJoiningGatewayCopiesTheDefaultPermissions(t *testing.T) {
	s, gateway := newSite(t)
	s.configurePrivateDefaults(gateway)
	s.waitUntilHealthy()
	joined, _ := s.addGateway()
	content, err := os.ReadFile(filepath.Join(joined.directory, "duplexfs.yaml"))
	require.NoError(t, err)
	require.Contains(t, string(content), "  default-directory-mode: \"700\"\n  default-file-mode: \"600\"\n")
	require.NotContains(t, string(content), "default-gid")
}

func TestTransferRequiresTheDefaultPermissionsOfTheFormerOwner(t *testing.T) {
	s, gateway := newSite(t)
	s.waitUntilHealthy()
	gateway = s.configurePrivateDefaults(gateway)
	s.waitUntil(func() bool { return strings.Contains(s.readOwnershipRecord(), "default-file-mode") })
	_, err := s3client.New(&s.store.Info, "").PutObject(t.Context(), "upload", []byte("private"))
	require.NoError(t, err)
	gateway.terminate(syscall.SIGKILL)

	gateway = s.startFirstGateway()
	_, err = s.operator.runCommand("", "ownership", "transfer", "--no-wait")
	require.ErrorContains(t, err, "default-directory-mode: 700, default-file-mode: 600")
	s.configurePrivateDefaults(gateway)
	s.operator.mustRun("", "ownership", "transfer", "--no-wait")
	mount := s.addHost("host").startMount()
	for name, expectedMode := range map[string]os.FileMode{"": 0o700, "upload": 0o600} {
		info, err := os.Stat(filepath.Join(mount, name))
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm(), "name %q", name)
	}
}
