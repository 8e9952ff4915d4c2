package deployment

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotFromAfterARemovalWaitsForJoin(t *testing.T) { checkSnapshotWaitsForJoin(t, "remove") }

func TestSnapshotFromAfterADrainWaitsForJoin(t *testing.T) { checkSnapshotWaitsForJoin(t, "drain") }

// checkSnapshotWaitsForJoin takes the snapshot after `duplexfs node action` has left gateway 1 with all replicas.
func checkSnapshotWaitsForJoin(t *testing.T, action string) {
	s, gateway := newSite(t)
	first := s.operator
	s.waitUntilHealthy()
	s.addGateway()
	s.waitUntilHealthy()
	first.mustRun("", "node", action, "2")
	s.waitUntilHealthy()
	gateway.terminate(syscall.SIGTERM)
	first.copyDirectory("data", "data-backup")
	first.copyDirectory("tls", "tls-backup")
	gateway = first.startDaemon("gateway")
	s.waitUntilHealthy()
	if action == "drain" {
		first.mustRun("", "node", "remove", "2")
	}
	third, thirdGateway := s.addGateway()
	fourth, fourthGateway := s.addGateway()
	s.waitUntilHealthy()
	for _, running := range []*daemon{gateway, thirdGateway, fourthGateway} {
		running.terminate(syscall.SIGKILL)
	}

	first.copyDirectory("data-backup", "data")
	first.copyDirectory("tls-backup", "tls")
	first.startDaemon("gateway", "--join", third.address)
	output, err := first.runCommand("", "token", "create", aloneTimeout)
	require.Error(t, err, "the gateway committed a command alone: %s", output)

	third.startDaemon("gateway")
	fourth.startDaemon("gateway")
	require.Len(t, s.waitUntilHealthy().Nodes, 3)
}

func TestLastGatewayRestartsWithoutTheGatewayThatItJoined(t *testing.T) {
	s, _ := newSite(t)
	s.waitUntilHealthy()
	second, gateway := s.addGateway()
	s.operator = second
	s.waitUntilHealthy()
	second.mustRun("", "node", "remove", "1")
	s.waitUntilHealthy()
	gateway.terminate(syscall.SIGTERM)
	second.startDaemon("gateway")
	require.Len(t, s.waitUntilHealthy().Nodes, 1)
}

func TestEarlyBackupIsRetiredAfterAllDisksWereReplaced(t *testing.T) {
	s, gateway := newSite(t)
	first := s.operator
	s.waitUntilHealthy()
	gateway.terminate(syscall.SIGTERM)
	first.copyDirectory("data", "data-backup")
	machines, gateways := []*machine{first}, []*daemon{first.startDaemon("gateway")}
	s.waitUntilHealthy()
	for range 2 {
		added, running := s.addGateway()
		machines, gateways = append(machines, added), append(gateways, running)
	}
	s.waitUntilHealthy()
	for index, m := range machines {
		gateways[index].terminate(syscall.SIGKILL)
		require.NoError(t, os.RemoveAll(filepath.Join(m.directory, "data")))
		gateways[index], s.operator = m.startDaemon("gateway"), m
		s.waitUntilHealthy()
	}
	s.operator.mustRun("", "node", "drain", "1")

	gateways[0].terminate(syscall.SIGKILL)
	first.copyDirectory("data-backup", "data")
	first.startDaemon("gateway")
	s.waitUntilHealthy()
	for range 50 { // A sole replica elects itself within 1.2 s.
		require.Zero(t, s.listNodes().Nodes[0].LeaderCount, "the drained gateway leads shards of its backup")
		time.Sleep(100 * time.Millisecond)
	}
}
