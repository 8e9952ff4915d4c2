package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenIsRevokedWithItsCreator(t *testing.T) {
	s, _ := newSite(t)
	gatewayToken := s.operator.mustRun("", "token", "create", "--role", "admin")
	for range 3 {
		s.operator, _ = s.addGateway()
	}
	s.waitUntilHealthy()
	s.operator.mustRun("", "node", "remove", "1")
	s.waitUntilHealthy()
	address := s.operator.address

	administrator := s.newMachine()
	administrator.mustRun(s.operator.mustRun("", "token", "create", "--role", "admin", "--name", "alice"), "join", address)
	administratorToken := administrator.mustRun("", "token", "create", "--role", "admin")
	validToken := s.operator.mustRun("", "token", "create")
	s.operator.mustRun("", "certificate", "revoke", "alice")

	for _, token := range []string{gatewayToken, administratorToken} {
		_, err := s.newMachine().runCommand(token, "join", address)
		require.ErrorContains(t, err, "revoked")
	}
	s.newMachine().mustRun(validToken, "join", address)
}
