package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestEvictionBenchmarkGetsCorrectAnswers(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: []string{"--state-limit=256KiB"},
		BaseLayer: simdata.Layer{Count: 1_000_000, SizeDivisor: 64},
	})
	report, err := RunEviction(t.Context(), &cluster.Info, 10)
	require.NoError(t, err)
	require.Positive(t, report.RevisitMs)
}
