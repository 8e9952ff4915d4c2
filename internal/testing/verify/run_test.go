package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	_ "duplexfs.dev/duplexfs/internal/testing/verify/database/sqlitedriver"
	"duplexfs.dev/duplexfs/internal/testing/verify/faults"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/workload"
)

func TestMain(m *testing.M) {
	fileagent.ServeIfRequested()
	devclustertest.Main(m)
}

func newTestConfig(t *testing.T, seed uint64, faultPatterns string) Config {
	kinds, err := faults.SelectKinds(strings.Split(faultPatterns, ","))
	require.NoError(t, err)
	return Config{
		Seed: seed, Duration: 15 * time.Second, ThinkTime: 80 * time.Millisecond, ConvergenceTimeout: check.ConvergenceLimit,
		OutputDirectory: t.TempDir(), Workloads: workload.ListDefaultNames(), Faults: kinds, FaultInterval: 4 * time.Second,
		Cluster: devcluster.Config{Binary: devclustertest.BuildBinary(t, "-tags", "failpoint"), Hosts: 2},
	}
}

func formatReport(report *Report) string {
	var text strings.Builder
	report.WriteText(&text)
	return text.String()
}

func requireSuccess(t *testing.T, report *Report) {
	require.True(t, report.IsSuccessful(), formatReport(report))
	for _, promise := range []check.Promise{
		check.Durability, check.Atomicity, check.Convergence, check.MonotonicReads, check.MutualExclusion,
	} {
		require.Positive(t, report.CheckCounts[promise], promise)
	}
}

func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	t.Parallel()
	for index, patterns := range []string{"*", "gateway-*", "host-*,bucket-*,feed-*"} {
		t.Run(patterns, func(t *testing.T) {
			t.Parallel()
			report := Run(t.Context(), newTestConfig(t, uint64(index+1), patterns))
			requireSuccess(t, report)
			require.NotEmpty(t, report.Faults)
			require.Positive(t, report.CheckCounts[check.ReplicaAgreement])
		})
	}
}

func TestPromisesHoldWhenFaultsOutlastMountTimeout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"gateway-cut-link", "gateway-old-majority", "gateway-rolling-wipe"} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(t, 1, name)
			config.Cluster.MountArgs = []string{"--timeout=3s"}
			report := Run(t.Context(), config)
			requireSuccess(t, report)
			require.Positive(t, report.FaultCounts[name])
		})
	}
}

func TestPromisesHoldDuringTakeovers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"host-takeover", "host-takeover-kill"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t, 1, name)
			config.Duration, config.FaultInterval = 10*time.Second, 500*time.Millisecond
			report := Run(t.Context(), config)
			requireSuccess(t, report)
			require.Positive(t, report.FaultCounts[name]+report.FaultCounts[history.SurvivedTakeoverKill])
		})
	}
}

func TestRollingUpgradeFailsNoOperation(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.UpgradeBinary, config.RequireNoErrors = devclustertest.BuildNextVersion(t), true
	report := Run(t.Context(), config)
	requireSuccess(t, report)
	require.Equal(t, map[string]int{"gateway-upgrade": 5, "host-takeover": 3, "finalization": 1}, report.FaultCounts)
}

func TestSeedSelectsOnlySettingsThatAreNotGiven(t *testing.T) {
	config := Config{Seed: 33, HasVariants: true}
	require.Equal(t, "--gateways=3 --idle-time=5m0s --gateway-arg=--eager-import-rate=0 --mount-arg=--timeout=3s",
		config.applyVariant())
	config = Config{
		Seed: 33, HasVariants: true, RequireNoErrors: true, IdleTime: time.Second, Cluster: devcluster.Config{Gateways: 4},
	}
	config.Cluster.GatewayArgs = []string{"--scan-rate=1"}
	require.Equal(t, "--gateways=4 --idle-time=1s --gateway-arg=--scan-rate=1", config.applyVariant())
	config = Config{Seed: 33, HasVariants: true, RequireNoErrors: true, IsIdleTimeSet: true}
	require.Equal(t, "--gateways=3 --idle-time=0s --gateway-arg=--eager-import-rate=0", config.applyVariant())
}

func TestPromisesHoldOnExistingCluster(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.Duration, config.Existing = 5*time.Second, &devclustertest.Start(t, config.Cluster).Info
	requireSuccess(t, Run(t.Context(), config))
}

func TestVariantsOfRacesKeepTheConflictRule(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.Workloads = []string{"race-variants"}
	report := Run(t.Context(), config)
	require.True(t, report.IsSuccessful(), formatReport(report))
	require.Positive(t, report.CheckCounts[check.Durability])
}

func TestNFSHostsKeepThePromisesBesideMounts(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.Workloads, config.Duration = []string{"register", "locked", "shared", workload.NFSName}, 5*time.Second
	requireSuccess(t, Run(t.Context(), config))
}

func TestLateRenamesKeepTheConflictRule(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.Workloads, config.Duration = []string{"late-rename"}, 3*time.Second
	report := Run(t.Context(), config)
	require.True(t, report.IsSuccessful(), formatReport(report))
	require.Positive(t, report.RetainedCopies)
}

func TestBuildWithoutSafetyMechanismIsCaught(t *testing.T) {
	t.Parallel()
	// A seed fixes the faults but not the timing, so detection by one run is likely but not certain.
	const maximumSeeds = 5
	for _, test := range []struct {
		mechanism     failpoint.Mechanism
		faultPatterns string
		expected      check.Promise
	}{
		{failpoint.Fencing, "host-pause-lock-holder", check.MutualExclusion},
		{failpoint.ConditionalExport, "feed-delay", check.ConflictRule},
		{failpoint.Fsync, "gateway-power-loss", check.Durability},
		{failpoint.SnapshotReads, "none", check.Atomicity},
		{failpoint.Audit, "none", check.ConflictRule},
	} {
		t.Run(string(test.mechanism), func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t, 1, test.faultPatterns)
			config.Duration, config.FaultInterval, config.ConvergenceTimeout = 8*time.Second, 2*time.Second, 15*time.Second
			config.Cluster.Env = []string{"DUPLEXFS_FAILPOINT=" + string(test.mechanism)}
			config.Cluster.MountArgs = []string{"--timeout", "20s"} // Without fsync the cluster may never recover.
			for ; config.Seed <= maximumSeeds; config.Seed++ {
				report := Run(t.Context(), config)
				t.Log(formatReport(report))
				if report.ViolationCounts[test.expected] > 0 {
					return
				}
			}
			t.Fatalf("%d seeds found no violation of %s", maximumSeeds, test.expected)
		})
	}
}

func TestReplicasThatUseTheirOwnClocksAreCaught(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "none")
	config.Workloads, config.Duration = []string{"register"}, time.Second
	config.Cluster.Env = []string{"DUPLEXFS_FAILPOINT=" + string(failpoint.LogTime)}
	report := Run(t.Context(), config)
	require.Contains(t, report.allViolations.String(), "differ at index", formatReport(report))
	require.Contains(t, report.allViolations.String(), replication.DivergenceMessage, formatReport(report))
}

func TestPromisesHoldWithEvictionImportsFromEventsAndSharedOpens(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, 1, "gateway-kill,feed-delay")
	config.HasSharedOpens, config.Duration = true, 10*time.Second
	config.Cluster.GatewayArgs = slices.Concat(tinyStateLimit, noEagerImports)
	requireSuccess(t, Run(t.Context(), config))
}
