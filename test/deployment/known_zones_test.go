package deployment

import (
	"bufio"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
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
func TestKnownBugLossOfZoneDuringMigrationStopsShards(t *testing.T) {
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
	time.Sleep(10 * time.Second) // An election takes at most 1.2 s.
	var violation error
	if overview := s.listNodes(); strings.Contains(overview.FormatHealth(), "without a leader") {
		violation = fmt.Errorf("10 s after the loss of 1 of 3 zones, the cluster is %s", overview.FormatHealth())
	}
	devclustertest.LogViolation(t, "core/02", violation)
}

func TestKnownBugMinorityOfZonesHoldsMajorityOfReplicas(t *testing.T) {
	for zones, lostZones := range map[string]string{"aaaaabc": "a", "abcdefg": "abc"} {
		var members []membership.Member
		for index, zone := range zones {
			members = append(members, membership.Member{ID: membership.NodeID(index + 1), Zone: string(zone)})
		}
		topology := placement.NewLayout(members, 14, 5)
		for range 100 {
			placement.Plan(topology)
			for index := range topology.Shards {
				topology.Shards[index].Voters = append([]membership.NodeID(nil), topology.Shards[index].Replicas...)
			}
		}
		var violation error
		for index, shard := range topology.Shards {
			lostCount := 0
			for _, node := range shard.Replicas {
				lostCount += strings.Count(lostZones, topology.GetMember(node).Zone)
			}
			if lostCount > len(shard.Replicas)/2 {
				violation = fmt.Errorf("zones %q of %q hold %d of the 5 replicas of shard %d", lostZones, zones, lostCount, index)
			}
		}
		devclustertest.ExpectViolation(t, "zone-minority", violation)
	}
}
