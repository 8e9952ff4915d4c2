package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/bench/files"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func startCluster(t *testing.T) *devcluster.Info {
	t.Parallel()
	return &devclustertest.Start(t, devcluster.Config{Hosts: 3}).Info
}

func TestClaimsSurviveLossOfGatewayAndStoreNode(t *testing.T) {
	config := claims.Config{
		Cluster: startCluster(t), FileLoad: 0.005, ObjectLoad: 0.005, Duration: 9 * time.Second, DocumentCount: 10_000,
		SizeDivisor: 64, IntakeShare: 0.1,
	}
	report, err := RunFailover(t.Context(), config, Failover{Fault: "kill", KillStore: true})
	require.NoError(t, err)
	require.NoError(t, report.Err(), "seed %d", report.Seed)
	require.Positive(t, report.Save.Count)
	require.Positive(t, report.FinalChecks)
}

func TestRenameAccountsForEveryWrite(t *testing.T) {
	report, err := RunRename(t.Context(), startCluster(t), RenameConfig{FileCount: 1000, WriteRate: 30, RenameAgain: true})
	require.NoError(t, err)
	require.Len(t, report.RenameMs, 3)
	require.Positive(t, report.CheckedWrites)
}

// Each benchmark returns an error after a wrong answer.
func TestThroughputBenchmarksGetCorrectAnswers(t *testing.T) {
	info, ctx := startCluster(t), t.Context()
	_, err := RunImportBacklog(ctx, info, 200)
	require.NoError(t, err)
	_, err = RunExport(ctx, info, 200)
	require.NoError(t, err)
	_, err = RunSmallEdit(ctx, info, []uint{16})
	require.NoError(t, err)
	_, err = files.RunSmall(ctx, files.SmallConfig{
		Mounts: info.GetMountPaths(), WorkerCount: 4, FileCount: 50, FileSize: 16 << 10,
	})
	require.NoError(t, err)
	_, err = files.RunLarge(ctx, info.GetMountPaths(), 16<<20)
	require.NoError(t, err)
	_, err = files.RunOperations(ctx, info.GetMountPaths(), 50)
	require.NoError(t, err)
}

func TestNoActionIsFasterThanTheInjectedRoundTrip(t *testing.T) {
	t.Parallel()
	report, err := RunRoundTrips(t.Context(),
		&devclustertest.Start(t, devcluster.Config{Hosts: 3, Stores: 1, RoundTrip: 5 * time.Millisecond}).Info)
	require.NoError(t, err)
	require.Len(t, report.Actions, len(sampledActions)+1)
	for name, counts := range report.Actions {
		require.GreaterOrEqual(t, min(counts.Active, counts.Idle), 1.0, name)
	}
	require.GreaterOrEqual(t, report.ContendedCycle, 1.0)
}
