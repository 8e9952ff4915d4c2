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

func TestWritersAndLockHoldersKeepTheirSnapshotsAcrossATakeover(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	names := []string{"edited", "shared", "exclusive"}
	for _, name := range append(names, "log") {
		f.writeFile(name, "aaaa")
	}
	h := f.mountHost(0)
	h.runSource(`
		edited, shared, exclusive = (os.open(*arguments) for arguments in
			[("edited", os.O_RDWR), ("shared", os.O_RDONLY), ("exclusive", os.O_RDWR)])
		fcntl.flock(shared, fcntl.LOCK_SH)
		fcntl.lockf(exclusive, fcntl.LOCK_EX)
		log = os.open("log", os.O_WRONLY | os.O_APPEND)`)
	f.waitForStoredViews(0, 4)
	for _, name := range names {
		f.waitForObject(name, "aaaa")
		f.importObject(name, "bb")
	}
	h.runSource(`os.write(log, b"1"); os.fsync(log)`) // The stored snapshot must not outlast this.
	f.cluster.Gateways[0].Kill()
	for _, gatewayIndex := range []int{1, 2} {
		h.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndex])
		h.runSource(`
			for descriptor in edited, shared, exclusive:
				os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
				assert_equal(os.pread(descriptor, 10, 0), b"aaaa")`)
	}
	h.runSource(`
		os.pwrite(edited, b"e", 0)
		os.pwrite(exclusive, b"x", 0)
		os.write(log, b"2")
		for descriptor in edited, shared, exclusive, log:
			os.close(descriptor)`)
	f.waitForConflictCopy("eaaa")
	f.waitForConflictCopy("xaaa")
	for _, name := range names {
		f.requireContent(name, "bb")
	}
	f.requireContent("log", "aaaa12")
	require.Len(t, f.listConflictCopies(), 2)
}
