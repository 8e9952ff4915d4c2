package deployment

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowReplaceAndShrinkUnderLoad(t *testing.T) {
	s, first := newSite(t)
	_, second := s.addGateway()
	s.addGateway()
	s.waitUntilHealthy()
	stopAndCheck := startLoad(t, s.addHost("writer").startMount())

	for range 3 {
		s.operator, _ = s.addGateway()
	}
	overview := s.waitUntilHealthy()
	require.Len(t, overview.Nodes, 6)
	for _, node := range overview.Nodes {
		// Zones restrict moves, so counts can differ by one within each zone and between each two.
		require.InDelta(t, 5*float64(overview.ShardCount)/6, node.ReplicaCount, 3, "%+v", overview)
	}
	s.operator, _ = s.addGateway()
	overview = s.waitUntilHealthy()
	require.Len(t, overview.Nodes, 7)
	for _, node := range overview.Nodes {
		require.Equal(t, overview.ShardCount, node.ReplicaCount)
	}

	second.terminate(syscall.SIGKILL)
	s.addGateway()
	for _, id := range []string{"2", "1", "3"} { // the writer's configuration file names only these
		s.operator.mustRun("", "node", "remove", id)
	}
	overview = s.waitUntilHealthy()
	require.Len(t, overview.Nodes, 5)
	for _, node := range overview.Nodes {
		require.Equal(t, overview.ShardCount, node.ReplicaCount)
	}
	<-first.exited
	require.Contains(t, first.log.String(), "removed from the cluster")
	stopAndCheck(s.addHost("reader").startMount())
}

func TestRollingRestartFailsNoOperation(t *testing.T) {
	s, first := newSite(t)
	gateways := map[*machine]*daemon{s.operator: first}
	for range 2 {
		m, gateway := s.addGateway()
		gateways[m] = gateway
	}
	s.waitUntilHealthy()
	stopAndCheck := startLoad(t, s.addHost("writer").startMount())
	for m, gateway := range gateways {
		gateway.terminate(syscall.SIGTERM)
		m.startDaemon("gateway")
		s.waitUntilHealthy()
	}
	stopAndCheck(s.addHost("reader").startMount())
}

func TestSetupOverwritesNothingAndKeepsTheTokenAfterAMistake(t *testing.T) {
	s, _ := newSite(t)
	token := s.operator.mustRun("", "token", "create", "--role", "node")
	m := s.newMachine()
	_, err := m.runCommand(token, "join", s.operator.address, "--dir", m.directory)
	require.ErrorContains(t, err, "--advertise is required")
	_, err = m.runCommand(token, "join", s.operator.address, "--dir", s.operator.directory, "--advertise", m.address)
	require.ErrorContains(t, err, "is not empty")
	_, err = s.operator.runCommand(token, "join", s.operator.address, "--dir", m.directory, "--advertise", m.address)
	require.ErrorContains(t, err, "already exists")
	_, err = m.runCommand(token[:20], "join", s.operator.address)
	require.ErrorContains(t, err, "malformed join token")
	m.mustRun(token, "join", s.operator.address, "--dir", m.directory, "--advertise", m.address)

	_, err = m.runCommand("", "gateway", "--prefix", "other")
	require.ErrorContains(t, err, "but its cluster serves")
}

func TestCrashesDuringRebalancingLoseNothing(t *testing.T) {
	s, first := newSite(t)
	machines, gateways := []*machine{s.operator}, []*daemon{first}
	addGateway := func() {
		m, gateway := s.addGateway()
		machines, gateways = append(machines, m), append(gateways, gateway)
	}
	addGateway()
	addGateway()
	s.waitUntilHealthy()
	stopAndCheck := startLoad(t, s.addHost("writer").startMount())
	for index := range 3 {
		addGateway()
		gateways[index].terminate(syscall.SIGKILL)
		gateways[index] = machines[index].startDaemon("gateway")
	}
	for _, gateway := range gateways {
		gateway.terminate(syscall.SIGKILL)
	}
	for index, m := range machines {
		gateways[index] = m.startDaemon("gateway")
	}
	s.operator = machines[5]
	s.waitUntilHealthy()

	gateways[0].terminate(syscall.SIGKILL)
	s.operator.mustRun("", "node", "remove", "1")
	require.Len(t, s.waitUntilHealthy().Nodes, 5)
	stopAndCheck(s.addHost("reader").startMount())
}

func TestDrainUndrainAndReplicaCount(t *testing.T) {
	s, _ := newSite(t)
	s.addGateway()
	s.addGateway()
	stopAndCheck := startLoad(t, s.addHost("writer").startMount())
	admin := s.addHost("admin", "--role", "admin")
	admin.mustRun("", "certificate", "renew")
	require.Contains(t, admin.mustRun("", "node", "drain", "1"), "drained")
	require.Zero(t, s.waitUntilHealthy().Nodes[0].ReplicaCount)
	admin.mustRun("", "node", "undrain", "1")
	require.Equal(t, 15, s.waitUntilHealthy().Nodes[0].ReplicaCount)
	_, err := admin.runCommand("", "node", "set-replicas", "0")
	require.ErrorContains(t, err, "not between 1 and")
	admin.mustRun("", "node", "set-replicas", "2")
	require.Equal(t, 10, s.waitUntilHealthy().Nodes[0].ReplicaCount)
	stopAndCheck(s.addHost("reader").startMount())
}
