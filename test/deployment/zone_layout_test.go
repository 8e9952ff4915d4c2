package deployment

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayThatWouldLeaveMostReplicasInOneZoneIsRefused(t *testing.T) {
	s, _ := newSite(t) // The first gateway is in zone-1.
	joinZone := func(zone string) *machine {
		m := s.newMachine()
		token := s.operator.mustRun("", "token", "create", "--role", "node")
		m.mustRun(token, "join", s.operator.address, "--dir", m.directory, "--advertise", m.address, "--zone", zone)
		return m
	}
	startMember := func(m *machine, arguments ...string) {
		m.startDaemon(append([]string{"gateway"}, arguments...)...)
		s.waitUntil(func() bool { return strings.Contains(s.operator.mustRun("", "node", "list"), m.address) })
	}
	for _, zone := range []string{"zone-1", "zone-1", "zone-1", "zone-1", "zone-2", "zone-3"} {
		startMember(joinZone(zone))
	}
	eighth := joinZone("zone-1")
	_, err := eighth.runCommand("", "gateway")
	require.ErrorContains(t, err, "two of three zones would have one gateway each")
	require.Len(t, s.waitUntilHealthy().Nodes, 7)
	startMember(eighth, "--zone", "zone-2")
	require.Len(t, s.waitUntilHealthy().Nodes, 8)
}
