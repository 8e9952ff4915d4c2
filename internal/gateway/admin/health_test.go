package admin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	replicatedCluster = devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1, FaultInjection: true}
	throttledExports  = control.Faults{Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: "saved"}}}
)

// waitForText repeats fetch until its result matches the regular expression pattern.
func (f *fixture) waitForText(pattern string, fetch func() string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) { assert.Regexp(collect, pattern, fetch()) }, conditionTimeout, 100*time.Millisecond)
}

func (f *fixture) waitForStatusText(pattern string) {
	f.t.Helper()
	f.waitForText(pattern, func() string {
		output, _ := f.runCommand("status")
		return output
	})
}

func (f *fixture) waitForPageText(path, pattern string) {
	f.t.Helper()
	f.waitForText(pattern, func() string {
		_, body := f.fetchPath(path, nil)
		return body
	})
}

func (f *fixture) replaceDisk(gateway *devcluster.Process) {
	gateway.Kill()
	require.NoError(f.t, gateway.WipeDisk())
	require.NoError(f.t, gateway.Restart(f.t.Context()))
}

func TestUnexportedSavesSurviveReplacingEachDiskAfterNodeWait(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedCluster)
	f.setStoreFaults(throttledExports)
	expected := f.runScript(0, `for index in 1 2 3 4; do head -c 400000 /dev/urandom >saved$index; done; sha256sum saved*`)
	f.Hosts[0].Stop()
	for _, gateway := range f.Gateways {
		f.requireCommand("node", "wait")
		f.replaceDisk(gateway)
	}
	f.requireCommand("node", "wait")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, expected, f.runScript(0, "sha256sum saved*"))
}

func TestEveryHealthReportNamesAMissingChunkCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.setStoreFaults(throttledExports)
	f.runScript(0, "head -c 400000 /dev/urandom >saved")
	chunks, err := filepath.Glob(filepath.Join(f.Gateways[0].DataDirectory, "chunks-v1", "*", "*"))
	require.NoError(t, err)
	backup := filepath.Join(f.Config.Directory, "chunk")
	require.NoError(t, os.Rename(chunks[0], backup))

	const problem = "chunk copies to rebuild: 1"
	_, err = f.runCommand("node", "wait", "--timeout", "5s")
	require.Error(t, err)
	f.requireHTTPStatus(http.StatusServiceUnavailable, nil, "/readyz")
	f.waitForPageText("/readyz", problem)
	f.waitForPageText("/", problem)
	f.waitForStatusText(problem)

	require.NoError(t, os.Rename(backup, chunks[0]))
	require.Regexp(t, `VERSION\n.* \(cluster \d+\)`, f.requireCommand("node", "wait"))
	f.waitForPageText("/readyz", "^ok")
}

func TestFullDisksAreNamedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedCluster)
	for _, gateway := range f.Gateways[:2] {
		require.NoError(t, gateway.SetDiskFault(disk.Faults{Full: true}))
	}
	f.waitForStatusText("gateway 1: the disk of .*gateway-1 is full.*gateway 2: the disk of .*gateway-2 is full")
	f.waitForPageText("/readyz", "is full")
	f.waitForPageText("/metrics", "(?s)\nduplexfs_disk_free_bytes 0\n.*\nduplexfs_disk_full 1\n")
	for _, gateway := range f.Gateways {
		require.NoError(t, gateway.SetDiskFault(disk.Faults{}))
	}
	f.requireCommand("node", "wait")
	f.waitForPageText("/metrics", "\nduplexfs_disk_full 0\n")
}

func TestBacklogIsUnknownWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedCluster)
	rule := throttledExports.Rules[0]
	rule.Action = control.Fail // SlowDown would make the later saves wait for the earlier ones.
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.runScript(0, `for index in $(seq 36); do echo content >saved$index; done`)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.waitForStatusText(`Export: +lag unknown, backlog unknown`)
	require.Subset(t, getReport[map[string]any](f, "status"), map[string]any{"export_backlog": nil, "export_lag_seconds": nil, "healthy": false})
	_, page := f.fetchPath("/", nil)
	require.Equal(t, 2, strings.Count(page, "export <b>unknown</b>"), "the lag and the backlog")

	require.NoError(t, f.RestartAll(t.Context()))
	f.waitForStatusText(`Export: +lag [\d.]+ s, backlog 36`)
}

func TestGatewayOnAnOldDiskWaitsForThePeerThatHasTheSaves(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedCluster)
	first, second, third := f.Gateways[0], f.Gateways[1], f.Gateways[2]
	f.setStoreFaults(throttledExports)
	f.runScript(0, "echo old >saved")
	f.requireCommand("node", "wait")
	third.Kill()
	second.Pause()
	require.NoError(t, second.SaveDiskCopy())
	second.Resume()
	f.runScript(0, "echo new >saved")
	f.Hosts[0].Stop()

	first.Pause()
	second.Kill()
	require.NoError(t, second.RestoreDiskCopy())
	require.NoError(t, second.Restart(t.Context()))
	require.NoError(t, third.Restart(t.Context()))
	require.Never(t, func() bool { return third.CheckReady(t.Context()) == nil }, 10*time.Second, 100*time.Millisecond)
	f.waitForStatusText(`gateway 2: replicas not proven current since the restart: 13, waiting for nodes \[1\].*shards without a leader: 13`)

	first.Resume()
	f.requireCommand("node", "wait")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, "new", f.runScript(0, "cat saved"))
}

func TestVouchedGatewaysServeWithoutTheLostPeer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedCluster)
	f.setStoreFaults(throttledExports)
	f.runScript(0, "echo content >saved")
	f.Hosts[0].Stop()
	f.Gateways[2].Kill()
	for _, gateway := range f.Gateways[:2] {
		require.NoError(t, gateway.Restart(t.Context()))
	}
	f.waitForStatusText("duplexfs node vouch")
	_, err := f.runCommand("node", "vouch", "9")
	require.ErrorContains(t, err, "node 9 is not a member")
	f.requireCommand("node", "vouch", "1")
	f.requireCommand("node", "vouch", "2")
	f.waitForPageText("/readyz", "^ok")
	require.NoError(t, f.Hosts[0].Restart(t.Context()))
	require.Equal(t, "content", f.runScript(0, "cat saved"))
}

func TestStatusSuggestsNoVouchForRunningPeers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, FaultInjection: true})
	f.requireCommand("node", "wait")
	restarted := f.Gateways[2:]
	restarted[0].Kill()
	for _, peer := range f.Gateways[:2] {
		require.NoError(t, peer.SetBlockedPeers(t.Context(), restarted, restarted))
	}
	require.NoError(t, restarted[0].Restart(t.Context()))
	f.waitForStatusText(`gateway 3: replicas not proven current since the restart: 13;`)
}
