package nfs

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func TestNextHolderNeverReadsTheContentBeforeAnUnflushedRewrite(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	f.writeFile("lock", "")
	h, reader := f.mountHost(2), f.mountHost(1)
	h.runSource(defineOpens + `
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		report = open_rewrite("report")
		fcntl.flock(lock, fcntl.LOCK_UN)`)
	f.requireContent("report", "old") // An unrelated job of the user sends the same requests.
	lock, err := os.Open(f.getPath("lock"))
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	require.ErrorIs(t, f.checkContent("report", "old"), syscall.EIO)

	h.runSource(`write_synced(report, b"half")`)
	h.SetTarget(f.cluster.Info.NFSAddresses[0])
	h.runSource(`write_synced(report, b" and")`)
	require.ErrorIs(t, f.checkContent("report", "old"), syscall.EIO)
	reader.runSource(`
		assert_equal(read_file("report"), "old")
		fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_SH)
		assert_equal(get_errno(read_file, "report"), "EIO")`)
	h.runSource(`os.write(report, b" rest"); os.close(report)`)
	f.requireContent("report", "half and rest")
}

func TestOutputOfADaemonThatWasStartedUnderALockStaysUsable(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.mountHost(0).runSource(defineOpens + `
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		out = open_rewrite("out")
		fcntl.flock(lock, fcntl.LOCK_UN)
		write_synced(out, b"alive")
		fcntl.flock(lock, fcntl.LOCK_SH)
		assert_equal(read_file("out"), "alive")`)
	f.runLocalSource("import fcntl", `
		fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_SH)
		os.stat("out")
		os.unlink("out")`)
}

// The waiters for two lock files have opened them with O_TRUNC, as flock(1) recommends.
func TestUnlockDoesNotRefuseTheOpensOfLockFiles(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "1234")
	f.writeFile("other", "")
	f.mountHost(0).runSource(defineOpens + `
		first = open_log("lock")
		fcntl.flock(first, fcntl.LOCK_EX)
		second, other = open_rewrite("lock"), open_rewrite("other")
		fcntl.flock(first, fcntl.LOCK_UN)
		fcntl.flock(second, fcntl.LOCK_EX)
		open_rewrite("lock"), open_rewrite("other")`)
}

func TestReadOfAFileThatWasRenamedBeforeItsFlushFails(t *testing.T) {
	for name, hasTarget := range map[string]bool{"replacement": true, "new name": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if hasTarget {
				f.writeFile("report", "old")
			}
			h := f.mountHost(1)
			h.runSource(defineOpens + `
		report = open_rewrite("temporary")
		os.rename("temporary", "report")`)
			require.ErrorIs(t, f.checkContent("report", ""), syscall.EIO)
			h.runSource(`write_synced(report, b"new")`)
			f.requireContent("report", "new")
		})
	}
}

func TestRenameDuringAWritebackShowsNoPartialFile(t *testing.T) {
	f := newFixture(t)
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory, arguments := f.lookupPath(client, f.name), makeOpen("temporary", nfsv4.OPEN4_SHARE_ACCESS_WRITE)
	arguments.Openhow = &nfsv4.Openflag4_OPEN4_CREATE{How: &nfsv4.Createhow4_GUARDED4{}}
	file, err := client.OpenFile(ctx, directory, arguments)
	require.NoError(t, err)
	unstableWrite := nfsv4.Write4args{Stateid: file.StateID, Data: []byte("ha")}
	_, err = file.Call(ctx, &nfsv4.NfsArgop4_OP_WRITE{Opwrite: unstableWrite})
	require.NoError(t, err)
	_, err = client.Call(ctx, nfsclient.PutHandle(directory), &nfsv4.NfsArgop4_OP_SAVEFH{},
		&nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "temporary", Newname: "report"}})
	require.NoError(t, err)
	require.ErrorIs(t, f.checkContent("report", "ha"), syscall.EIO)
	require.NoError(t, file.WriteBytes(ctx, []byte("lf"), 2))
	f.requireContent("report", "half")
}

func TestOpenFailsWhileNobodyKnowsWhetherAHostHasClosedTheFile(t *testing.T) {
	f := newClusterFixture(t,
		devcluster.Config{NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease=5s"}})
	f.writeFile("report", "old")
	f.waitForHealthyNodes()
	leaderIndex := f.findLeaderIndex()
	gatewayIndex := (leaderIndex + 1) % len(f.cluster.Gateways)
	h := f.mountHost(gatewayIndex)
	awaitClose := h.holdClose("report")
	f.cluster.Gateways[gatewayIndex].Kill()
	require.ErrorIs(t, f.checkContent("report", "old"), syscall.EIO)
	h.SetTarget(f.cluster.Info.NFSAddresses[leaderIndex])
	h.Resume()
	awaitClose()
	f.waitUntil(func() error { return f.checkContent("report", "new") })
}

// O_PATH keeps the target in use without an OPEN, so Linux first renames it away, as for an unlink.
func TestNameIsNeverAbsentBetweenTheTwoRenamesOfAReplacement(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	f.writeFile("replacement", "new")
	h := f.mountHost(0)
	h.runSource(`used = os.open("report", os.O_PATH)`)
	isHeld := h.PauseAt(encodeName("replacement", uint32(nfsv4.OP_RENAME)))
	awaitRename := h.startSource(`os.rename("replacement", "report")`)
	<-isHeld
	defer time.AfterFunc(networkDelay, h.Resume).Stop()
	f.requireContent("report", "new")
	awaitRename()
	h.runSource(`used = os.open("report", os.O_PATH); os.unlink("report")`)
	require.ErrorIs(t, f.checkContent("report", ""), os.ErrNotExist)
}
