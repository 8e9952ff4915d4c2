package admin_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryNamesARevocationThatTheSurvivorLacks(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, GatewayArgs: []string{"--audit-log", auditLog}})
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.requireCommand("certificate", "revoke", "--serial", "3fa2190c")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	require.Regexp(t, `enrollment\.revoke .*3fa2190c`, f.requireCommand("recover", "--lost", "2,3", "--audit-logs", auditLog))
}

func TestRecoveryStopsLostGatewaysThatRunBehindAPartition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1, FaultInjection: true})
	f.requireCommand("node", "wait")
	survivingSide := []*devcluster.Process{f.Gateways[0], {Name: "admin"}}
	for _, gateway := range f.Gateways[1:] {
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), survivingSide, survivingSide))
	}
	f.requireCommand("recover", "--lost", "2,3")
	require.Eventually(t, func() bool { return !f.Gateways[1].IsRunning() && !f.Gateways[2].IsRunning() }, 10*time.Second, 10*time.Millisecond)
	f.runScript(0, "until echo saved >doc; do sleep 0.1; done")
	f.requireCommand("sync", "doc")
	require.Equal(t, map[string]string{"doc": "saved"}, f.readObjects(""))
}
