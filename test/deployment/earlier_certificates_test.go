package deployment

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondSiteRevokesTheCertificatesOfTheFirstByName(t *testing.T) {
	s, firstGateway := newSite(t)
	unseen, renewed := s.addHost("unseen"), s.addHost("renewed")
	authority, earlierDirectory := filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "tls")
	require.NoError(t, os.CopyFS(earlierDirectory, os.DirFS(filepath.Join(renewed.directory, "tls"))))
	renewed.mustRun("", "certificate", "renew")
	s.operator.mustRun("", "certificate", "export-ca", authority)
	issueTime := time.Now().Unix()
	s.waitUntil(func() bool { return time.Now().Unix() > issueTime }) // Certificates have whole seconds.
	firstGateway.terminate(syscall.SIGKILL)
	s.startFirstGateway("--authority", authority, "--site", "2")
	second := s.operator
	second.mustRun("", "ownership", "transfer", "--no-wait")
	s.waitUntilHealthy()
	renewed.mustRun("", "certificate", "renew", "--gateways", second.address)

	for name, arguments := range map[string][]string{"unseen": nil, "renewed": {"--tls-dir", earlierDirectory}} {
		arguments = append(arguments, "sync", "/", "--gateways", second.address, "--timeout", "30s")
		unseen.mustRun("", arguments...)
		second.mustRun("", "certificate", "revoke", name)
		s.waitUntil(func() bool {
			_, err := unseen.runCommand("", arguments...)
			return err != nil
		})
		_, err := unseen.runCommand("", arguments...)
		require.ErrorContains(t, err, "of "+name+" is revoked")
	}
	s.addHost("unseen").mustRun("", "sync", "/")
}
