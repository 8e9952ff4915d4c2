package deployment

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// loseUnknownGateway leaves gateway 3 as the sole survivor, and returns gateway 4, which joined while that was down.
func loseUnknownGateway(t *testing.T) (s *site, unknown *machine) {
	s, founderGateway := newSite(t)
	_, secondGateway := s.addGateway()
	survivor, survivorGateway := s.addGateway()
	s.waitUntilHealthy()
	survivorGateway.terminate(syscall.SIGTERM)
	unknown, unknownGateway := s.addGateway()
	for _, gateway := range []*daemon{founderGateway, secondGateway, unknownGateway} {
		gateway.terminate(syscall.SIGKILL)
	}
	survivor.startDaemon("gateway")
	s.operator = survivor
	return s, unknown
}

func TestRecoveryRemovesALostGatewayThatTheSurvivorNeverKnew(t *testing.T) {
	s, unknown := loseUnknownGateway(t)
	_, err := s.operator.runCommand("", "recover", "--lost", "1,2,400")
	require.ErrorContains(t, err, "--lost 400 is not a gateway of this cluster")
	s.operator.mustRun("", "recover", "--lost", "1,2,4")
	_, err = unknown.runCommand("", "certificate", "list", "--gateways", s.operator.address)
	require.ErrorContains(t, err, "node 4 was removed")
	s.addGateway()
	nodes := s.waitUntilHealthy().Nodes
	require.Len(t, nodes, 2)
	require.EqualValues(t, 5, nodes[1].ID)
}

func TestKnownBugRecoveryTrustsAnUnknownGatewayThatIsNotNamed(t *testing.T) {
	s, unknown := loseUnknownGateway(t)
	s.operator.mustRun("", "recover", "--lost", "1,2")
	var violation error
	output, err := unknown.runCommand("", "certificate", "list", "--gateways", s.operator.address)
	if err == nil {
		violation = fmt.Errorf("the certificate of gateway 4 is accepted: %s", output)
	}
	devclustertest.ExpectViolation(t, "unnamed lost gateway", violation)
}
