package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestBenchmarksOfUnimportedClaimsGetCorrectAnswers(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, BaseLayer: simdata.Layer{Count: 160_000, SizeDivisor: 64},
	})
	_, err := RunColdReads(t.Context(), &cluster.Info, 10)
	require.NoError(t, err)
	report, err := RunLargeDirectory(t.Context(), &cluster.Info, LargeDirectoryConfig{Renames: true})
	require.NoError(t, err)
	require.Equal(t, 100, report.Entries)
}
