package deployment

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestRecoveredClusterKeepsCertificatesAndRefusesLostGateways(t *testing.T) {
	s, founderGateway := newSite(t)
	founder := s.operator
	second, secondGateway := s.addGateway()
	s.operator, _ = s.addGateway()
	host, revoked := s.addHost("kept"), s.addHost("revoked")
	s.operator.mustRun("", "certificate", "revoke", "revoked")
	path := filepath.Join(host.startMount(), "x")
	require.NoError(t, os.WriteFile(path, []byte("before"), 0o644))
	s.waitUntilHealthy()
	founderGateway.terminate(syscall.SIGKILL)
	secondGateway.terminate(syscall.SIGKILL)
	require.Contains(t, s.operator.mustRun("", "recover", "--lost", "1,2"), "The cluster serves again.")

	for _, returned := range []*daemon{founder.startDaemon("gateway"), second.startDaemon("gateway")} {
		s.waitUntil(func() bool { return returned.process.Signal(syscall.Signal(0)) != nil })
		<-returned.exited
		require.Contains(t, returned.log.String(), "removed from the cluster")
	}
	s.addGateway()
	require.Equal(t, 2, s.waitUntilHealthy().ReplicaCount)
	host.mustRun("", "certificate", "renew")
	_, err := revoked.runCommand("", "certificate", "renew")
	require.ErrorContains(t, err, "revoked")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "before", string(content))
}

func TestRecoveryRepeatsARevocationThatTheSurvivorLacks(t *testing.T) {
	s, founderGateway := newSite(t)
	_, secondGateway := s.addGateway()
	survivor, survivorGateway := s.addGateway()
	s.addHost("revoked")
	s.waitUntilHealthy()
	survivorGateway.terminate(syscall.SIGTERM)
	s.operator.mustRun("", "certificate", "revoke", "revoked")
	founderGateway.terminate(syscall.SIGKILL)
	secondGateway.terminate(syscall.SIGKILL)
	survivor.startDaemon("gateway")
	survivor.mustRun("", "recover", "--lost", "1,2")
	require.Regexp(t, `(?m)^revoked .* true$`, survivor.mustRun("", "certificate", "list"))
}

func TestRestartedGatewayRefusesAnAdministratorThatWasRevokedMeanwhile(t *testing.T) {
	s, _ := newSite(t)
	second, _ := s.addGateway()
	stopped, stoppedGateway := s.addGateway()
	administrator := s.addHost("former", "--role", "admin")
	_, err := s3client.New(&s.store.Info, "").PutObject(t.Context(), "doc", []byte("content"))
	require.NoError(t, err)
	s.waitUntilHealthy()
	stoppedGateway.terminate(syscall.SIGTERM)
	s.operator.mustRun("", "certificate", "revoke", "former")
	isRefusedBy := func(gateway *machine) bool {
		_, err := administrator.runCommand("", "history", "doc", "--gateways", gateway.address)
		return err != nil && strings.Contains(err.Error(), "revoked")
	}
	s.waitUntil(func() bool { return isRefusedBy(s.operator) && isRefusedBy(second) })
	stopped.startDaemon("gateway")
	s.waitUntil(func() bool {
		_, err := administrator.runCommand("", "history", "doc", "--gateways", stopped.address)
		require.Error(t, err)
		return strings.Contains(err.Error(), "revoked")
	})
}
