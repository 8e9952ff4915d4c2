package nfs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestHostThatReturnsAfterItsLeaseNeitherMixesNorOverwrites(t *testing.T) {
	f := newClusterFixture(t,
		devcluster.Config{NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease=5s"}})
	longName := strings.Repeat("n", 200)
	for _, name := range []string{"lock", "data"} {
		f.writeFile(name, "old")
	}
	for _, name := range []string{longName, "replaced"} {
		f.writeFile(name, strings.Repeat("a", 1<<20))
	}
	holder := f.mountWithOptions(0, mountOptions+",rsize=4096")
	reader := holder.startProcess()
	reader.runSource(`
		kept, replaced = os.open("n" * 200, os.O_RDONLY), os.open("replaced", os.O_RDONLY)
		assert_equal(os.read(kept, 1) + os.read(replaced, 1), b"aa")`)
	holder.runSource(lockHolderSource)

	holder.SetTarget("")
	f.cluster.Gateways[0].Kill()
	require.NoError(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX))
	f.writeFile("data", "successor")
	f.writeFile("replaced", "b")
	f.waitForConflictCopy("committed")
	holder.SetTarget(f.cluster.Info.NFSAddresses[1])

	holder.runSource(fencedHolderSource)
	reader.runSource(`
		assert_equal(os.pread(kept, 1, 1000000), b"a")
		assert get_errno(os.pread, replaced, 1, 1000000) in ("EIO", "ESTALE")
		assert_equal(read_file("replaced"), "b")`)
	holder.runSource(`
		get_errno(os.close, lock)
		os.unlink("temporary")`)
	f.requireContent("data", "successor")
}
