package nfs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// waitForStoredViews waits until the gateway with gatewayIndex has stored count snapshots since its start.
func (f *fixture) waitForStoredViews(gatewayIndex, count int) {
	f.Helper()
	line := fmt.Sprintf("\nduplexfs_nfs_stored_snapshots_total %d\n", count)
	f.waitUntil(func() error {
		metrics, err := f.fetchMetrics(gatewayIndex)
		if err == nil && !strings.Contains(metrics, line) {
			err = fmt.Errorf("the metrics lack %q", line)
		}
		return err
	})
}

func TestReadersKeepTheirSnapshotsAcrossATakeover(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	content := strings.Repeat("a", 1<<20)
	f.importObject("imported", content)
	for _, name := range []string{"rewritten", "removed", "advanced"} {
		f.writeFile(name, content)
	}
	reader := f.mountHost(0)
	reader.runSource(`
		descriptors = [os.open(name, os.O_RDONLY) for name in ("imported", "rewritten", "removed")]
		advanced = os.open("advanced", os.O_RDONLY)`)
	f.waitForStoredViews(0, 4)
	f.importObject("imported", "b")
	f.writeFile("rewritten", "b")
	require.NoError(t, os.Remove(f.getPath("removed")))
	f.writeFile("advanced", "b")
	reader.runSource(`
		fcntl.flock(advanced, fcntl.LOCK_SH)
		assert_equal(os.pread(advanced, 2, 0), b"b")
		fcntl.flock(advanced, fcntl.LOCK_UN)`)
	f.cluster.Gateways[0].Kill()
	for _, gatewayIndex := range []int{1, 2} {
		reader.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndex])
		reader.runSource(`
			assert_equal(read_file("imported"), "b")
			for descriptor in descriptors + [advanced]:
				os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
			for descriptor in descriptors:
				assert_equal(os.pread(descriptor, 3, (1 << 20) - 2), b"aa")
			assert get_errno(os.pread, advanced, 2, 0) or os.pread(advanced, 2, 0) == b"b"`)
	}
}
