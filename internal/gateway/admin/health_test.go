package admin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	replicatedCluster = devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1, FaultInjection: true}
	throttledExports  = control.Faults{
		Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: "saved"}},
	}
)

func waitForPageText(f *admintest.Fixture, path, pattern string) {
	f.T.Helper()
	f.WaitForText(pattern, func() string {
		_, body := fetchPath(f, path, nil)
		return body
	})
}

func replaceDisk(f *admintest.Fixture, gateway *devcluster.Process) {
	gateway.Kill()
	require.NoError(f.T, gateway.WipeDisk())
	require.NoError(f.T, gateway.Restart(f.T.Context()))
}

func TestUnexportedSavesSurviveReplacingEachDiskAfterNodeWait(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, replicatedCluster)
	f.SetStoreFaults(throttledExports)
	expected := f.RunScript(0, `for index in 1 2 3 4; do head -c 400000 /dev/urandom >saved$index; done; sha256sum saved*`)
	f.Hosts[0].Stop()
	for _, gateway := range f.Gateways {
		f.RequireCommand("node", "wait")
		replaceDisk(f, gateway)
	}
	f.RequireCommand("node", "wait")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, expected, f.RunScript(0, "sha256sum saved*"))
}

func TestEveryHealthReportNamesAMissingChunkCopy(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.SetStoreFaults(throttledExports)
	f.RunScript(0, "head -c 400000 /dev/urandom >saved")
	chunks, err := filepath.Glob(filepath.Join(f.Gateways[0].DataDirectory, "chunks-v1", "*", "*"))
	require.NoError(t, err)
	backup := filepath.Join(f.Config.Directory, "chunk")
	require.NoError(t, os.Rename(chunks[0], backup))

	const problem = "chunk copies to rebuild: 1"
	_, err = f.RunCommand("node", "wait", "--timeout", "5s")
	require.Error(t, err)
	requireHTTPStatus(f, http.StatusServiceUnavailable, nil, "/readyz")
	waitForPageText(f, "/readyz", problem)
	waitForPageText(f, "/", problem)
	f.WaitForStatusText(problem)

	require.NoError(t, os.Rename(backup, chunks[0]))
	require.Regexp(t, `VERSION\n.* \(cluster \d+\)`, f.RequireCommand("node", "wait"))
	waitForPageText(f, "/readyz", "^ok")
}

func TestFullDisksAreNamedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, replicatedCluster)
	for _, gateway := range f.Gateways[:2] {
		require.NoError(t, gateway.SetDiskFault(disk.Faults{Full: true}))
	}
	f.WaitForStatusText("gateway 1: the disk of .*gateway-1 is full.*gateway 2: the disk of .*gateway-2 is full")
	waitForPageText(f, "/readyz", "is full")
	waitForPageText(f, "/metrics", "(?s)\nduplexfs_disk_free_bytes 0\n.*\nduplexfs_disk_full 1\n")
	for _, gateway := range f.Gateways {
		require.NoError(t, gateway.SetDiskFault(disk.Faults{}))
	}
	f.RequireCommand("node", "wait")
	waitForPageText(f, "/metrics", "\nduplexfs_disk_full 0\n")
}

func TestBacklogIsUnknownWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, replicatedCluster)
	rule := throttledExports.Rules[0]
	rule.Action = control.Fail // SlowDown would make the later saves wait for the earlier ones.
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.RunScript(0, `for index in $(seq 36); do echo content >saved$index; done`)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.WaitForStatusText(`Export: +lag unknown, backlog unknown`)
	require.Subset(t, admintest.GetReport[map[string]any](f, "status"), map[string]any{
		"export_backlog": nil, "export_lag_seconds": nil, "healthy": false,
	})
	_, page := fetchPath(f, "/", nil)
	require.Equal(t, 2, strings.Count(page, "export <b>unknown</b>"), "the lag and the backlog")

	require.NoError(t, f.RestartAll(t.Context()))
	f.WaitForStatusText(`Export: +lag [\d.]+ s, backlog 36`)
}

func TestGatewayOnAnOldDiskWaitsForThePeerThatHasTheSaves(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, replicatedCluster)
	first, second, third := f.Gateways[0], f.Gateways[1], f.Gateways[2]
	f.SetStoreFaults(throttledExports)
	f.RunScript(0, "echo old >saved")
	f.RequireCommand("node", "wait")
	third.Kill()
	second.Pause()
	require.NoError(t, second.SaveDiskCopy())
	second.Resume()
	f.RunScript(0, "echo new >saved")
	f.Hosts[0].Stop()

	first.Pause()
	second.Kill()
	require.NoError(t, second.RestoreDiskCopy())
	require.NoError(t, second.Restart(t.Context()))
	require.NoError(t, third.Restart(t.Context()))
	require.Never(t, func() bool { return third.CheckReady(t.Context()) == nil }, 10*time.Second, 100*time.Millisecond)
	f.WaitForStatusText(
		`gateway 2: replicas not proven current since the restart: 13, waiting for nodes \[1\].*shards without a leader: 13`)

	first.Resume()
	f.RequireCommand("node", "wait")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, "new", f.RunScript(0, "cat saved"))
}

func TestVouchedGatewaysServeWithoutTheLostPeer(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, replicatedCluster)
	f.SetStoreFaults(throttledExports)
	f.RunScript(0, "echo content >saved")
	f.Hosts[0].Stop()
	f.Gateways[2].Kill()
	for _, gateway := range f.Gateways[:2] {
		require.NoError(t, gateway.Restart(t.Context()))
	}
	f.WaitForStatusText("duplexfs node vouch")
	_, err := f.RunCommand("node", "vouch", "9")
	require.ErrorContains(t, err, "node 9 is not a member")
	f.RequireCommand("node", "vouch", "1")
	f.RequireCommand("node", "vouch", "2")
	waitForPageText(f, "/readyz", "^ok")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, "content", f.RunScript(0, "cat saved"))
}

func TestStatusSuggestsNoVouchForRunningPeers(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, FaultInjection: true})
	f.RequireCommand("node", "wait")
	restarted := f.Gateways[2:]
	restarted[0].Kill()
	for _, peer := range f.Gateways[:2] {
		require.NoError(t, peer.SetBlockedPeers(t.Context(), restarted, restarted))
	}
	require.NoError(t, restarted[0].Restart(t.Context()))
	f.WaitForStatusText(`gateway 3: replicas not proven current since the restart: 13;`)
}
