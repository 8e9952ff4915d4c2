package deployment

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondSiteRevokesTheTokensOfAnAdministratorOfTheFirst(t *testing.T) {
	s, firstGateway := newSite(t)
	administrator, authority := s.addHost("laptop", "--role", "admin"), filepath.Join(t.TempDir(), "ca")
	s.operator.mustRun("", "certificate", "export-ca", authority)
	firstGateway.terminate(syscall.SIGKILL)
	s.startFirstGateway("--authority", authority, "--site", "2")
	s.operator.mustRun("", "ownership", "transfer", "--no-wait")
	s.waitUntilHealthy()

	token := administrator.mustRun("", "token", "create", "--role", "admin", "--gateways", s.operator.address)
	s.operator.mustRun("", "certificate", "revoke", "laptop")
	_, err := s.newMachine().runCommand(token, "join", s.operator.address)
	require.ErrorContains(t, err, "revoked")
	_, err = s.operator.runCommand("", "certificate", "revoke", "")
	require.ErrorContains(t, err, `no certificate has the name ""`)
}
