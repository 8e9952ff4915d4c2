package scenario

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestInProcessHostsRunEveryActionWithoutMounts(t *testing.T) {
	t.Parallel()
	layer := simdata.Layer{Count: 1000, SizeDivisor: 64}
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, BaseLayer: layer})
	config := claims.Config{
		Cluster: &cluster.Info, InProcessHostCount: 4, FileLoad: 1, ObjectLoad: 1, ActionRates: map[string]int{},
		Duration: 2 * time.Second, DocumentCount: layer.Count, SizeDivisor: 64, IntakeShare: 0.1,
		ProfileDirectory: t.TempDir(),
	}
	for _, name := range claims.ListActionNames() {
		config.ActionRates[name] = 20
	}
	delete(config.ActionRates, "raced_edit") // With so few documents, another PUT could join the race.
	config.ActionRates["create"] = 60
	results, err := claims.Run(t.Context(), config)
	require.NoError(t, err)
	report := results.BuildReport()
	require.NoError(t, report.Err(), "seed %d", report.Seed)
	require.True(t, report.BypassesFUSE)
	for _, name := range []string{"stat", "read", "list", "edit", "create", "replace", "put_new", "get"} {
		require.Positive(t, report.Actions[name].Count, name)
	}
	require.Positive(t, report.CPUPerAction["gateway"])
	require.FileExists(t, filepath.Join(config.ProfileDirectory, "gateway-1.cpu.pprof"))
}
