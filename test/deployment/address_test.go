package deployment

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressChangeOfGatewayThatTheQuorumNeeds(t *testing.T) {
	s, _ := newSite(t)
	second, secondGateway := s.addGateway()
	s.waitUntilHealthy()
	secondGateway.terminate(syscall.SIGTERM)
	address := s.newMachine().address
	second.startDaemon("gateway", "--listen", address, "--advertise", address)
	s.operator.mustRun("", "node", "wait", "--timeout", "60s")
	require.Equal(t, address, s.listNodes().Nodes[1].Address)
}
