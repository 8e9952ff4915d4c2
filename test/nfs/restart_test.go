package nfs

import (
	"fmt"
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

func TestHostWithoutALockLosesNoWriteHoweverLateItsTakeover(t *testing.T) {
	f := newClusterFixture(t,
		devcluster.Config{NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease=5s"}})
	for _, name := range []string{"lock", "report", "records"} {
		f.writeFile(name, "old")
	}
	writer, holder := f.mountHost(0), f.mountHost(1)
	writer.runSource(`
		report, created = os.open("report", os.O_WRONLY | os.O_TRUNC), os.open("created", os.O_WRONLY | os.O_CREAT)
		records = os.open("records", os.O_RDWR)
		for descriptor in report, created, records:
			os.write(descriptor, b"first half")
		os.fsync(report)`)
	holder.runSource(`
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)`)
	writer.SetTarget("")
	f.cluster.Gateways[0].Kill()
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	f.waitForHealthyNodes()

	// The end of a later lease that has a lock shows that the writer's has had its time.
	holder.SetTarget("")
	f.cluster.Gateways[1].Kill()
	require.NoError(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX))
	writer.SetTarget(f.cluster.Info.NFSAddresses[2])
	writer.runSource(`
		for descriptor in report, created, records:
			os.write(descriptor, b", second half")
			os.close(descriptor)`)
	for _, name := range []string{"report", "created", "records"} {
		f.requireContent(name, "first half, second half")
	}
	require.Empty(t, f.listConflictCopies())
}

func TestLockOutlastsALateTakeoverUnlessAnotherHostRequestsIt(t *testing.T) {
	f := newClusterFixture(t,
		devcluster.Config{NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease=5s"}})
	holders := map[string]*host{}
	addHolder := func(name string, gatewayIndex int) {
		f.writeFile(name, "old")
		holders[name] = f.mountHost(gatewayIndex)
		holders[name].runSource(fmt.Sprintf(`
			file = os.open(%q, os.O_RDWR)
			fcntl.lockf(file, fcntl.LOCK_EX)
			os.write(file, b"committed")
			os.fsync(file)`, name))
	}
	for _, name := range []string{"kept", "requested", "tested"} {
		addHolder(name, 0)
	}
	for _, holder := range holders {
		holder.SetTarget("")
	}
	f.cluster.Gateways[0].Kill()
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	f.waitForHealthyNodes()

	// The end of a lock that is granted after their last renewal shows that the others have had their time.
	addHolder("later", 1)
	holders["later"].SetTarget("")
	f.cluster.Gateways[1].Kill()
	require.NoError(t, unix.Flock(int(f.openFile("later").Fd()), unix.LOCK_EX))
	require.NoError(t, setRangeLock(f.openFile("requested"), unix.F_WRLCK, 0, 0))
	conflict := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(f.openFile("tested").Fd(), unix.F_GETLK, &conflict))
	require.EqualValues(t, unix.F_UNLCK, conflict.Type)

	for name, expected := range map[string]string{"kept": "None", "requested": "EIO"} {
		holders[name].SetTarget(f.cluster.Info.NFSAddresses[2])
		require.Equal(t, expected, holders[name].runSource(`
			os.stat(".")
			print(get_errno(os.write, file, b", cached") or get_errno(os.fsync, file))`), name)
	}
	require.ErrorIs(t, setRangeLock(f.openFile("kept"), unix.F_WRLCK, 0, 0), unix.EAGAIN)
	holders["kept"].runSource(`fcntl.lockf(file, fcntl.LOCK_UN)`)
	f.requireContent("kept", "committed, cached")
	f.requireContent("requested", "old")
	f.waitForConflictCopy("committed")
}
