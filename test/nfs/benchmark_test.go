package nfs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/bench/nfsload"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestBenchmarkGetsRightAnswersFromEachGateway(t *testing.T) {
	// The benchmark leaves its files in the root, which the tests of the shared cluster can list.
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	config := nfsload.Config{ClientCount: 3, WorkerCount: 6, FileCount: 30, Duration: 200 * time.Millisecond}
	report, err := nfsload.Run(t.Context(), &f.cluster.Info, config)
	require.NoError(t, err)
	require.Len(t, report, 4)
	require.EqualValues(t, config.FileCount, report["create"].Latency.Count)
}
