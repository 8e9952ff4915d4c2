package deployment

import (
	"bufio"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startGatewayAndWatchLog returns a channel that is closed at the first log line that contains fragment.
func (m *machine) startGatewayAndWatchLog(fragment string) <-chan struct{} {
	command, logged := m.newCommand(m.t.Context(), "gateway"), make(chan struct{})
	stderr, err := command.StderrPipe()
	require.NoError(m.t, err)
	require.NoError(m.t, command.Start())
	m.t.Cleanup(func() { _ = command.Wait() })
	go func() {
		reportLine := sync.OnceFunc(func() { close(logged) })
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			if strings.Contains(lines.Text(), fragment) {
				reportLine()
			}
		}
	}()
	return logged
}

// Gateways 1 and 4 share a zone. While a replica moves between them, they are two of four voters.
func TestLossOfZoneDuringMigrationStopsNoShard(t *testing.T) {
	s, first := newSite(t, "--replicas", "3")
	second, secondGateway := s.addGateway()
	s.operator, _ = s.addGateway()
	s.waitUntilHealthy()
	secondGateway.terminate(syscall.SIGTERM)
	promoted := second.startGatewayAndWatchLog("change=ConfChangeAddNode member=4")
	s.waitUntilHealthy()
	s.waitUntil(func() bool { return s.listNodes().Nodes[1].LeaderCount >= 4 })

	m := s.newMachine()
	m.mustRun(s.operator.mustRun("", "token", "create", "--role", "node"),
		"join", s.operator.address, "--dir", m.directory, "--advertise", m.address, "--zone", s.getNextZone())
	fourth := m.startDaemon("gateway")
	select {
	case <-promoted:
	case <-time.After(20 * time.Second): // Gateway 2 leads none of the shards that move.
	}
	require.NoError(t, fourth.process.Kill())
	require.NoError(t, first.process.Kill())
	time.Sleep(3 * time.Second) // A leader without a quorum steps down within 1.2 s.
	s.waitUntil(func() bool {
		overview := s.listNodes()
		return !strings.Contains(overview.FormatHealth(), "without a leader")
	})
}
