package deployment

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

func TestEachKindOfWrongCertificateIsRefused(t *testing.T) {
	s, _ := newSite(t)
	unrestricted := s.addHost("unrestricted")
	root := unrestricted.startMount()
	for _, name := range []string{"east", "west"} {
		require.NoError(t, os.Mkdir(filepath.Join(root, name), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name, name), []byte(name), 0o644))
	}

	_, err := unrestricted.runCommand("", "token", "create")
	require.ErrorContains(t, err, "role host may not call")
	_, err = unrestricted.runCommand("", "node", "drain", "1")
	require.ErrorContains(t, err, "role host may not call")

	_, err = s.operator.runCommand("", "mount", s.operator.createMountPoint())
	require.ErrorContains(t, err, "a gateway's certificate")
	_, err = unrestricted.runCommand("", "mount", unrestricted.createMountPoint(), "--gateways", "127.0.0.1")
	require.ErrorContains(t, err, "not of the form host:port")

	// The foreign host trusts this cluster, so it is the gateway that refuses.
	foreign := t.TempDir()
	unrestricted.mustRun("", "certificate", "issue", t.TempDir(), foreign, "--new-ca", "--name", "foreign")
	authorityPEM, err := os.ReadFile(filepath.Join(unrestricted.directory, "tls", pki.AuthorityFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(foreign, pki.AuthorityFile), authorityPEM, 0o600))
	_, err = unrestricted.runCommand("", "mount", unrestricted.createMountPoint(), "--tls-dir", foreign)
	require.ErrorContains(t, err, "unknown certificate authority")

	readOnly := s.addHost("read-only", "--read-only").startMount()
	require.FileExists(t, filepath.Join(readOnly, "east", "east"))
	require.ErrorIs(t, os.WriteFile(filepath.Join(readOnly, "new"), nil, 0o644), syscall.EROFS)

	west := s.addHost("west", "--prefix", "west")
	_, err = west.runCommand("", "mount", west.createMountPoint(), "--subdirectory", "east")
	require.ErrorContains(t, err, "prefix")
	westMount := west.startMount()
	require.FileExists(t, filepath.Join(westMount, "west"))

	s.operator.mustRun("", "certificate", "revoke", "west")
	s.waitUntil(func() bool { return os.WriteFile(filepath.Join(westMount, "new"), []byte("new"), 0o644) != nil })
	_, err = west.runCommand("", "mount", west.createMountPoint())
	require.ErrorContains(t, err, "is revoked")
	require.NoError(t, os.WriteFile(filepath.Join(root, "new"), nil, 0o644))
}

func TestAuthorityRotatesUnderLoad(t *testing.T) {
	s, _ := newSite(t)
	s.addGateway()
	s.addGateway()
	s.waitUntilHealthy()
	writer := s.addHost("writer")
	credentials, err := pki.LoadCredentials(filepath.Join(writer.directory, "tls"))
	require.NoError(t, err)
	oldIssuer := credentials.Identity().Issuer
	stopAndCheck := startLoad(t, writer.startMount())

	s.operator.mustRun("", "certificate", "rotate-ca")
	require.NotEqual(t, oldIssuer, credentials.Identity().Issuer)
	s.waitUntilHealthy()
	stopAndCheck(s.addHost("reader").startMount())
}
