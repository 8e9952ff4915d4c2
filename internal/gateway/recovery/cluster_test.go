package recovery_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryNamesARevocationThatTheSurvivorLacks(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, GatewayArgs: []string{"--audit-log", auditLog},
	})
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.RequireCommand("certificate", "revoke", "--serial", "3fa2190c")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	report, err := f.RunCommand("recover", "--lost", "2,3", "--audit-logs", auditLog)
	require.ErrorContains(t, err, "changes that are missing or in doubt")
	require.Regexp(t, `enrollment\.revoke .*3fa2190c`, report)
}

func TestLostGatewaysAcceptNoSaveBeforeTheyHaveCheckedForTheirRemoval(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, MountArgs: []string{"--timeout", "15s"},
	})
	f.RequireCommand("node", "wait")
	lost := []*devcluster.Process{f.Gateways[1], f.Gateways[2], f.Hosts[0]}
	for _, process := range lost {
		process.Pause()
	}
	runRecovery(f, "--lost", "2,3")
	f.Gateways[0].Kill()
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, KeyPrefix: ".duplexfs/removed/"}}})
	for _, process := range lost {
		process.Resume()
	}
	require.Error(t, os.WriteFile(filepath.Join(f.Hosts[0].MountPath, "doc"), []byte("saved"), 0o644))
}

// An injected partition would let the refusal in a handshake through, so the two sides take turns to run.
func TestLostGatewaysExitWithoutReachingTheRecoveredCluster(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1})
	f.RequireCommand("node", "wait")
	f.Gateways[1].Pause()
	f.Gateways[2].Pause()
	runRecovery(f, "--lost", "2,3")
	f.Gateways[0].Kill()
	f.Gateways[1].Resume()
	f.Gateways[2].Resume()
	require.Eventually(t, func() bool {
		return !f.Gateways[1].IsRunning() && !f.Gateways[2].IsRunning()
	}, admintest.ConditionTimeout, 10*time.Millisecond)
	require.Contains(t, f.Gateways[1].ReadLogTail(20), "removed from the cluster")
}

func TestRecoveryStopsLostGatewaysThatRunBehindAPartition(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1, FaultInjection: true})
	f.RequireCommand("node", "wait")
	survivingSide := []*devcluster.Process{f.Gateways[0], {Name: "admin"}}
	for _, gateway := range f.Gateways[1:] {
		require.NoError(t, gateway.SetBlockedPeers(t.Context(), survivingSide, survivingSide))
	}
	runRecovery(f, "--lost", "2,3")
	require.Eventually(t, func() bool {
		return !f.Gateways[1].IsRunning() && !f.Gateways[2].IsRunning()
	}, 10*time.Second, 10*time.Millisecond)
	f.RunScript(0, "until echo saved >doc; do sleep 0.1; done")
	f.RequireCommand("sync", "doc")
	require.Equal(t, map[string]string{"doc": "saved"}, readObjects(f, ""))
}
