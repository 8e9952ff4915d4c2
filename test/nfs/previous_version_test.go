package nfs

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// buildUnfinalizedBinary returns an executable whose new clusters act in version.Oldest, as during an upgrade.
func buildUnfinalizedBinary(t *testing.T) string {
	const currentField, oldestField = "ClusterVersion: version.Cluster}", "ClusterVersion: version.Oldest}"
	sourcePath, err := filepath.Abs("../../internal/cluster/placement/plan.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Contains(t, string(source), currentField)
	changedPath, overlayPath := filepath.Join(t.TempDir(), "plan.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(changedPath, []byte(strings.Replace(string(source), currentField, oldestField, 1)),
		0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: changedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return devclustertest.BuildBinary(t, "-overlay", overlayPath)
}

// Until the upgrade is finalized, a gateway of version 4 can take a host over, and must be able to continue its views.
func TestWritersInClusterVersion4(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{
		Binary: buildUnfinalizedBinary(t), Hosts: 1, Stores: 1, NFSExport: devcluster.LoopbackExport,
	})
	for name, test := range map[string]func(*fixture){
		"appenders without O_CREAT share a view":    checkAppendersShareAView,
		"a takeover after a rotation loses no line": checkRotatedLoggerAfterATakeover,
		"reclaimed appenders of two hosts merge":    checkReclaimedAppendersMerge,
		"an unlock publishes a restored edit":       checkUnlockPublishesARestoredEdit,
	} {
		t.Run(name, func(t *testing.T) { test(addDirectory(t, cluster)) })
	}
}

// In version 5 they have two views, so the fsync publishes only the second line.
func checkAppendersShareAView(f *fixture) {
	f.writeFile("log", "old,")
	f.mountHost(0).runSource(defineOpens + `
		first, second = (os.open("log", os.O_WRONLY | os.O_APPEND) for _ in range(2))
		os.write(first, b"a,")
		write_synced(second, b"b,")`)
	f.requireContent("log", "old,a,b,")
}

// The stored end is a plain snapshot, so it must have all its bytes. The last line can become a conflict copy.
func checkRotatedLoggerAfterATakeover(f *fixture) {
	saved := strings.Repeat("old,", 2000)
	f.writeFile("log", saved)
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		log = open_log("log")
		write_synced(log, b"a,")
		write_file("log", "header,")
		write_synced(log, b"b,")`)
	f.requireContent("log", "header,b,")
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`write_synced(log, b"c,"); os.close(log)`)
	if f.checkContent("log", "header,b,c,") != nil {
		f.requireContent("log", "header,b,")
		f.waitForConflictCopy(saved + "a,b,c,")
	}
}

func checkReclaimedAppendersMerge(f *fixture) {
	f.writeFile("log", "old,")
	moved, other := f.mountHost(0), f.mountHost(2)
	moved.runSource(defineOpens + `
		log = open_log("log")
		write_synced(log, b"a,")`)
	moved.SetTarget(f.cluster.Info.NFSAddresses[1])
	moved.runSource(`os.stat("log")`)
	other.runSource(`write_file("log", "b,", "a")`)
	moved.runSource(`write_synced(log, b"c,")`)
	f.requireContent("log", "old,a,b,c,")
	require.Empty(f, f.listConflictCopies())
}

func checkUnlockPublishesARestoredEdit(f *fixture) {
	h, _ := f.startSharedEdit(999, `fcntl.flock(report, fcntl.LOCK_EX)`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`os.stat("lock"); fcntl.flock(report, fcntl.LOCK_UN)`)
	f.requireContent("report", "new")
}
